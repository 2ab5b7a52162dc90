"""A frame-level check of delay: every frame of every channel crosses every subscribed link.

A link is a FIFO queue behind the token bucket of its rate, and a relay forwards a frame once it has all of it.
Frames are periodic, so the largest delay of a (channel, edge) pair recurs in every keyframe period. It is therefore
the 99th percentile of the pair's keyframes, and not below that of all its frames.
"""

import heapq
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import Plan, compute_table_keys
from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, FRAME_OVERHEAD_BYTES
from relaytree.model.topology import Channel
from relaytree.planning.jit.compilation import njit

# The first keyframe period fills the queues, the second is periodic, and the margin covers the path's delay.
_PERIOD_COUNT, _MARGIN_S, _MAX_DURATION_S = 2, 0.5, 30.0
_STREAM_DTYPE = np.dtype(
    [("phase_s", "f8"), ("interval_s", "f8"), ("period", "i8"), ("frame_bytes", "f8"), ("keyframe_bytes", "f8")]
)
_SHAPER_DTYPE = np.dtype([("seconds_per_byte", "f8"), ("burst_s", "f8"), ("fixed_s", "f8"), ("full_time_s", "f8")])


class DelayConditions(msgspec.Struct, frozen=True):
    seed: int | None  # Of the channels' keyframe phases; None aligns them all.
    node_delay_s: float = 0.0  # Added to the planned scheduling delay at every node, origin and edge included.


class DelaySummary(msgspec.Struct, frozen=True):
    """Statistics over (channel, edge) pairs of their 99th-percentile delay."""

    worst_ms: float
    p99_ms: float
    median_ms: float
    late_pair_count: int  # Above their channel's delay_bound_ms.


def compute_branch_delays_ms(
    plan: Plan, rates_kbps: NDArray[Any], branches: NDArray[np.int64], conditions: DelayConditions
) -> NDArray[np.float64]:
    """Return the largest delay from the origin to the child of each (channel, parent, child) row of `branches`.

    `rates_kbps` has the rate of each link of `plan`, which also adds its planned propagation and scheduling delay.
    """
    node_count, links = len(plan.topology.nodes), plan.links
    channels, parents, children = branches.T
    parent_keys = channels * node_count + parents
    order = np.argsort(parent_keys, kind="stable")
    parent_keys = parent_keys[order]
    origins = np.array([channel.origin for channel in plan.topology.channels], np.int64)
    # The senders are the origins of all channels, then the children of all branches.
    sender_keys = np.concatenate(
        [np.arange(len(origins)) * node_count + origins, parent_keys - parents[order] + children[order]]
    )
    branch_ranges = np.stack([np.searchsorted(parent_keys, sender_keys, side) for side in ("left", "right")], axis=1)
    link_keys = parents[order].astype(np.uint32) << 16 | children[order].astype(np.uint32)
    shapers = np.zeros(len(links), _SHAPER_DTYPE)
    shapers["seconds_per_byte"] = 1 / (125.0 * np.maximum(rates_kbps, 1))
    shapers["burst_s"] = BURST_DURATION_S + BURST_SIZE_BYTES * shapers["seconds_per_byte"]
    shapers["fixed_s"] = (links["hop_delay_ms"] - links["queue_delay_ms"]) / 1000 + conditions.node_delay_s
    streams = _create_streams(plan.topology.channels, conditions.seed)
    period_s = float((streams["interval_s"] * streams["period"]).max(initial=0))
    duration_s = min(_PERIOD_COUNT * period_s + _MARGIN_S, _MAX_DURATION_S)
    branch_links = np.searchsorted(compute_table_keys(links), link_keys)
    delays_ms = np.empty(len(order))
    delays_ms[order] = 1000 * _play_frames(streams, shapers, branch_ranges, branch_links, duration_s)
    delays_ms += 1000 * conditions.node_delay_s
    return delays_ms


def summarize_delays(delays_ms: NDArray[np.float64], bounds_ms: NDArray[np.float64]) -> DelaySummary:
    worst_ms, p99_ms, median_ms = np.percentile(delays_ms if len(delays_ms) else 0.0, (100, 99, 50)).round(2).tolist()
    return DelaySummary(worst_ms, p99_ms, median_ms, int((delays_ms > bounds_ms).sum()))


def _create_streams(channels: tuple[Channel, ...], seed: int | None) -> NDArray[Any]:
    rows = [(0.0, 1 / c.fps, c.frames_per_keyframe, c.frame_size_bytes, c.keyframe_size_bytes) for c in channels]
    streams = np.array(rows, _STREAM_DTYPE)
    streams["frame_bytes"] += FRAME_OVERHEAD_BYTES
    streams["keyframe_bytes"] += FRAME_OVERHEAD_BYTES
    if seed is not None:
        streams["phase_s"] = np.random.default_rng(seed).uniform(0, streams["interval_s"] * streams["period"])
    return streams


@njit(cache=True, nogil=True)
def _play_frames(
    streams: NDArray[Any],
    shapers: NDArray[Any],
    branch_ranges: NDArray[np.int64],
    branch_links: NDArray[np.int64],
    duration_s: float,
) -> NDArray[np.float64]:
    """Return each branch's largest delay in seconds. An event is (time, sender, channel, frame number)."""
    delays_s, events = np.zeros(len(branch_links)), [(0.0, 0, 0, 0)][:0]
    for channel, stream in enumerate(streams):
        frame = -int(stream.phase_s / stream.interval_s)
        heapq.heappush(events, (stream.phase_s + frame * stream.interval_s, channel, channel, frame))
    while len(events) > 0:
        time_s, sender, channel, frame = heapq.heappop(events)
        stream = streams[channel]
        if sender == channel and time_s < duration_s:
            heapq.heappush(events, (time_s + stream.interval_s, sender, channel, frame + 1))
        size_bytes = stream.keyframe_bytes if frame % stream.period == 0 else stream.frame_bytes
        origin_time_s = stream.phase_s + frame * stream.interval_s
        for branch in range(branch_ranges[sender, 0], branch_ranges[sender, 1]):
            shaper = shapers[branch_links[branch]]
            # `full_time_s` is the time at which the bucket would be full again.
            shaper.full_time_s = max(shaper.full_time_s, time_s) + size_bytes * shaper.seconds_per_byte
            arrival_s = max(time_s, shaper.full_time_s - shaper.burst_s) + shaper.fixed_s
            delays_s[branch] = max(delays_s[branch], arrival_s - origin_time_s)
            receiver = len(streams) + branch
            if branch_ranges[receiver, 0] < branch_ranges[receiver, 1]:
                heapq.heappush(events, (arrival_s, receiver, channel, frame))
    return delays_s
