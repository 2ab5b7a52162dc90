"""Irregular publishers on a chain of relays, without any fault."""

import math
import random
from functools import partial
from types import SimpleNamespace
from typing import NamedTuple

import msgspec

from relaytree.model.node_plan import NO_NODE
from relaytree.model.topology import Channel
from relaytree.node.ingest.channel_input import ChannelInput, Publisher, Role
from relaytree.node.ingest.stream_meter import StreamMeter
from relaytree.node.interface import FrameSource
from tests.support.forwarding.overlay import Overlay, compute_limit_kbps

VIDEO = Channel("video", 0, bitrate_kbps=2000, fps=30, keyframe_interval_s=2, keyframe_ratio=5)
PLANNING_INTERVAL_S = 0.1


class Picture(NamedTuple):
    time_s: float
    size_bytes: float
    is_keyframe: bool


def create_pictures(channel: Channel, end_s: float, start_s: float = 0.0, phase: int = 0) -> list[Picture]:
    indexes = range(round((end_s - start_s) * channel.fps))
    keyframes = [(index + phase) % channel.frames_per_keyframe == 0 for index in indexes]
    sizes_bytes = [channel.keyframe_size_bytes if each else channel.frame_size_bytes for each in keyframes]
    return [Picture(start_s + index / channel.fps, sizes_bytes[index], keyframes[index]) for index in indexes]


def add_stall(pictures: list[Picture], start_s: float, duration_s: float) -> list[Picture]:
    end_s = start_s + duration_s
    return [each._replace(time_s=end_s) if start_s < each.time_s < end_s else each for each in pictures]


def vary_sizes(pictures: list[Picture], deviation: float, generator: random.Random) -> list[Picture]:
    draw_factor = partial(generator.lognormvariate, -(deviation**2) / 2, deviation)
    return [each._replace(size_bytes=each.size_bytes * draw_factor()) for each in pictures]


class RelayChain:
    """Each channel has a viewer at the last node. A planner grants up to `capacity_factors` times the limits."""

    def __init__(
        self, channel_count: int, capacity_factors: list[float], channel: Channel = VIDEO, deviation: float = 0.0
    ) -> None:
        channels = [msgspec.structs.replace(channel, name=f"video-{index}") for index in range(channel_count)]
        nodes = range(1, len(capacity_factors) + 1)
        self.overlay = overlay = Overlay(len(nodes) + 1, channels, max_delay_s=0.01, size_deviation=deviation)
        self.network = overlay.network
        limit_kbps = compute_limit_kbps(channel, channel_count, deviation)
        self._limits_kbps = self._standing_kbps = {(node - 1, node): limit_kbps for node in nodes}
        self._capacities_kbps = [factor * limit_kbps for factor in capacity_factors]
        overlay.set_plan([{node: (node - 1, NO_NODE) for node in nodes}] * channel_count, self._standing_kbps)
        self.network.run_for(3.0)
        self.origin = overlay.get_process(0)
        for index in range(channel_count):
            self.origin.core.set_publisher_state(index, True)
        self.sinks = [overlay.add_viewer(nodes[-1], index) for index in range(channel_count)]
        self.network.run_for(1.0)
        self._start_time_s = self.network.now_s
        self._grant_rates()

    def schedule_pictures(self, channel: int, pictures: list[Picture]) -> None:
        for picture in pictures:
            publish_picture = partial(self._publish_picture, channel, picture)
            self.network.schedule(self._start_time_s + picture.time_s, self.origin, publish_picture)

    def schedule_input(
        self, channel: int, pictures_by_role: dict[Role, list[Picture]], main_close_time_s: float | None = None
    ) -> None:
        """Publish through a `ChannelInput`, which selects the publisher. Only the main publisher can disconnect."""
        core, generator = self.origin.core, self.network.generator
        data_plane = SimpleNamespace(
            plan=core.plan,
            publish_frame=self._publish_frame,
            can_drain_backlog=core.can_drain_backlog,
            report_input=core.report_input,
            set_publisher_state=core.set_publisher_state,
        )
        channel_input = ChannelInput(data_plane, channel)

        def send_picture(publisher: Publisher, picture: Picture) -> None:
            payload, time_us = generator.randbytes(int(picture.size_bytes)), int(self.origin.get_wall_time_s() * 1e6)
            channel_input.receive_frame(publisher, payload, picture.is_keyframe, True, core.state.clock(), time_us)

        for role, pictures in pictures_by_role.items():
            meter = StreamMeter(self.overlay.channels[channel], core.plan.get_descriptor(channel))
            publisher = channel_input.publishers[role] = Publisher(role, meter, False, core.state.clock())
            for picture in pictures:
                time_s = self._start_time_s + picture.time_s
                self.network.schedule(time_s, self.origin, partial(send_picture, publisher, picture))
        if main_close_time_s is not None:
            close_main = partial(channel_input.publishers.pop, "main")
            self.network.schedule(self._start_time_s + main_close_time_s, self.origin, close_main)

    def set_parent(self, node: int, parent: int) -> None:
        self._standing_kbps = self._standing_kbps | {(parent, node): self._standing_kbps[0, 1]}
        self._limits_kbps = self._standing_kbps | self._limits_kbps
        self.overlay.set_plan([each | {node: (parent, NO_NODE)} for each in self.overlay.routes], self._limits_kbps)

    def assert_complete_delivery(self) -> None:
        actual = [(sink.gaps, sink.refusal, sink.frame_count) for sink in self.sinks]
        assert actual == [([], None, len(each)) for each in self.overlay.published], actual

    def get_max_delay_s(self, channel: int, start_s: float = -math.inf) -> float:
        """Return the longest delay, from the publisher, of the frames that it sent after `start_s`."""
        times_s = self.sinks[channel].frame_times_s
        return max(time_s - send_s for time_s, send_s in times_s if send_s > self._start_time_s + start_s)

    def has_temporary_rate(self) -> bool:
        return self._limits_kbps != self._standing_kbps

    def _publish_picture(self, channel: int, picture: Picture) -> None:
        payload, time_us = (
            self.network.generator.randbytes(int(picture.size_bytes)),
            self.origin.get_wall_time_s() * 1e6,
        )
        self._publish_frame(channel, payload, picture.is_keyframe, int(time_us))

    def _publish_frame(
        self, channel: int, payload: bytes, flags: int, time_us: int, source: FrameSource | None = None
    ) -> int:
        sequence = self.origin.core.publish_frame(channel, payload, flags, time_us, source)
        assert isinstance(sequence, int), sequence
        self.overlay.published[channel][sequence] = self.network.now_s, payload
        return sequence

    def _grant_rates(self) -> None:
        requested_kbps = self.overlay.add_requested_rates(dict(self._standing_kbps))
        limits_kbps = {key: int(min(rate, self._capacities_kbps[key[0]])) for key, rate in requested_kbps.items()}
        if limits_kbps != self._limits_kbps:
            self._limits_kbps = limits_kbps
            self.overlay.set_plan(self.overlay.routes, limits_kbps)
        self.network.call_later(PLANNING_INTERVAL_S, self._grant_rates)
