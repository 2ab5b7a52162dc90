"""One outsized frame of a periodic stream does not change its descriptor."""

import pytest

from relaytree.model.sizing import compute_declared_descriptor
from relaytree.node.ingest.stream_meter import StreamMeter
from tests.support.forwarding.publishers import VIDEO, create_pictures

DECLARED = compute_declared_descriptor(VIDEO)


def measure_descriptor(sizes_bytes, duration_s=12):
    meter = StreamMeter(VIDEO, DECLARED)
    for index, picture in enumerate(create_pictures(VIDEO, duration_s)):
        meter.record_frame(int(sizes_bytes.get(index, picture.size_bytes)), picture.is_keyframe, True, picture.time_s)
    return meter.descriptor


@pytest.mark.parametrize("index", [0, 10, 180, 235])
@pytest.mark.parametrize("size_bytes", [45_000, 60_000, 150_000, 600_000])
def test_one_outsized_keyframe_keeps_the_declared_descriptor(size_bytes, index):
    assert measure_descriptor({index: size_bytes}) == DECLARED


def test_second_outsized_keyframe_raises_the_descriptor_at_once():
    assert measure_descriptor({180: 150_000, 240: 150_000}, 8.1).burst_kbit >= 1200


def test_stream_that_triples_gets_a_new_descriptor_within_five_pictures():
    sizes_bytes = {index: 3 * each.size_bytes for index, each in enumerate(create_pictures(VIDEO, 7)) if index >= 180}
    assert measure_descriptor(sizes_bytes, 6.17).deviation_kbps > 0
