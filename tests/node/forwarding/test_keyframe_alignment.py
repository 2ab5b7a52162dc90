"""What an origin reports about the phases of its channels' keyframes."""

import msgspec
import pytest

from relaytree.model.records import KEYFRAME_FLAG
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay

CHANNEL_COUNT = 24


@pytest.mark.parametrize(
    ("offset_s", "keyframe_ratio", "is_aligned"), [(0.002, 4, True), (0.04, 4, False), (0.002, 1, False)]
)
def test_origin_reports_large_keyframes_that_coincide(offset_s: float, keyframe_ratio: float, is_aligned: bool) -> None:
    channel = msgspec.structs.replace(DEFAULT_CHANNEL, keyframe_ratio=keyframe_ratio)
    overlay = Overlay(2, [msgspec.structs.replace(channel, name=f"channel-{index}") for index in range(CHANNEL_COUNT)])
    overlay.save_epoch()
    overlay.network.run_for(1.0)
    core = overlay.get_process(0).core
    for index in range(CHANNEL_COUNT):
        core.publish_frame(index, bytes(int(channel.keyframe_size_bytes)), KEYFRAME_FLAG, 0)
        overlay.network.run_for(offset_s)
    assert core.create_report(is_snapshot=True).has_aligned_keyframes == is_aligned
    overlay.network.run_for(31.0)
    assert not core.create_report(is_snapshot=True).has_aligned_keyframes
