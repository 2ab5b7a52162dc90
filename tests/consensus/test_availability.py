"""Failover time and stability on a virtual network with a constant round trip."""

import heapq
import itertools
from collections.abc import Callable

import pytest

from relaytree.consensus.timing import TICK_INTERVAL_S
from tests.support.epoch_log_simulation import Simulation

ROUND_TRIP_S = 0.08
SYNC_TIME_S = 0.005
SEEDS = range(100)


class TimedSimulation:
    """Each replica ticks with its own phase, and a leader proposes an entry whenever its last one is saved."""

    def __init__(self, seed: int, replica_count: int) -> None:
        self.simulation = simulation = Simulation(seed, replica_count)
        self.cut_links: set[frozenset[int]] = set()
        self.resume_times_s = [0.0] * replica_count
        self.sync_time_s = SYNC_TIME_S
        self._events: list[tuple[float, int, int, Callable[..., None], tuple[object, ...]]] = []
        self._event_numbers = itertools.count()
        self._syncing: set[int] = set()
        for index in simulation.indexes:
            self._schedule(simulation.generator.uniform(0, TICK_INTERVAL_S), index, self._tick, index)
        self.run_for(0.5)

    @property
    def leader(self) -> int:
        (index,) = {replica.leader_index for replica in self.simulation.replicas}
        return index

    def isolate_replica(self, index: int) -> None:
        self.cut_links |= {frozenset({index, peer}) for peer in self.simulation.indexes}

    def restart_replica(self, index: int, discarded_version_count: int) -> None:
        while index in self._syncing:
            self._run_event()
        self.simulation.restart_replica(index, discarded_version_count)

    def close_connections(self, index: int) -> None:
        for peer in set(self.simulation.indexes) - {index}:
            self._schedule(ROUND_TRIP_S / 2, peer, self.simulation.disconnect_peer, peer, index)

    def run_for(self, duration_s: float) -> None:
        end_time_s = self.simulation.now_s + duration_s
        while self.simulation.now_s < end_time_s:
            self._run_event()

    def measure_failover_s(self, old_leader: int, timeout_s: float = 10) -> float:
        """Return the time until another leader has saved an entry of its own."""
        simulation, start_time_s = self.simulation, self.simulation.now_s
        others = [replica for replica in simulation.replicas if replica.index != old_leader]
        while not any(replica.leader and replica.saved_epoch > replica.leader.term.start_epoch for replica in others):
            assert simulation.now_s < start_time_s + timeout_s
            self._run_event()
        return simulation.now_s - start_time_s

    def _run_event(self) -> None:
        simulation = self.simulation
        simulation.now_s, _, index, action, arguments = heapq.heappop(self._events)
        if simulation.now_s < self.resume_times_s[index]:
            self._schedule(self.resume_times_s[index] - simulation.now_s + 1e-6, index, action, *arguments)
            return
        action(*arguments)
        replica = simulation.replicas[index]
        if replica.is_leading and replica.saved_epoch == replica.state.log.last.epoch:
            simulation.propose_entry(index)
        if replica.state.pending_writes and index not in self._syncing:
            self._syncing.add(index)
            self._schedule(self.sync_time_s, index, self._sync, index, len(replica.state.pending_writes))
        for sender, receiver, message in simulation.messages:
            if frozenset({sender, receiver}) not in self.cut_links:
                self._schedule(ROUND_TRIP_S / 2, receiver, simulation.deliver_message, sender, receiver, message)
        simulation.messages.clear()

    def _schedule(self, delay_s: float, index: int, action: Callable[..., None], *arguments: object) -> None:
        event = self.simulation.now_s + delay_s, next(self._event_numbers), index, action, arguments
        heapq.heappush(self._events, event)

    def _tick(self, index: int) -> None:
        self.simulation.tick_replica(index)
        self._schedule(TICK_INTERVAL_S, index, self._tick, index)

    def _sync(self, index: int, write_count: int) -> None:
        self._syncing.discard(index)
        self.simulation.sync_writes(index, write_count)


