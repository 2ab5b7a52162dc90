"""More than f replicas return with old disks: epochs may be lost, but no number is used twice."""

import copy
import random

import pytest

from relaytree.consensus.epoch_skips import MAX_NEW_CLUSTER_AGE_S, compute_skip_epoch
from relaytree.consensus.log import EpochRecord
from relaytree.consensus.protocol import RESTORED_BALLOT
from relaytree.consensus.witnesses import Witnesses
from relaytree.model.origin_assignment import EPOCH_SHIFT
from tests.support.epoch_log_simulation import SafetyChecker, Simulation


class RollbackSimulation(Simulation):
    def copy_disks(self):
        return [copy.copy(versions) for versions in self._disks]

    def restart_replicas(self, disks, indexes=None, downtime_s=1):
        self.now_s += downtime_s
        self.checker, self.messages = SafetyChecker(), []
        for index in self.indexes if indexes is None else indexes:
            self._disks[index] = copy.copy(disks[index])
            self.replicas[index] = self._create_replica(index, is_first_start=False)

    def save_epochs(self, count):
        """Return the number and the hash of each."""
        epochs = []
        for _ in range(count):
            self.run_until_converged()
            epochs.append(max(self.checker.saved_hashes.items()))
        return epochs


@pytest.mark.parametrize("replica_count", [3, 5])
def test_numbers_increase_through_repeated_restarts_and_rollbacks(replica_count):
    for seed in range(30):
        simulation, generator = RollbackSimulation(seed, replica_count), random.Random(seed)
        disk_copies, epochs = [], []
        for _ in range(8):
            for _ in range(2):
                epochs += [epoch for epoch, _ in simulation.save_epochs(generator.randint(1, 4))]
                disk_copies.append(simulation.copy_disks())
            if generator.random() < 0.5:
                del disk_copies[generator.randint(1, len(disk_copies)) :]
            simulation.restart_replicas(disk_copies[-1], downtime_s=generator.choice([1, 5, 300]))
        assert epochs == sorted(set(epochs)), f"seed {seed}"


def test_two_old_disks_beside_a_lagging_replica_reuse_no_number():
    simulation = RollbackSimulation(0, 3)
    disks = simulation.copy_disks()
    simulation.cut_links = {frozenset({0, 2}), frozenset({1, 2})}
    simulation.run_until_saved()
    lost_epoch = simulation.checker.get_last_epoch()
    simulation.restart_replicas(disks, (0, 1))
    simulation.save_epochs(3)
    assert lost_epoch not in simulation.checker.saved_hashes


def test_one_disk_of_a_lost_history_does_not_replace_the_later_history():
    simulation = RollbackSimulation(0, 3)
    old_disks = simulation.copy_disks()
    for _ in range(5):  # Each raises the ballot.
        simulation.restart_replica(1)
        simulation.save_epochs(1)
    lost_disks = simulation.copy_disks()
    simulation.restart_replicas(old_disks)
    epoch, epoch_hash = simulation.save_epochs(3)[-1]
    simulation.restart_replicas([lost_disks[0], *simulation.copy_disks()[1:]])
    simulation.save_epochs(1)
    assert simulation.checker.saved_hashes.get(epoch) == epoch_hash


def test_second_recovery_from_a_later_disk_skips_the_first_recovery_without_a_witness():
    simulation = RollbackSimulation(0, 3)
    early_disks = simulation.copy_disks()
    simulation.now_s += 60
    simulation.save_epochs(2)
    later_disks = simulation.copy_disks()
    simulation.restart_replicas(early_disks)
    used_epoch = simulation.save_epochs(2)[-1][0]
    simulation.restart_replicas(later_disks)
    assert simulation.save_epochs(1)[0][0] > used_epoch


@pytest.mark.parametrize(
    "age_s",
    [pytest.param(60, marks=pytest.mark.xfail(reason="S2", strict=True, raises=AssertionError)), MAX_NEW_CLUSTER_AGE_S],
)
def test_second_first_start_without_a_witness_reuses_no_number(age_s):
    simulation = RollbackSimulation(0, 3)
    used_epoch = simulation.save_epochs(2)[-1][0]
    simulation.now_s += age_s
    simulation.checker, simulation.messages = SafetyChecker(), []
    for index in simulation.indexes:
        del simulation._disks[index][1:]
        simulation.replicas[index] = simulation._create_replica(index, is_first_start=True)
    assert simulation.save_epochs(1)[0][0] > used_epoch


def test_recovery_without_a_witness_skips_an_earlier_one_with_a_witness():
    simulation = RollbackSimulation(0, 3)
    simulation.save_epochs(2)
    disks = simulation.copy_disks()
    simulation.restart_replicas(disks)
    witnessed_epoch = simulation.save_epochs(2)[-1][0]
    simulation.restart_replicas(disks, downtime_s=5)
    for replica in simulation.replicas:
        replica.handle_witnessed_epoch(witnessed_epoch, simulation.now_s)
    used_epoch = simulation.save_epochs(2)[-1][0]
    simulation.restart_replicas(disks, downtime_s=5)
    assert simulation.save_epochs(1)[0][0] > used_epoch > witnessed_epoch


def test_recovery_by_a_slow_clock_skips_the_epochs_that_followed_a_restart():
    simulation = RollbackSimulation(0, 3)
    simulation.restart_replicas(simulation.copy_disks(), downtime_s=100)
    last_epoch = simulation.save_epochs(2)[-1][0]
    simulation.restart_replicas(simulation.copy_disks(), downtime_s=-50)
    for replica in simulation.replicas:
        replica.state.accepted_ballot = RESTORED_BALLOT
    assert simulation.save_epochs(1)[0][0] > last_epoch + 6000


@pytest.mark.parametrize("slow_index", range(3))
def test_recovery_with_one_slow_clock_skips_an_earlier_recovery(slow_index):
    simulation = RollbackSimulation(0, 3)
    simulation.save_epochs(2)
    disks = simulation.copy_disks()
    simulation.restart_replicas(disks, downtime_s=1000)
    used_epoch = simulation.save_epochs(2)[-1][0]
    simulation.restart_replicas(disks, downtime_s=500)
    simulation.replicas[slow_index]._get_unix_time_s = lambda: simulation.now_s - 600
    assert simulation.save_epochs(1)[0][0] > used_epoch


def test_witness_shows_which_epochs_are_lost():
    simulation, witnesses = RollbackSimulation(0, 3), Witnesses()
    kept_epochs, disks = simulation.save_epochs(2), simulation.copy_disks()
    lost_epochs = simulation.save_epochs(3)
    simulation.restart_replicas(disks)
    simulation.save_epochs(1)
    for epoch in (*kept_epochs, lost_epochs[-1]):
        witnesses.add_epoch(*epoch)
    (loss,) = witnesses.check_epochs(simulation.replicas[0], simulation.now_s)
    assert (loss.first_epoch, loss.last_epoch) == (lost_epochs[0][0], lost_epochs[-1][0])


def test_witness_of_another_hash_causes_a_skip():
    simulation, witnesses = RollbackSimulation(0, 3), Witnesses()
    witnesses.add_epoch(1, "0" * 32)
    assert witnesses.check_epochs(simulation.replicas[simulation.get_leaders()[0]], simulation.now_s)
    assert simulation.save_epochs(2)[-1][0] > 6000


def test_skips_keep_sequence_numbers_within_63_bits():
    epoch = 1
    for _ in range(20):
        epoch = compute_skip_epoch(EpochRecord(epoch, 0.0, ""), 0, time_s=1e11, creation_time_s=0.0)
    assert epoch << EPOCH_SHIFT < 1 << 63
