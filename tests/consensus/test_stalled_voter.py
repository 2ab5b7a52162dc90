"""A replica whose disk is stalled cannot store a promise, so an election must not depend on it."""

import pytest

from relaytree.consensus.timing import DISK_STALL_TIMEOUT_S, ELECTION_TIMEOUT_S, TICK_INTERVAL_S
from tests.support.epoch_log_simulation import Simulation


@pytest.mark.parametrize("seed", range(5))
def test_three_of_five_replicas_replace_a_resigning_leader_beside_a_stalled_follower(seed):
    simulation = Simulation(seed, 5)
    (leader,) = simulation.get_leaders()
    _stalled_follower, *healthy_indexes = (index for index in simulation.indexes if index != leader)
    simulation.propose_entry(leader)
    deadline_s = simulation.now_s + DISK_STALL_TIMEOUT_S + ELECTION_TIMEOUT_S
    while simulation.now_s < deadline_s:
        while simulation.messages:
            simulation.deliver_message(*simulation.messages.pop(0))
            for index in healthy_indexes:
                simulation.sync_writes(index)
        simulation.now_s += TICK_INTERVAL_S
        for index in simulation.indexes:
            simulation.tick_replica(index)
    assert any(simulation.replicas[index].is_leading for index in healthy_indexes)
