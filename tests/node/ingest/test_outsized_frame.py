"""One outsized frame of a periodic stream does not change its descriptor."""

import pytest

from relaytree.model.sizing import compute_declared_descriptor
from relaytree.node.ingest.stream_meter import StreamMeter
from tests.support.forwarding.publishers import VIDEO, create_pictures


@pytest.mark.parametrize(
    "size_bytes", [600_000, pytest.param(150_000, marks=pytest.mark.xfail(reason="Q4", strict=True))]
)
def test_one_outsized_keyframe_keeps_the_declared_descriptor(size_bytes):
    declared, pictures = compute_declared_descriptor(VIDEO), create_pictures(VIDEO, 12)
    meter, pictures[180] = StreamMeter(VIDEO, declared), pictures[180]._replace(size_bytes=size_bytes)
    for picture in pictures:
        meter.record_frame(int(picture.size_bytes), picture.is_keyframe, True, picture.time_s)
    assert meter.descriptor == declared
