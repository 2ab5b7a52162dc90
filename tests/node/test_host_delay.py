"""The delay that a node attributes to the other processes of its host."""

import pytest

from relaytree.node.io.host_delay import HostDelayMeter
from relaytree.node.timing import CHECK_INTERVAL_S, SUSPICION_TIMEOUT_S


def record_load(meter, totals_ns, run_share, wait_share, duration_s):
    for _ in range(round(duration_s / 0.5)):
        totals_ns[0] += int(0.5e9 * run_share)
        totals_ns[1] += int(0.5e9 * wait_share)
        meter.record_times(max(meter.sample_time_s, 0.0) + 0.5, *totals_ns)


@pytest.mark.parametrize(("run_share", "wait_share"), [(0.01, 0.005), (0.5, 0.5), (1.0, 0.0)])
def test_process_with_few_competitors_has_no_delay(run_share, wait_share):
    meter = HostDelayMeter()
    record_load(meter, [1, 0], run_share, wait_share, 10)
    assert meter.delay_s == 0


def test_delay_follows_a_saturation_and_its_end():
    meter, totals_ns = HostDelayMeter(), [1, 0]
    record_load(meter, totals_ns, 0.015, 0.0, 5)
    record_load(meter, totals_ns, 0.015, 0.3, 2)
    assert meter.delay_s > SUSPICION_TIMEOUT_S
    record_load(meter, totals_ns, 0.015, 0.0, 5)
    assert meter.delay_s < CHECK_INTERVAL_S


def test_one_wait_of_an_idle_process_causes_little_delay():
    meter, totals_ns = HostDelayMeter(), [1, 0]
    record_load(meter, totals_ns, 0.0002, 0.0, 5)
    record_load(meter, totals_ns, 0.0002, 0.01, 0.5)
    assert meter.delay_s < CHECK_INTERVAL_S
