"""Promise 3."""

import pytest

from tests.support.history import NODES, PLANNERS


@pytest.mark.parametrize(
    ("replicas", "expected"),
    [(PLANNERS[:2], set()), (PLANNERS[:1], {"unsaved_epoch"}), (PLANNERS[:1] * 2, {"unsaved_epoch"})],
)
def test_saved_epoch_was_stored_by_majority(history, replicas, expected):
    history.save_epoch(2, 5, replicas=replicas)
    assert history.check() == expected


def test_acknowledgement_before_fsync_is_rejected(history):
    history.save_epoch(2, 5, replicas=PLANNERS[:1], adopters=())
    history.log("epoch_stored", 5.002, PLANNERS[1], epoch=2, epoch_hash="hash-2")
    assert history.check() == {"unsaved_epoch"}


def test_adoption_before_save_is_rejected(history):
    history.save_epoch(2, 5, adopters=())
    history.adopt_epoch(2, 4.9, "east-1")
    assert history.check() == {"unsaved_epoch"}


def test_overwritten_proposal_of_minority_passes(history):
    history.log("epoch_stored", 4, PLANNERS[2], epoch=2, epoch_hash="abandoned")
    history.save_epoch(2, 5)
    assert history.check() == set()


def test_saved_epoch_that_is_saved_again_with_other_content_is_rejected(history):
    history.save_epoch(2, 5)
    for replica in PLANNERS:
        history.log("epoch_stored", 8, replica, epoch=2, epoch_hash="other")
    history.log("epoch_saved", 8.1, PLANNERS[1], epoch=2, epoch_hash="other")
    assert history.check() == {"epoch_conflict"}


def test_node_may_skip_epochs(history):
    history.save_epoch(2, 5, adopters=())
    history.save_epoch(3, 6)
    assert history.check() == set()


@pytest.mark.parametrize("epoch", [1, 2])
def test_running_node_that_does_not_increase_its_epoch_is_rejected(history, epoch):
    history.save_epoch(2, 5)
    history.adopt_epoch(epoch, 6, "east-1")
    assert history.check() == {"epoch_order"}


@pytest.mark.parametrize(("epoch", "expected"), [(2, set()), (1, {"epoch_order", "unconfirmed_start"})])
def test_order_holds_across_restart(history, epoch, expected):
    history.save_epoch(2, 5)
    history.log("process_started", 19.99, "east-1")
    history.adopt_epoch(epoch, 19.995, "east-1")
    assert history.check() == expected


def test_restarted_node_that_adopts_outdated_epoch_is_rejected(history):
    history.save_epoch(2, 5, adopters=NODES[:1])
    history.add_fault("kill", "node:east-1", 6, 1)
    assert history.check() == {"unconfirmed_start"}


def test_restarted_node_that_starts_without_planner_majority_is_rejected(history):
    history.add_fault("pause", "planner:all", 5, 10)
    history.add_fault("kill", "node:east-1", 6, 1)
    assert history.check() == {"unconfirmed_start"}


def test_restarted_node_that_grants_before_adoption_is_rejected(history):
    history.add_fault("kill", "node:east-1", 6, 1)
    history.subscribe("east-1", "east-2", 7.005, 7.006)
    assert history.check() == {"unconfirmed_start"}
