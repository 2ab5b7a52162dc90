"""Runs every check on one history."""

from collections.abc import Callable, Iterator

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises import (
    answers,
    byte_limits,
    capacity,
    delay,
    epochs,
    evidence,
    gaps,
    hls,
    lateness,
    loops,
    order,
    overload,
    publishers,
    refusals,
    stalls,
    steering,
)
from relaytree.testbed.checker.streams import Pair, read_pairs
from relaytree.testbed.checker.violations import Violation

_STREAM_CHECKS = (
    order.check_order,
    order.check_payloads,
    gaps.check_gaps,
    stalls.check_stalls,
    stalls.check_interruption,
    stalls.check_resumption,
    lateness.check_announcement,
    lateness.check_reported_delays,
    lateness.check_duration,
    answers.check_answer_time,
    answers.check_answer_content,
    answers.check_heal,
    steering.check_redirect,
    steering.check_failovers,
)
_RUN_CHECKS = (
    overload.check_cpu_wait,
    epochs.check_saved_epochs,
    epochs.check_adoptions,
    capacity.check_capacities,
    capacity.check_bills,
    loops.check_loops,
    publishers.check_connections,
    evidence.check_logs,
    evidence.check_publishers,
    evidence.check_demand,
    hls.check_hls_viewers,
)


def check_run(
    observations: Observations, measure_pair: Callable[[Pair, delay.DelaySamples], None]
) -> Iterator[Violation]:
    """Yield all violations. `measure_pair` sees each pair, so that a report needs no second pass over the frames."""
    lag_samples = overload.read_lag_samples(observations)
    yield from overload.check_overload(lag_samples)
    yield from evidence.check_observers(observations, lag_samples)
    for run_check in _RUN_CHECKS:
        yield from run_check(observations)

    numbering, delivery = order.NumberingCheck(observations), evidence.DeliveryCheck(observations)
    for pair in read_pairs(observations):
        for stream in pair.streams:
            numbering.add_stream(stream)
            for stream_check in _STREAM_CHECKS:
                yield from stream_check(stream)
        samples = delay.select_delay_samples(pair)
        yield from delay.check_delay(pair, samples)
        yield from lateness.check_admissions(pair)
        yield from refusals.check_refusals(pair)
        yield from delivery.check_pair(pair)
        measure_pair(pair, samples)
    yield from numbering.check_channels()

    for link, records in byte_limits.read_link_records(observations):
        yield from byte_limits.check_byte_limit(observations, link, records)
        delivery.add_link(link, records)
    yield from delivery.check_totals()
