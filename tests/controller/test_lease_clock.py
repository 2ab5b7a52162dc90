"""The remaining term of a lease does not depend on a wall clock that is wrong."""

import time
from array import array

import pytest
from msgspec.structs import replace

from relaytree.model.control_messages import SequencedReport
from relaytree.model.reports import NodeReport
from relaytree.planning.lease_times import LeaseClock
from tests.support.inline_planner import run_inline_planner
from tests.support.planning import create_topology, create_trunk
from tests.support.waiting import wait_until

TERM_S, STEP_S, EDGE = 30 * 86400, 40 * 86400, 1


@pytest.mark.parametrize("step_s", [STEP_S, -STEP_S])
@pytest.mark.parametrize("is_leader_replaced", [False, True])
@pytest.mark.parametrize("is_wrong_at_start", [False, True])
async def test_term_is_kept_across_each_step(step_s, is_leader_replaced, is_wrong_at_start, monkeypatch):
    offsets_s, get_time_s = [0] * (not is_wrong_at_start) + [step_s, 0], time.time
    monkeypatch.setattr(time, "time", lambda: get_time_s() + offsets_s[0])
    trunk = replace(create_trunk(0, 1), lease_sizes_mbps=(100,), min_term_s=TERM_S)
    async with run_inline_planner(create_topology([1], [trunk])) as planner:
        replica = planner.replica
        replica.planning.add_report(SequencedReport(1, 1, NodeReport(EDGE, 1, 1, True), array("I", [0, 5]).tobytes()))
        await wait_until(lambda: len(replica.saved.plan.leases))
        while len(offsets_s) > 1:
            del offsets_s[0]
            for is_leader in (False, True) * is_leader_replaced:
                await replica.handle_leadership(is_leader)
            for _ in range(2):  # A new leader's first epoch is not planned.
                (lease,) = planner.plans[await replica.planning.request_epoch()].leases
                assert lease["term_end_time_s"] - time.time() == pytest.approx(TERM_S, abs=600)


@pytest.mark.parametrize("error_s", [STEP_S, -STEP_S])
def test_correction_of_a_clock_that_was_wrong_at_a_restore_does_not_shorten_the_term(error_s):
    entry_time_s, downtime_s = 2e9, 100.0
    offset_s = entry_time_s + downtime_s
    clock = LeaseClock(offset_s + error_s, 0.0, entry_time_s, None)
    shift_s = clock.compute_step_s(clock.saved_offset_s, offset_s + error_s)
    shift_s += clock.compute_step_s(clock.saved_offset_s + shift_s, offset_s)
    assert 0 <= shift_s <= downtime_s
