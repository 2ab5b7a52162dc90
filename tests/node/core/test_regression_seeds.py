"""Random schedules that once broke a promise."""

import pytest

from tests.node.core.test_simulation import remove_queue_allowance  # noqa: F401
from tests.support.forwarding.outages import run_outages
from tests.support.forwarding.schedules import run_schedule, run_tight_moves


@pytest.mark.parametrize("seed", [2472, 3066, 3648, 24882, 29462, 5330760, 5785928])
def test_schedule_keeps_every_promise(seed):
    run_schedule(seed)


@pytest.mark.parametrize("seed", [2, 4, 46, 54, 64, 78])
def test_moves_on_links_without_spare_delay_no_frame(seed):
    run_tight_moves(seed)


@pytest.mark.parametrize("seed", [1627, 1667, 2040, 2357, 4415, 4646, 6431, 10743])
def test_outages_meet_every_deadline(seed):
    run_outages(seed)


@pytest.mark.parametrize("seed", [3080, 4260, 5228, 5402, 6608, 200696, 204578, 211742])
def test_moves_do_not_prolong_a_catch_up(seed):
    run_schedule(seed)
