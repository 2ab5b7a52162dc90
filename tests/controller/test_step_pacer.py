"""The pacing of planning steps, on a virtual clock."""

import pytest

from relaytree.controller.failure_detection.detector import (
    DATA_PROBE_ROUND_TRIP_COUNT,
    DATA_PROBE_TIMEOUT_S,
    LIKELY_VERDICT_DELAY_S,
)
from relaytree.controller.planner.step_pacer import (
    EPOCH_BURST_COUNT,
    MAX_VERDICT_WAIT_S,
    MIN_MEAN_EPOCH_INTERVAL_S,
    MIN_VERDICT_WAIT_INTERVAL_S,
    StepPacer,
)


def test_epochs_are_paced_after_a_burst():
    pacer = StepPacer()
    for _ in range(EPOCH_BURST_COUNT):
        assert pacer.compute_delay_s(10.0) == pytest.approx(0)
        pacer.record_epoch(10.0)
    assert pacer.compute_delay_s(10.0) == pytest.approx(MIN_MEAN_EPOCH_INTERVAL_S)


def test_blocked_joins_are_paced_only_by_each_other():
    pacer = StepPacer()
    for has_new_blocked_join in [False] * EPOCH_BURST_COUNT + [True] * EPOCH_BURST_COUNT:
        pacer.has_new_blocked_join = has_new_blocked_join
        assert pacer.compute_delay_s(10.0) == pytest.approx(0)
        pacer.start_step()
        pacer.record_epoch(10.0)
    pacer.has_new_blocked_join = True
    assert pacer.compute_delay_s(10.0) == pytest.approx(MIN_MEAN_EPOCH_INTERVAL_S)


def test_many_repairs_delay_the_next_step_by_one_interval():
    pacer = StepPacer()
    for _ in range(100):
        pacer.record_epoch(10.0)
    assert pacer.compute_delay_s(10.0) == pytest.approx(MIN_MEAN_EPOCH_INTERVAL_S)


def test_step_waits_for_a_verdict_across_a_long_trunk():
    pacer = StepPacer()
    pacer.is_verdict_likely = True
    # One more round trip carries the probe from the leader to the prober, and its result back.
    investigation_duration_s = DATA_PROBE_TIMEOUT_S + (DATA_PROBE_ROUND_TRIP_COUNT + 1) * 0.06
    assert pacer.compute_delay_s(LIKELY_VERDICT_DELAY_S) > investigation_duration_s - LIKELY_VERDICT_DELAY_S
    pacer.is_verdict_likely = False
    assert pacer.compute_delay_s(0.2) == 0


def test_continuous_investigations_do_not_stop_planning():
    pacer = StepPacer()
    pacer.is_verdict_likely = True
    times_s = (0, MAX_VERDICT_WAIT_S, MIN_VERDICT_WAIT_INTERVAL_S - 0.01, MIN_VERDICT_WAIT_INTERVAL_S)
    assert [pacer.compute_delay_s(time_s) for time_s in times_s] == [MAX_VERDICT_WAIT_S, 0, 0, MAX_VERDICT_WAIT_S]
