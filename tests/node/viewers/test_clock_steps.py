"""Whether the first frame after an outage is late, if the frames in between are lost."""

import pytest

from relaytree.node.viewers.liveness import LivenessEstimator

FRAME_INTERVAL_S, PATH_DELAY_S, OUTAGE_DURATION_S = 0.04, 0.02, 1.0


def is_late_after_outage(lost_count: int, step_s: float, queue_delay_s: float) -> bool:
    estimator = LivenessEstimator()
    estimator.start_subscription(0.4, FRAME_INTERVAL_S)
    estimator.planned_delay_s = PATH_DELAY_S
    for index in range(200):
        time_s = 100 + index * FRAME_INTERVAL_S
        estimator.record_frame(round(time_s * 1e6), PATH_DELAY_S, time_s + PATH_DELAY_S, 1)
    time_s += OUTAGE_DURATION_S
    delay_s = PATH_DELAY_S + queue_delay_s
    estimator.record_frame(round((time_s + step_s) * 1e6), delay_s - step_s, time_s + delay_s, lost_count + 1)
    return estimator.is_late


@pytest.mark.parametrize("step_s", [0, -0.5, -0.99, -1.01])
@pytest.mark.parametrize("queue_delay_s", [0, 0.5])
def test_step_of_the_origins_clock_does_not_change_which_frames_are_late(step_s, queue_delay_s):
    assert is_late_after_outage(24, step_s, queue_delay_s) == (queue_delay_s > 0)


@pytest.mark.parametrize("lost_count", [10, 49])
def test_change_of_the_frame_rate_in_an_outage_hides_no_queue(lost_count):
    assert is_late_after_outage(lost_count, 0, 0.5)
