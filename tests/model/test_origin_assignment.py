"""When a channel changes its active origin."""

import pytest

from relaytree.model.origin_assignment import OriginAssignment, OriginState, Switchover, select_assignment
from relaytree.model.topology import Channel

MAIN, BACKUP, FORMER, EPOCH = 0, 1, 2, 9
CHANNEL = Channel("news", MAIN, 1000, 25, 2, 5, backup_origin=BACKUP)
LIVE = OriginState(is_lost=False, is_drained=False, has_publisher=True, final_sequence=None)
LOST, DRAINED = LIVE._replace(is_lost=True), LIVE._replace(is_drained=True)
SILENT, UNREPORTED = LIVE._replace(has_publisher=False), LIVE._replace(has_publisher=None)
STOPPED = DRAINED._replace(final_sequence=77)
RESTARTED, CONTINUING = LIVE._replace(has_failed_switchover=True), LIVE._replace(final_sequence=77)
FAILOVER, SWITCHOVER = OriginAssignment(BACKUP, EPOCH), OriginAssignment(BACKUP, 5, switchover=Switchover(MAIN, 2))
COMPLETED, CANCELED = OriginAssignment(BACKUP, 5, 77), OriginAssignment(MAIN, EPOCH, resumed_epoch=2)


def select_from_states(current, *states):
    return select_assignment(CHANNEL, current, states.__getitem__, EPOCH)


@pytest.mark.parametrize(
    ("main", "backup", "expected"),
    [
        (LOST, LIVE, FAILOVER),
        (LOST, DRAINED, FAILOVER),
        (SILENT, LIVE, FAILOVER),
        (DRAINED, LIVE, OriginAssignment(MAIN, is_offered=True)),
    ],
)
def test_backup_with_a_publisher_takes_over(main, backup, expected):
    assert select_from_states(OriginAssignment(MAIN), main, backup) == expected


@pytest.mark.parametrize(
    ("main", "backup"),
    [(LIVE, LIVE), (UNREPORTED, LIVE), (LOST, SILENT), (LOST, LOST), (DRAINED, SILENT), (DRAINED, DRAINED)],
)
def test_main_origin_stays_active(main, backup):
    assert select_from_states(OriginAssignment(MAIN), main, backup) == OriginAssignment(MAIN)


def test_former_origin_that_returns_does_not_become_active():
    assert select_from_states(OriginAssignment(BACKUP, 3), LIVE, LIVE) == OriginAssignment(BACKUP, 3)


@pytest.mark.parametrize(
    ("main", "backup", "expected"),
    [
        (DRAINED, LIVE, SWITCHOVER),
        (SILENT, LIVE, SWITCHOVER),
        (LOST, UNREPORTED, SWITCHOVER),
        (STOPPED, LIVE, COMPLETED),
        (LOST, CONTINUING, COMPLETED),
        (DRAINED, LOST, CANCELED),
        (DRAINED, SILENT, CANCELED),
        (DRAINED, RESTARTED, CANCELED),
        (STOPPED, LOST, OriginAssignment(MAIN, EPOCH)),
        (STOPPED, SILENT, OriginAssignment(MAIN, EPOCH)),
        (RESTARTED, LIVE, FAILOVER),
        (LOST, LIVE, FAILOVER),
    ],
)
def test_switchover_ends_only_with_the_final_sequence_or_a_fault(main, backup, expected):
    assert select_from_states(SWITCHOVER, main, backup) == expected


@pytest.mark.parametrize(
    ("main", "former", "expected"),
    [
        (SILENT, LIVE, OriginAssignment(FORMER)),
        (LIVE, LIVE, OriginAssignment(FORMER, is_offered=True)),
        (SILENT, SILENT, OriginAssignment(MAIN, EPOCH, switchover=Switchover(FORMER, 0, is_ready=True))),
        (SILENT, LOST, OriginAssignment(MAIN, EPOCH)),
    ],
)
def test_replaced_origin_stays_active_while_it_has_the_only_publisher(main, former, expected):
    assert select_from_states(OriginAssignment(FORMER), main, SILENT, former) == expected


@pytest.mark.parametrize("current", [SWITCHOVER, COMPLETED], ids=["running", "completed"])
def test_urgent_switchover_repeats_the_final_sequence_number_that_its_predecessor_may_lack(current):
    assignment = select_from_states(current, CONTINUING, LIVE._replace(is_failing=True))
    assert assignment.switchover == Switchover(BACKUP, 5, is_ready=True, is_urgent=True, preceding_sequence=77)
