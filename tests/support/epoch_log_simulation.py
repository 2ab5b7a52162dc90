"""Seeded simulation of the production epoch log core on a virtual clock, network and disk.

Each step applies one event (a restart, a disk rollback, a power loss, a timeout, a proposal, a read or a compaction)
and then runs a random subset of the replicas. The others are paused or partitioned, and their messages stay in flight.
Safety is checked after every action. At the end the network heals, and the replicas must converge by their own timers.

A second phase repeats this with a random set of cut links. Before these heal, an epoch must be saved if any replica
reaches an election quorum.
"""

import itertools
import random
from collections.abc import Collection
from typing import NamedTuple

from relaytree.consensus.log import Entry, Log, Snapshot, create_initial_snapshot
from relaytree.consensus.protocol import (
    EMPTY_BALLOT,
    Acknowledgement,
    Append,
    Ballot,
    FetchLog,
    Heartbeat,
    HeartbeatReply,
    LogCopy,
    Message,
    Prepare,
    PrepareReply,
    ProbeReply,
    Write,
)
from relaytree.consensus.replica import Replica
from relaytree.consensus.state import DurableState
from relaytree.consensus.timing import ELECTION_TIMEOUT_S, TICK_INTERVAL_S

STEP_COUNT = 25
MAX_CONVERGENCE_TIME_S = 15.0
DELAYABLE_TYPES = (Prepare, PrepareReply, Append, Acknowledgement, Heartbeat, HeartbeatReply)
FETCH_TYPES = (ProbeReply, FetchLog, LogCopy)


class SafetyError(AssertionError):
    pass


class DiskVersion(NamedTuple):
    promised_ballot: Ballot
    accepted_ballot: Ballot
    snapshot: Snapshot
    entries: tuple[Entry, ...]

    def apply_write(self, write: Write) -> "DiskVersion":
        snapshot = write.snapshot or self.snapshot
        entries = (entry for entry in self.entries if snapshot.last.epoch < entry.epoch <= write.previous_epoch)
        return DiskVersion(write.promised_ballot, write.accepted_ballot, snapshot, (*entries, *write.entries))


EMPTY_DISK = DiskVersion(EMPTY_BALLOT, EMPTY_BALLOT, create_initial_snapshot("simulation"), ())


class SafetyChecker:
    def __init__(self) -> None:
        self.saved_hashes: dict[int, str] = {}
        self._elected_logs: dict[Ballot, Log] = {}
        self._last_saved_epochs: dict[Ballot, int] = {}
        self._checked_epochs: dict[int, int] = {}  # By incarnation.

    def get_last_epoch(self) -> int:
        return max(self.saved_hashes, default=0)

    def check_replica(self, replica: Replica) -> None:
        log, ballot = replica.state.log, replica.leader.term.ballot if replica.leader else None
        if ballot is not None and ballot not in self._elected_logs:
            self._elected_logs[ballot] = Log(log.snapshot, list(log.entries))
            self._check_elected_logs()
        checked_epoch = self._checked_epochs.get(replica.incarnation, 0)
        if replica.saved_epoch == checked_epoch:
            return
        self._checked_epochs[replica.incarnation] = replica.saved_epoch
        # Only a number that no replica has saved may be skipped.
        epochs = {*self.saved_hashes, replica.saved_epoch, *(epoch for epoch, _ in log.list_epoch_times())}
        for epoch in sorted(epoch for epoch in epochs if checked_epoch < epoch <= replica.saved_epoch):
            record = log.get_record(epoch)
            if record is None or self.saved_hashes.setdefault(epoch, record.epoch_hash) != record.epoch_hash:
                raise SafetyError(f"replica {replica.index} saved {record}; expected {self.saved_hashes.get(epoch)}")
        if ballot is not None:
            self._last_saved_epochs[ballot] = replica.saved_epoch
            self._check_elected_logs()

    def _check_elected_logs(self) -> None:
        for saved_ballot, epoch in self._last_saved_epochs.items():
            for ballot, log in self._elected_logs.items():
                record = log.get_record(epoch) if ballot > saved_ballot else None
                if ballot > saved_ballot and (record is None or record.epoch_hash != self.saved_hashes[epoch]):
                    raise SafetyError(f"the leader of {ballot} lacks epoch {epoch}, which was saved in {saved_ballot}")


