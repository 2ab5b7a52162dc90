"""The pacing of epochs and background steps, on a virtual clock."""

from collections.abc import Iterable

import numpy as np
import pytest

from relaytree.controller.failure_detection.detector import (
    DATA_PROBE_ROUND_TRIP_COUNT,
)
from relaytree.controller.timing import DATA_PROBE_TIMEOUT_S, SCAN_INTERVAL_S
from relaytree.model.rate_requests import Purpose
from relaytree.planning.epoch_schedule import MAX_VERDICT_WAIT_S, MIN_VERDICT_WAIT_INTERVAL_S, PACINGS, Cause, Schedule
from tests.support.planning import ORIGIN, EngineDriver, create_topology, create_trunk


def try_epoch(schedule: Schedule, now_s: float, *causes: Cause) -> set[Cause]:
    for cause in causes:
        schedule.add_cause(cause)
    if served_causes := schedule.run_next_step([], now_s):
        schedule.record_epoch()
    return served_causes


def test_requests_are_paced_after_a_burst_and_delay_no_repair():
    schedule, (_, interval_s, burst_count) = Schedule(), PACINGS[Cause.REQUEST]
    assert count_epochs(schedule, Cause.REQUEST, [10] * 100) == burst_count
    assert 10 < schedule.get_deadline_s([]) <= 10 + interval_s
    assert try_epoch(schedule, 10, Cause.AVAILABILITY) == {Cause.AVAILABILITY, Cause.REQUEST}


def count_epochs(schedule: Schedule, cause: Cause, times_s: Iterable[float]) -> int:
    return sum(bool(try_epoch(schedule, time_s, cause)) for time_s in times_s)


@pytest.mark.parametrize("other_cause", sorted(PACINGS.keys() - {Cause.BLOCKED}))
def test_blocked_joins_are_paced_only_by_each_other(other_cause):
    schedule, (delay_s, interval_s, burst_count) = Schedule(), PACINGS[Cause.BLOCKED]
    now_s = 0.0
    for _ in range(100):
        schedule.add_cause(other_cause)
        now_s = max(now_s, schedule.get_deadline_s([]))
        assert try_epoch(schedule, now_s)
    times_s = now_s + 1.001 * delay_s * np.arange(1, burst_count + 1)
    assert count_epochs(schedule, Cause.BLOCKED, times_s) == burst_count
    assert count_epochs(schedule, Cause.BLOCKED, np.linspace(times_s[-1], times_s[0] + 10 * interval_s, 1000)) == 10


@pytest.mark.parametrize("cause", sorted(PACINGS.keys() - {Cause.RELEASE, Cause.DEMAND}))
def test_many_repairs_delay_the_next_awaited_epoch_by_at_most_150_ms(cause):
    schedule = Schedule()
    assert count_epochs(schedule, Cause.AVAILABILITY, np.linspace(5, 10, 100)) == 100
    schedule.add_cause(cause)
    assert schedule.get_deadline_s([]) <= 10.15


def test_many_repairs_do_not_delay_a_background_step():
    schedule = Schedule()
    count_epochs(schedule, Cause.AVAILABILITY, np.linspace(0, 10, 1001))
    schedule.start_job(iter([None]), Cause.INTERVAL)
    assert schedule.get_deadline_s([]) <= 10


@pytest.mark.parametrize("rate_request_probability", [0, 0.005, 0.015, 0.03, 1])
def test_steady_demand_saves_at_most_two_epochs_a_second_and_delays_no_join(rate_request_probability):
    schedule, rng, epoch_count = Schedule(), np.random.default_rng(1), 0
    for now_s in np.arange(0, 300, 0.01):
        causes = [Cause.RELEASE, Cause.DEMAND] + [Cause.RATE] * int(rng.random() < rate_request_probability)
        if not schedule.has_job and rng.random() < 0.005:
            schedule.start_job(iter([None]), Cause.HEADROOM)
        epoch_count += bool(try_epoch(schedule, now_s, *causes))
    assert 300 < epoch_count <= 2 * 300
    assert try_epoch(schedule, 300 + PACINGS[Cause.BLOCKED].delay_s, Cause.BLOCKED)


def test_steps_alternate_with_joins_and_yield_to_a_repair():
    schedule = Schedule()
    schedule.start_job(iter([None] * 2), Cause.INTERVAL)
    causes = [Cause.BLOCKED, Cause.BLOCKED, Cause.AVAILABILITY, Cause.BLOCKED, Cause.BLOCKED, Cause.DEMAND]
    assert [try_epoch(schedule, 0.2 * index, cause) for index, cause in enumerate(causes)] == [
        *(set(), {Cause.BLOCKED}, {Cause.AVAILABILITY}, set(), {Cause.BLOCKED}, {Cause.INTERVAL, Cause.DEMAND})
    ]


def test_step_waits_for_a_verdict_across_a_long_trunk():
    schedule = Schedule()
    schedule.set_verdict_likely(True, SCAN_INTERVAL_S)
    # One more round trip carries the probe from the leader to the prober, and its result back.
    probe_round_duration_s = DATA_PROBE_TIMEOUT_S + (DATA_PROBE_ROUND_TRIP_COUNT + 1) * 0.06
    assert not try_epoch(schedule, probe_round_duration_s, Cause.BLOCKED)
    schedule.set_verdict_likely(False, probe_round_duration_s)
    assert try_epoch(schedule, probe_round_duration_s)


def test_continuous_probe_rounds_do_not_stop_planning():
    schedule, results = Schedule(), []
    for time_s in (0, MAX_VERDICT_WAIT_S, MIN_VERDICT_WAIT_INTERVAL_S - 0.1, MIN_VERDICT_WAIT_INTERVAL_S):
        schedule.set_verdict_likely(True, time_s)
        results.append(bool(try_epoch(schedule, time_s, Cause.BLOCKED)))
    assert results == [False, True, True, False]


@pytest.mark.parametrize("purpose", list(Purpose))
def test_replay_for_a_viewer_or_a_repair_does_not_wait_behind_steady_rate_requests(purpose):
    driver = EngineDriver(create_topology([1, 1], [create_trunk(0, 1), create_trunk(0, 2)]), [(0, 1)])
    for step in range(100):
        driver.engine.set_rate_requests(ORIGIN, {1: (2000 + 10 * step, 0, 0)})
        driver.run_for(0.1)
    if purpose is Purpose.LIVE:
        driver.engine.set_lost(frozenset([2]), frozenset())
        driver.run_for(0)
    for rate_kbps in (3500, 4000, 4500):
        driver.engine.set_rate_requests(ORIGIN, {1: tuple(rate_kbps * (each is purpose) for each in Purpose)})
        assert driver.settle(0.05).links[ORIGIN, 1].limit_kbps == pytest.approx(rate_kbps, abs=1)
