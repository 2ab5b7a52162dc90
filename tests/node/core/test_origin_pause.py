"""The frames that waited in a publisher's socket for a paused origin."""

from functools import partial

import msgspec
import pytest

from relaytree.model.records import KEYFRAME_FLAG
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.core.wire import EXCESS_WATERMARK, FRAME_HEADER
from relaytree.node.interface import FrameSource
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay, compute_limit_kbps


def create_overlay() -> Overlay:
    overlay = Overlay(2, [DEFAULT_CHANNEL], max_delay_s=0.01)
    overlay.set_plan([{1: (0, 0)}], 10_000)
    return overlay


@pytest.mark.xfail(reason="K41", strict=True, raises=AssertionError)
def test_first_keyframe_of_real_video_conforms_before_it_is_measured() -> None:
    overlay, excess_counts = create_overlay(), []
    overlay.network.run_for(1.0)
    overlay.get_process(0).core.set_publisher_state(0, True)
    overlay.add_viewer(1)  # A channel without a subscription is not paced.
    for _ in range(2):
        overlay.network.run_for(2.0)
        core = overlay.get_process(0).core
        payload = bytes(round(0.8 * 125 * DEFAULT_CHANNEL.bitrate_kbps))
        time_us = int(overlay.get_process(0).get_wall_time_s() * 1e6)
        overlay.published[0][core.publish_frame(0, payload, KEYFRAME_FLAG, time_us)] = overlay.network.now_s, payload
        excess_counts.append(core.get_status().counters.excess_frame_count)
    assert excess_counts == [0, 1]


def test_frames_of_a_publisher_that_started_during_the_pause_are_backdated() -> None:
    overlay = create_overlay()
    overlay.network.run_for(1.0)
    overlay.network.pause_process(0, 1.0)
    overlay.network.run_for(1.01)
    core = overlay.get_process(0).core
    assert not core.state.channels
    core.set_publisher_state(0, True)
    sequence = core.publish_frame(0, b"", 0, 10_000_000)
    assert FRAME_HEADER.unpack_from(core.get_buffered_frames(0)[sequence])[-1] / 1e6 == pytest.approx(9.1, abs=0.1)


def test_frames_that_waited_for_a_short_pause_are_backdated_and_stay_live() -> None:
    overlay = create_overlay()
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    overlay.network.pause_process(0, 0.33)
    overlay.network.run_for(0.329)
    core = overlay.get_process(0).core
    sequence = core.publish_frame(0, b"", 0, 10_000_000)
    _, _, watermark, *_, origin_time_us = FRAME_HEADER.unpack_from(core.get_buffered_frames(0)[sequence])
    assert origin_time_us / 1e6 == pytest.approx(9.77, abs=0.06)
    assert watermark > EXCESS_WATERMARK


def test_frames_that_waited_longer_than_the_replay_buffer_lasts_are_expired() -> None:
    overlay, pause_duration_s = create_overlay(), REPLAY_DURATION_S + 2
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    overlay.network.pause_process(0, pause_duration_s)
    overlay.network.run_for(pause_duration_s - 0.001)
    core, fps = overlay.get_process(0).core, DEFAULT_CHANNEL.fps
    sequences = [core.publish_frame(0, b"", 0, 10_000_000) for _ in range(round(pause_duration_s * fps))]
    assert sequences == list(range(sequences[0], sequences[-1] + 1))
    buffered_sequences = [sequence for sequence in sequences if sequence in core.get_buffered_frames(0)]
    assert buffered_sequences == list(range(core.get_replay_limit(0), sequences[-1] + 1))
    assert REPLAY_DURATION_S <= len(buffered_sequences) / fps < REPLAY_DURATION_S + 0.2


