"""A leader without frontend contact yields only to a follower that has it."""

import pytest

from tests.consensus.test_availability import TimedSimulation


@pytest.mark.parametrize("replica_count", [3, 5])
def test_only_replica_with_frontend_contact_becomes_leader_and_stays(replica_count: int) -> None:
    for seed in range(20):
        timed = TimedSimulation(seed, replica_count)
        leader, replicas = timed.leader, timed.simulation.replicas
        successor = timed.simulation.generator.choice([replica for replica in replicas if replica.index != leader])
        for replica in replicas:
            replica.has_frontend_contact = replica is successor
        assert timed.measure_failover_s(leader) < 2
        timed.run_for(2)
        assert successor.is_leading
        term = successor.leader.term
        timed.run_for(3)
        assert successor.leader.term == term


@pytest.mark.parametrize("follower_state", ["no_contact", "brief_contact", "unready"])
def test_leader_without_frontend_contact_stays_if_it_has_no_successor(follower_state: str) -> None:
    timed = TimedSimulation(0, 3)
    replicas = timed.simulation.replicas
    leader, follower = replicas[timed.leader], replicas[timed.leader - 1]
    term, follower.is_ready_to_lead = leader.leader.term, follower_state != "unready"
    for _ in range(15):
        for replica in replicas:
            replica.has_frontend_contact = replica is follower and follower_state != "no_contact"
        timed.run_for(0.7)
        follower.has_frontend_contact = follower_state == "unready"
        timed.run_for(0.3)
    assert leader.leader.term == term
