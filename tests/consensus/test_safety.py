"""Random and scripted schedules: the production core is safe, and no weakened variant is."""

import pytest

from relaytree.consensus.protocol import (
    Acknowledgement,
    Append,
    Heartbeat,
    HeartbeatReply,
    Prepare,
    PrepareReply,
    Probe,
    ProbeReply,
)
from relaytree.consensus.replica import Replica
from tests.support.epoch_log_simulation import SafetyError, Simulation, run_seed
from tests.support.weakened_replicas import (
    WEAKENED_REPLICAS,
    CopyRecoveryReplica,
    LocalReadReplica,
    UncheckedCopyReplica,
    UncheckedProbeReplica,
)


def test_random_schedules_lose_no_saved_epoch_and_converge() -> None:
    simulations = [run_seed(seed) for seed in range(1000)]
    assert sum(simulation.rollback_count for simulation in simulations) > 2000
    assert sum(simulation.confirmed_read_count for simulation in simulations) > 1000
    assert sum(simulation.live_partition_count for simulation in simulations) > 500
    assert sum(simulation.delivered_copy_count for simulation in simulations) > 500


def create_simulation(replica_class: type[Replica]) -> Simulation:
    """Return five replicas, of which 0 leads."""
    simulation = Simulation(0, 5, replica_class)
    assert simulation.get_leaders() == [0]
    return simulation


def run_forgotten_acknowledgement(simulation: Simulation) -> None:
    """Replica 1 acknowledges an epoch, loses it and copies an earlier log; its acknowledgement still counts."""
    simulation.propose_entry(0)
    earlier_append = next(item for item in simulation.messages if item[1] == 1 and isinstance(item[2], Append))
    simulation.deliver_within(range(5))
    simulation.propose_entry(0)
    simulation.deliver_within({0, 1})
    simulation.restart_replica(1, discarded_version_count=2)
    simulation.deliver_message(*earlier_append)
    simulation.sync_writes(1)
    simulation.deliver_within({0, 2})
    simulation.start_election(3)
    simulation.deliver_within({1, 3, 4})


def run_forgotten_promise(simulation: Simulation) -> None:
    """Replica 1 promises to 4, loses the promise and recovers in a lower ballot; its promise still counts."""
    simulation.start_election(4)
    simulation.deliver_within({1, 2, 4}, (Probe, ProbeReply))
    simulation.deliver_within({1, 4})
    simulation.restart_replica(1, discarded_version_count=1)
    simulation.tick_replica(0)
    simulation.deliver_within({0, 1, 2, 3}, (Heartbeat, HeartbeatReply, Probe, ProbeReply, Prepare, PrepareReply))
    simulation.deliver_within({0, 1, 3})
    assert not simulation.replicas[1].is_recovering
    simulation.now_s += 1
    simulation.deliver_within({2, 4}, (Prepare, PrepareReply))
    simulation.propose_entry(0)
    simulation.deliver_within({0, 1, 3})


def run_read_on_deposed_leader(simulation: Simulation) -> None:
    simulation.start_election(1)
    simulation.deliver_within({1, 2, 3})
    simulation.propose_entry(1)
    simulation.deliver_within({1, 2, 3})
    simulation.start_read(0)
    simulation.deliver_within({0, 4})


def run_delayed_log_copy(simulation: Simulation) -> None:
    """Replica 1 acknowledges an epoch, and then receives a LogCopy that precedes it."""
    copy = simulation.replicas[0].state.create_copy()
    simulation.propose_entry(0)
    simulation.deliver_within({0, 1, 2}, (Append, Acknowledgement))
    simulation.start_election(1)
    simulation.deliver_message(0, 1, copy)
    simulation.deliver_within({1, 3, 4})


SCRIPTS = {
    UncheckedCopyReplica: run_delayed_log_copy,
    CopyRecoveryReplica: run_forgotten_acknowledgement,
    UncheckedProbeReplica: run_forgotten_promise,
    LocalReadReplica: run_read_on_deposed_leader,
}


@pytest.mark.parametrize("weakened_class", SCRIPTS)
def test_scripted_trace_is_safe_only_with_its_rule(weakened_class: type[Replica]) -> None:
    simulation = create_simulation(Replica)
    SCRIPTS[weakened_class](simulation)
    simulation.run_until_converged()
    with pytest.raises(SafetyError):
        SCRIPTS[weakened_class](create_simulation(weakened_class))


def test_log_copy_does_not_end_recovery() -> None:
    simulation = Simulation(0, 3)
    copy = simulation.replicas[0].state.create_copy()
    simulation.propose_entry(0)
    simulation.deliver_within({0, 1})
    simulation.restart_replica(1, discarded_version_count=1000)
    simulation.start_election(1)
    simulation.deliver_message(0, 1, copy)
    simulation.deliver_within({1, 2})
    replica = simulation.replicas[1]
    assert replica.state.position == simulation.replicas[2].state.position
    assert replica.is_recovering and replica.leader is None
    simulation.run_until_converged()


def test_ballot_from_a_log_copy_does_not_bypass_the_probe_check() -> None:
    simulation = create_simulation(Replica)
    simulation.propose_entry(0)
    simulation.deliver_within({0, 4})
    simulation.start_election(4)
    simulation.deliver_within({1, 2, 4}, (Probe, ProbeReply))
    prepare = next(item[2] for item in simulation.messages if item[1] == 1 and isinstance(item[2], Prepare))
    simulation.start_election(1)
    simulation.deliver_message(4, 1, simulation.replicas[4].state.create_copy())
    assert simulation.replicas[1].state.promised_ballot == prepare.ballot
    simulation.deliver_message(4, 1, prepare)
    assert simulation.messages[-1] == (1, 4, PrepareReply(prepare.ballot, None))


@pytest.mark.parametrize("weakened_class", [item for item in WEAKENED_REPLICAS if item not in SCRIPTS])
def test_random_schedules_detect_a_missing_rule(weakened_class: type[Replica]) -> None:
    for seed in range(5000):
        try:
            run_seed(seed, weakened_class)
        except SafetyError as error:
            assert error.__notes__ == [f"seed: {seed}"]
            return
        except AssertionError:
            continue  # An internal assertion or a failure to converge does not show that the checker works.
    pytest.fail(f"no schedule made {weakened_class.__name__} violate safety")