class Simulation:
    def __init__(self, seed: int, replica_count: int, replica_class: type[Replica] = Replica) -> None:
        self.generator = random.Random(seed)
        self.indexes = range(replica_count)
        self.now_s = 0.0
        self.messages: list[tuple[int, int, Message]] = []
        self.checker = SafetyChecker()
        self.rollback_count = self.confirmed_read_count = self._proposal_count = 0
        self.delivered_copy_count = self.live_partition_count = 0
        self.cut_links: set[frozenset[int]] = set()  # Their messages stay in flight.
        self._replica_class = replica_class
        self._disks = [[EMPTY_DISK] for _ in self.indexes]
        self.delivered_messages: list[list[tuple[int, int, Message]]] = [[] for _ in self.indexes]
        self._rolled_back_ballots: dict[int, Ballot] = {}  # By replica that has not recovered: its accepted ballot.
        self._reads: dict[int, tuple[tuple[Ballot, int], int]] = {}  # By replica: the read and the least valid result.
        self.replicas = [self._create_replica(index, is_first_start=True) for index in self.indexes]
        self.run_until_converged()

    def restart_replica(self, index: int, discarded_version_count: int = 0) -> None:
        """Lose a random part of the unsynced writes and, within the bound of f replicas, some synced ones."""
        versions, unsynced_writes = self._disks[index], self.replicas[index].state.pending_writes
        for write in unsynced_writes[: self.generator.randint(0, len(unsynced_writes))]:
            versions.append(versions[-1].apply_write(write))
        if discarded_version_count and len({*self._rolled_back_ballots, index}) <= len(self.indexes) // 2:
            del versions[max(1, len(versions) - discarded_version_count) :]
            self._rolled_back_ballots[index] = versions[-1].accepted_ballot
            self.rollback_count += 1
        self._reads.pop(index, None)
        self.replicas[index] = self._create_replica(index, is_first_start=False)

    def start_election(self, index: int) -> None:
        """Advance past every follower's election timeout, so that none reports a leader, and probe."""
        self.now_s += ELECTION_TIMEOUT_S + TICK_INTERVAL_S
        self.replicas[index].start_election(self.now_s)
        self._collect_output(index)

    def propose_entry(self, index: int) -> None:
        self._proposal_count += 1
        self.replicas[index].propose_entry(b"%d" % self._proposal_count, self.now_s)
        self._collect_output(index)

    def start_read(self, index: int) -> None:
        self._reads[index] = self.replicas[index].start_read(), self.checker.get_last_epoch()
        self._collect_output(index)

    def disconnect_peer(self, index: int, peer: int) -> None:
        self.replicas[index].handle_disconnection(peer, self.now_s)
        self._collect_output(index)

    def tick_replica(self, index: int) -> None:
        self.replicas[index].handle_tick(self.now_s)
        self._collect_output(index)

    def sync_writes(self, index: int, write_count: int | None = None) -> None:
        writes, versions = self.replicas[index].state.pending_writes[:write_count], self._disks[index]
        for write in writes:
            versions.append(versions[-1].apply_write(write))
        self.replicas[index].complete_writes(len(writes), self.now_s)
        self._collect_output(index)

    def deliver_message(self, sender: int, receiver: int, message: Message) -> None:
        self.delivered_messages[receiver].append((sender, receiver, message))
        self.delivered_copy_count += isinstance(message, LogCopy)
        self.replicas[receiver].handle_message(sender, message, self.now_s)
        self._collect_output(receiver)

    def deliver_within(self, indexes: Collection[int], message_types: tuple[type, ...] = (object,)) -> None:
        """Sync the disks of `indexes` and deliver their messages to each other in order, until none remains."""
        delayed_messages = []
        while self.messages or any(self.replicas[index].state.pending_writes for index in indexes):
            for index in indexes:
                if self.replicas[index].state.pending_writes:
                    self.sync_writes(index)
            messages, self.messages = self.messages, []
            for sender, receiver, message in messages:
                if self._is_connected(sender, receiver, indexes) and isinstance(message, message_types):
                    self.deliver_message(sender, receiver, message)
                else:
                    delayed_messages.append((sender, receiver, message))
        self.messages = delayed_messages

    def get_leaders(self) -> list[int]:
        return [replica.index for replica in self.replicas if replica.leader is not None]

    def run_until_converged(self) -> None:
        """Heal everything, and require that every replica recovers and learns that a new entry is saved."""
        self.cut_links.clear()
        deadline_s, least_epoch = self.now_s + MAX_CONVERGENCE_TIME_S, self.checker.get_last_epoch() + 1
        while any(replica.is_recovering or replica.saved_epoch < least_epoch for replica in self.replicas):
            assert self.now_s < deadline_s, f"the replicas did not converge in {MAX_CONVERGENCE_TIME_S} s"
            self._run_tick(least_epoch)

    def run_until_saved(self, timeout_s: float = MAX_CONVERGENCE_TIME_S) -> None:
        """Require that an entry which no replica holds yet is saved, although `cut_links` do not heal."""
        deadline_s = self.now_s + timeout_s
        least_epoch = max(replica.state.log.last.epoch for replica in self.replicas) + 1
        held_messages = []
        while self.checker.get_last_epoch() < least_epoch:
            assert self.now_s < deadline_s, f"no epoch was saved in {timeout_s} s with cut_links={self.cut_links}"
            self._run_tick(least_epoch)
            held_messages += self.messages
            self.messages = []
        self.messages = held_messages

    def run_schedule(self) -> None:
        self._run_random_steps(DELAYABLE_TYPES)
        self.run_until_converged()
        self._cut_random_links()
        self._run_random_steps(DELAYABLE_TYPES + FETCH_TYPES)
        if self.generator.random() < 0.5:
            self._cut_random_links()
        if any(self._is_quorum_reachable(index) for index in self.indexes):
            self.run_until_saved()
            self.live_partition_count += 1
        self.run_until_converged()

    def _cut_random_links(self) -> None:
        """In half of the partitions, one replica keeps all of its links."""
        generator = self.generator
        connected_index = generator.choice(self.indexes) if generator.random() < 0.5 else None
        links = [frozenset(link) for link in itertools.combinations(self.indexes, 2) if connected_index not in link]
        self.cut_links = set(generator.sample(links, generator.randint(1, len(links))))

    def _is_connected(self, sender: int, receiver: int, running: Collection[int]) -> bool:
        return sender in running and receiver in running and frozenset((sender, receiver)) not in self.cut_links

    def _is_quorum_reachable(self, index: int) -> bool:
        voters = [replica for replica in self.replicas if self._is_connected(index, replica.index, self.indexes)]
        recovered_count = sum(not voter.is_recovering for voter in voters)
        return len(voters) == len(self.indexes) or recovered_count > len(self.indexes) // 2

    def _run_tick(self, least_epoch: int) -> None:
        self.now_s += TICK_INTERVAL_S
        for index in self.indexes:
            self.tick_replica(index)
        self.deliver_within(self.indexes)
        for index in self.get_leaders():
            if self.replicas[index].state.log.last.epoch < least_epoch:
                self.propose_entry(index)
        self.deliver_within(self.indexes)

    def _run_random_steps(self, delayable_types: tuple[type, ...]) -> None:
        generator = self.generator
        delayed_links: set[tuple[int, int, type]] = set()
        for _ in range(STEP_COUNT):
            index = self._apply_random_event()
            running = {index, *generator.sample(self.indexes, generator.randint(1, len(self.indexes)))}
            # A delayed link holds one type of message for several steps, which splits the rounds of the protocol.
            delayed_links = {link for link in sorted(delayed_links, key=repr) if generator.random() < 0.7}
            delayed_type = generator.choice(delayable_types)
            delayed_links |= {(index, peer, delayed_type) for peer in self.indexes if generator.random() < 0.3}
            if generator.random() < 0.4:
                self.now_s += generator.choice([TICK_INTERVAL_S, TICK_INTERVAL_S, ELECTION_TIMEOUT_S])
                for running_index in running:
                    self.tick_replica(running_index)
            action_count = generator.randrange(5 * len(self.indexes)) if generator.random() < 0.25 else 1000
            self._run_random_actions(running, delayed_links, action_count)

    def _apply_random_event(self) -> int:
        """Return the index of the replica that the event concerns."""
        generator, leaders = self.generator, self.get_leaders()
        index, sample = generator.choice(self.indexes), generator.random()
        if sample < 0.15:
            self.restart_replica(index, generator.choice([0, 1, 2, 3, 1000]))
            self.start_election(index)
            # A retransmission that was addressed to the previous incarnation can reach this one.
            old_messages = self.delivered_messages[index][-20:]
            self.messages += generator.sample(old_messages, generator.randint(0, len(old_messages) // 2))
        elif sample < 0.17:
            for restarted_index in generator.sample(self.indexes, len(self.indexes)):
                self.restart_replica(restarted_index, generator.choice([0, 2, 1000]))
        elif sample < 0.22:
            replica = self.replicas[index]
            epochs = [epoch for epoch, _ in replica.state.log.list_epoch_times() if epoch <= replica.saved_epoch]
            replica.compact_log(generator.choice([0, *epochs]), b"")
        elif sample < 0.25:
            self.disconnect_peer(index, generator.choice([peer for peer in self.indexes if peer != index]))
        elif sample > 0.96 and leaders:
            index = generator.choice(leaders)
            self.propose_entry(index)
            self.replicas[index].stall_share = 1.0  # It resigns with that entry unsaved, if it has successors.
            self.tick_replica(index)
            self.replicas[index].stall_share = 0.0
        elif sample < 0.50 or not leaders:
            self.start_election(index)
        elif sample < 0.60:
            index = generator.choice(leaders)
            self.start_read(index)
        else:
            index = generator.choice(leaders)
            self.propose_entry(index)
        return index

    def _run_random_actions(
        self, running: set[int], delayed_links: set[tuple[int, int, type]], max_action_count: int
    ) -> None:
        """Deliver, lose and duplicate messages in random order, interleaved with disk syncs."""
        get_sample = self.generator.random
        syncing = [index for index in running if get_sample() < 0.9]
        deliverable_messages, held_messages = [], []
        for _ in range(max_action_count):
            for item in self.messages:
                is_held = not self._is_connected(item[0], item[1], running)
                is_held = is_held or (item[0], item[1], type(item[2])) in delayed_links
                (held_messages if is_held else deliverable_messages).append(item)
            self.messages.clear()
            if not deliverable_messages or get_sample() < 0.2:
                if unsynced := [index for index in syncing if self.replicas[index].state.pending_writes]:
                    self.sync_writes(unsynced[int(get_sample() * len(unsynced))], 1 + int(get_sample() * 3))
                    continue
                if not deliverable_messages:
                    break
            item, sample = deliverable_messages.pop(int(get_sample() * len(deliverable_messages))), get_sample()
            if sample > 0.98:
                held_messages.append(item)
            if sample > 0.02:
                self.deliver_message(*item)
        self.messages += held_messages + deliverable_messages

    def _create_replica(self, index: int, is_first_start: bool) -> Replica:
        disk = self._disks[index][-1]
        state = DurableState(Log(disk.snapshot, list(disk.entries)), disk.promised_ballot, disk.accepted_ballot)
        clocks = lambda: self.now_s, self.now_s
        return self._replica_class(index, len(self.indexes), state, is_first_start, self.generator, *clocks)

    def _collect_output(self, index: int) -> None:
        replica = self.replicas[index]
        self.messages += [(index, receiver, message) for receiver, message in replica.outbox]
        replica.outbox.clear()
        self.checker.check_replica(replica)
        old_ballot = self._rolled_back_ballots.get(index)
        if old_ballot and not replica.is_recovering and self._disks[index][-1].accepted_ballot != old_ballot:
            del self._rolled_back_ballots[index]
        if index in self._reads and replica.is_read_confirmed(self._reads[index][0]):
            least_epoch = self._reads.pop(index)[1]
            self.confirmed_read_count += 1
            if replica.saved_epoch < least_epoch:
                raise SafetyError(f"replica {index} read epoch {replica.saved_epoch} after {least_epoch} was saved")


def run_seed(seed: int, replica_class: type[Replica] = Replica) -> Simulation:
    """Run one schedule: even seeds have 3 replicas, and odd seeds 5. A failure names the seed."""
    try:
        simulation = Simulation(seed, 3 + 2 * (seed % 2), replica_class)
        simulation.run_schedule()
    except AssertionError as error:
        error.add_note(f"seed: {seed}")
        raise
    return simulation