def test_link_that_was_granted_before_the_stale_frames_asks_for_rate() -> None:
    overlay = Overlay(2, [DEFAULT_CHANNEL], max_delay_s=0.01)
    overlay.set_plan([{1: (0, 0)}], compute_limit_kbps(DEFAULT_CHANNEL))
    overlay.network.run_for(3.0)
    overlay.network.pause_process(0, 2.0)
    overlay.network.run_for(2.001)
    core = overlay.get_process(0).core
    core.publish_frame(0, b"", 0, 10_000_000)
    overlay.add_viewer(1, 0)
    overlay.network.run_for(0.1)
    assert not core.create_report(is_snapshot=True).rate_requests
    for _ in range(10):
        core.publish_frame(0, bytes(10_000), 0, 10_000_000)
    overlay.network.run_for(0.1)
    assert list(core.create_report(is_snapshot=True).rate_requests) == [1]


def test_isolation_right_after_a_short_pause_does_not_postpone_the_end() -> None:
    overlay = create_overlay()
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    sink = overlay.add_viewer(1, 0)
    overlay.network.run_for(1.0)
    overlay.network.pause_process(0, 0.3)
    overlay.size_factors[0] = 0.0  # The origin does not read its publisher before the isolation.
    overlay.network.run_for(0.33)
    overlay.network.cut_path(0, 1, 5.0)
    overlay.network.run_for(1.5)
    assert sink.refusal is not None


@pytest.mark.parametrize("after_sequence", [None, 1])
@pytest.mark.parametrize("start_delay_s", [0.1, 0.15, 0.2, 0.25])
def test_stream_does_not_start_on_a_stale_frame(start_delay_s: float, after_sequence: int | None) -> None:
    """The publisher starts `start_delay_s` into the pause, so the origin overestimates each wait by that much."""
    channel = msgspec.structs.replace(DEFAULT_CHANNEL, fps=60, keyframe_ratio=12)
    overlay = Overlay(2, [channel], max_delay_s=0.01)
    overlay.set_plan([{1: (0, 0)}], compute_limit_kbps(channel))
    network, process = overlay.network, overlay.get_process(0)
    network.run_for(1.0)
    network.pause_process(0, 2.0)
    for index in range(300):
        publish_frame = partial(overlay.send_frame, process, 0, index % channel.frames_per_keyframe == 0)
        network.schedule(network.now_s + start_delay_s + index / channel.fps, process, publish_frame)
    network.run_for(2.001)
    process.core.state.outgoing_links[1].shaper.charge_bytes(55_000)  # Low-priority frames must wait for tokens.
    sink = overlay.add_viewer(1, 0, after_sequence)
    network.run_for(2.5)
    assert sink.refusal is None
    assert [gap.first_sequence for gap in sink.gaps] == ([] if after_sequence is None else [after_sequence + 1])
    assert sink.frame_count > 2 * channel.fps
    assert sink.max_stall_s < 0.1
    assert sink.max_delay_s < channel.delay_bound_ms / 1000


def test_no_frame_is_stale_after_the_first_live_frame() -> None:
    overlay = create_overlay()
    overlay.network.run_for(1.0)
    overlay.network.pause_process(0, 1.0)
    overlay.network.run_for(1.001)
    core = overlay.get_process(0).core
    sequences = [core.publish_frame(0, b"", 0, 10_000_000) for _ in range(10)]
    overlay.network.run_for(0.22)
    sequences.append(core.publish_frame(0, b"", 0, 10_000_000))
    watermarks = [FRAME_HEADER.unpack_from(core.get_buffered_frames(0)[sequence])[2] for sequence in sequences]
    assert [watermark > EXCESS_WATERMARK for watermark in watermarks] == [False] * 9 + [True] * 2


def test_frames_are_not_backdated_beyond_the_connection_of_their_publisher() -> None:
    overlay = create_overlay()
    overlay.network.run_for(1.0)
    overlay.network.pause_process(0, 2.0)
    overlay.network.run_for(2.001)
    core, source = overlay.get_process(0).core, FrameSource(start_time_s=overlay.network.now_s - 0.5)
    sequences = [core.publish_frame(0, b"", 0, 10_000_000, source) for _ in range(6)]
    headers = [FRAME_HEADER.unpack_from(core.get_buffered_frames(0)[sequence]) for sequence in sequences]
    assert [header[-1] / 1e6 for header in headers] == pytest.approx([9.5, 9.6, 9.7, 9.8, 9.9, 10.0], abs=0.06)
    assert headers[-1][2] > EXCESS_WATERMARK