def measure_failover_s(seed: int, replica_count: int, is_crash: bool) -> float:
    timed = TimedSimulation(seed, replica_count)
    timed.run_for(timed.simulation.generator.random() * ROUND_TRIP_S)
    leader = timed.leader
    timed.isolate_replica(leader)
    if is_crash:
        timed.close_connections(leader)
    failover_s = timed.measure_failover_s(leader)
    assert timed.simulation.delivered_copy_count == 0
    return failover_s


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize(("is_crash", "limit_s"), [(True, 0.8), (False, 1.2)])
def test_next_epoch_is_saved_soon_after_the_leader_fails(replica_count: int, is_crash: bool, limit_s: float) -> None:
    assert max(measure_failover_s(seed, replica_count, is_crash) for seed in SEEDS) < limit_s


@pytest.mark.parametrize("is_crash", [True, False])
def test_replica_that_is_ready_to_lead_wins_over_an_equal_one(is_crash: bool) -> None:
    for seed in range(20):
        timed = TimedSimulation(seed, 3)
        leader = timed.leader
        unready, ready = timed.simulation.generator.sample([index for index in range(3) if index != leader], 2)
        timed.simulation.replicas[unready].is_ready_to_lead = False
        timed.isolate_replica(leader)
        if is_crash:
            timed.close_connections(leader)
        timed.measure_failover_s(leader)
        assert timed.simulation.replicas[ready].is_leading


@pytest.mark.parametrize("replica_count", [3, 5])
@pytest.mark.parametrize("discarded_version_count", [2, 1000], ids=["old_disk", "empty_disk"])
def test_restarted_replica_is_elected_if_only_it_reaches_the_others(
    replica_count: int, discarded_version_count: int
) -> None:
    for seed in range(20):
        timed = TimedSimulation(seed, replica_count)
        simulation, leader = timed.simulation, timed.leader
        restarted = (leader + 1) % replica_count
        timed.cut_links = set(map(frozenset, itertools.combinations(set(simulation.indexes) - {restarted}, 2)))
        timed.restart_replica(restarted, discarded_version_count)
        assert timed.measure_failover_s(leader) < 3
        assert simulation.replicas[restarted].is_leading


def test_slow_disks_still_elect_a_leader() -> None:
    timed = TimedSimulation(0, 3)
    timed.sync_time_s = 1.0
    leader = timed.leader
    timed.isolate_replica(leader)
    assert timed.measure_failover_s(leader, timeout_s=20) < 10


@pytest.mark.parametrize("disturbance", ["isolated", "cut_from_leader", "paused", "leader_stalls"])
def test_leader_keeps_its_ballot_through_minor_faults(disturbance: str) -> None:
    for seed in range(20):
        timed = TimedSimulation(seed, 3)
        simulation, leader = timed.simulation, timed.leader
        follower, term = (leader + 1) % 3, simulation.replicas[leader].leader.term
        if disturbance == "isolated":
            timed.isolate_replica(follower)
        elif disturbance == "cut_from_leader":
            timed.cut_links.add(frozenset({leader, follower}))
        elif disturbance == "paused":
            timed.resume_times_s[follower] = simulation.now_s + 2
        else:
            timed.resume_times_s[leader] = simulation.now_s + 0.3
        timed.run_for(2)
        timed.cut_links.clear()
        timed.run_for(1)
        assert simulation.replicas[leader].leader.term == term
        assert simulation.replicas[follower].saved_epoch >= simulation.replicas[leader].saved_epoch - 3


@pytest.mark.parametrize("replica_count", [3, 5])
def test_leader_that_lacks_cpu_time_yields_unless_the_followers_lack_it_too(replica_count: int) -> None:
    for seed in range(20):
        timed = TimedSimulation(seed, replica_count)
        leader, replicas = timed.leader, timed.simulation.replicas
        for stall_share in (0.2, 0.9):
            for replica in replicas:
                replica.stall_share = stall_share
            timed.run_for(1)
        assert timed.leader == leader and replicas[leader].resignation_count == 0
        for replica in replicas:
            replica.stall_share *= replica.index == leader
        assert timed.measure_failover_s(leader) < 1
