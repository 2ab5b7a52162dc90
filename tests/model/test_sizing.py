from functools import partial, reduce

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.admission import add_load
from relaytree.model.sizing import (
    BURST_DURATION_S,
    BURST_SIZE_BYTES,
    Descriptor,
    compute_channel_load,
    compute_required_kbps,
)

descriptors = st.builds(Descriptor, st.floats(10, 50_000), st.floats(1, 16_000), st.floats(0, 10_000))
queue_delays_ms = st.floats(0, 150)


def size_link(link_descriptors: list[Descriptor], queue_delay_ms: float) -> float:
    return compute_required_kbps(*np.sum([compute_channel_load(e) for e in link_descriptors], axis=0), queue_delay_ms)


def compute_drain_time_ms(size_bytes: float, rate_kbps: float) -> float:
    return 1000 * ((size_bytes - BURST_SIZE_BYTES) / (125 * rate_kbps) - BURST_DURATION_S)


@given(st.lists(descriptors, min_size=2, max_size=30), queue_delays_ms)
def test_removing_a_channel_lowers_the_requirement_or_keeps_it(
    link_descriptors: list[Descriptor], delay_ms: float
) -> None:
    assert size_link(link_descriptors[1:], delay_ms) <= size_link(link_descriptors, delay_ms)


@given(st.lists(descriptors, min_size=1, max_size=30), queue_delays_ms, queue_delays_ms)
def test_longer_queue_never_requires_more(link_descriptors: list[Descriptor], delay_ms: float, extra_ms: float) -> None:
    assert size_link(link_descriptors, delay_ms + extra_ms) <= size_link(link_descriptors, delay_ms) + 1e-6


@given(st.lists(descriptors, min_size=1, max_size=30), queue_delays_ms)
def test_each_keyframe_drains_in_time(link_descriptors: list[Descriptor], delay_ms: float) -> None:
    rate_kbps, sizes_bytes = size_link(link_descriptors, delay_ms), [125 * e.burst_kbit for e in link_descriptors]
    assert rate_kbps > sum(descriptor.mean_kbps for descriptor in link_descriptors)
    assert compute_drain_time_ms(max(sizes_bytes), rate_kbps) <= delay_ms + 1e-6


def test_full_link_requires_little_more_than_its_mean_rate() -> None:
    assert size_link([Descriptor(4000, 800, 0)] * 100, 10) == pytest.approx(400_000, rel=0.005)


@given(st.lists(descriptors, min_size=2, max_size=30))
def test_subtracting_channels_leaves_no_rounding_error(link_descriptors: list[Descriptor]) -> None:
    loads = [compute_channel_load(descriptor) for descriptor in link_descriptors]
    total = reduce(partial(add_load, factor=-1), loads[1:], reduce(add_load, loads))
    assert total[1:] == loads[0][1:]
