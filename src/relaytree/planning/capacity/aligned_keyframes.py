"""Raises the rate of the links that would make an edge late if every channel sent a keyframe at the same time.

A link's requirement assumes independent keyframe phases. Aligned keyframes queue on every hop, by an amount that
depends on the neighbouring links, so this module plays the frames around one common keyframe through all trees.
A plan that is too large for that is sized by a formula instead, and only while its origins report such keyframes.
See journal/aligned-keyframes.md.
"""

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_INDEX, Indexes, Records, entry_kernel, kernel, to_int

# To allow for a busy machine, an edge should be earlier than its bound by a fixed time plus a time for each hop, but
# by at most this share of its slack.
_MARGIN_MS, _HOP_MARGIN_MS, _MARGIN_FRACTION = 60.0, 38.0, 0.85
# An edge may use this share of its margin. Corrections aim at the whole margin, so that few rounds are required.
_TOLERATED_FRACTION = 0.1
# Frames are played from this long before the keyframe to this long after it. A token bucket refills so slowly that
# the previous keyframe matters too.
_LEAD_TIME_S, _TRAIL_TIME_S = 2.05, 0.35
_MAX_FPS = 60.0
# The event queue has one list per tick. Every hop takes longer than a tick.
_TICK_S, _TICK_COUNT = 0.002, 2000
_MAX_ROUND_COUNT = 6
_MAX_CORRECTION = 0.8
_MAX_RATE_FACTOR = 6.0

# The formula: the standard deviations of the backlog on links between edges, and the longest queue on any link.
_ALIGNED_DEVIATION_COUNT, _ALIGNED_QUEUE_S = 1.3, 0.16
_BURST_SIZE_KBIT = BURST_SIZE_BYTES * 0.008

_STREAM_DTYPE = np.dtype(
    [
        ("interval_s", "f8"),
        ("frame_kbit", "f8"),
        ("keyframe_kbit", "f8"),
        ("bound_s", "f8"),
        ("first_branch", "i8"),
        ("end_branch", "i8"),
        ("frames_per_keyframe", "i8"),
        ("lead_count", "i8"),
        ("frame_count", "i8"),
    ]
)
_SHAPER_DTYPE = np.dtype([("rate_kbps", "f4"), ("burst_s", "f4"), ("fixed_s", "f4"), ("full_time_s", "f4")])
# One frame at the sender of the branches from `first_branch` to `end_branch`.
_EVENT_DTYPE = np.dtype(
    [
        ("time_s", "f4"),
        ("origin_time_s", "f4"),
        ("size_kbit", "f4"),
        ("first_branch", "i4"),
        ("end_branch", "i4"),
        ("next_event", "i4"),
    ]
)
_RESULT_DTYPE = np.dtype(
    [
        ("delay_s", "f4"),
        ("queue_s", "f4"),
        ("fixed_s", "f4"),
        ("later_queue_s", "f4"),
        ("depth", "i4"),
        ("correction", "f4"),
    ]
)


def compute_aligned_rates_kbps(network: Network) -> NDArray[np.float64]:
    """Return the rate that aligned keyframes require on each link, which may be below its `required_kbps`."""
    links = network.links
    rates_kbps: NDArray[np.float64] = links["aligned_factor"] * links["rate_kbps"]
    if network.has_aligned_keyframes:
        backlogs_kbit = _ALIGNED_DEVIATION_COUNT * np.sqrt(links["squared_burst"].clip(0)) - _BURST_SIZE_KBIT
        backlogs_kbit *= network.state.nodes["is_edge"][links["source"]]
        rates_kbps = np.maximum(
            backlogs_kbit / (BURST_DURATION_S + links["queue_delay_ms"] / 1000),
            (links["burst_kbit"] - _BURST_SIZE_KBIT) / (BURST_DURATION_S + _ALIGNED_QUEUE_S),
        )
    return np.ceil(rates_kbps)


def correct_aligned_delays(network: Network, branches: Records) -> None:
    """Raise the links' `aligned_factor` until no edge is late."""
    links, was_on_time = network.links, False
    streams, shapers = _create_streams(network), np.zeros(len(links), _SHAPER_DTYPE)
    shapers["fixed_s"] = (network.compute_hop_delays_ms(links) - links["queue_delay_ms"]) / 1000
    events = np.empty(int(streams["frame_count"] @ (streams["end_branch"] - streams["first_branch"] + 1)), _EVENT_DTYPE)
    for round_index in range(_MAX_ROUND_COUNT):
        rates_kbps = np.maximum(links["required_kbps"], links["aligned_factor"] * links["rate_kbps"]).clip(1)
        shapers["rate_kbps"], shapers["full_time_s"] = rates_kbps, -np.inf
        shapers["burst_s"] = BURST_DURATION_S + _BURST_SIZE_KBIT / rates_kbps
        results, factors = np.zeros(len(branches), _RESULT_DTYPE), np.ones(len(links), np.float32)
        # The keyframe that leaves an origin last is the latest, so the rounds alternate between two orders.
        ordered_streams = streams if round_index % 2 else streams[::-1].copy()
        _play_frames(ordered_streams, branches, shapers, events, np.full(_TICK_COUNT, NO_INDEX, np.int32), results)
        _compute_rate_factors(streams, branches, shapers, results, factors)
        rows = np.flatnonzero(factors > 1)
        if len(rows) == 0 and was_on_time:
            return
        was_on_time = len(rows) == 0
        new_factors = factors[rows] * rates_kbps[rows] / links["rate_kbps"][rows]
        links["aligned_factor"][rows] = new_factors.clip(max=_MAX_RATE_FACTOR)


def _create_streams(network: Network) -> Records:
    channels, streams = network.state.channels, np.zeros(len(network.state.channels), _STREAM_DTYPE)
    fps, period_s = channels["fps"].clip(max=_MAX_FPS), channels["keyframe_interval_s"]
    # A measured envelope's burst can be more than one period of the stream.
    streams["interval_s"] = 1 / fps
    streams["keyframe_kbit"] = np.minimum(channels["burst_kbit"], channels["rate_kbps"] * period_s)
    other_kbit = (channels["rate_kbps"] * period_s - channels["burst_kbit"]).clip(0)
    streams["frame_kbit"] = np.minimum(other_kbit / (fps * period_s - 1).clip(1), channels["rate_kbps"] / fps)
    streams["bound_s"], streams["lead_count"] = channels["delay_bound_ms"] / 1000, _LEAD_TIME_S * fps
    streams["frame_count"] = streams["lead_count"] + 1 + _TRAIL_TIME_S * fps
    streams["frames_per_keyframe"] = np.round(fps * period_s).clip(1)
    streams["end_branch"] = np.cumsum(channels["branch_count"])
    streams["first_branch"] = streams["end_branch"] - channels["branch_count"]
    return streams


@kernel
def _get_tick(time_s: float) -> int:
    return min(max(to_int((time_s + _LEAD_TIME_S) / _TICK_S), 0), _TICK_COUNT - 1)


@entry_kernel
def _play_frames(
    streams: Records, branches: Records, shapers: Records, events: Records, first_events: Indexes, results: Records
) -> None:
    """Write each branch's largest delay from the origin, and its longest wait for its own link's token bucket."""
    event_count = 0
    for stream in streams:
        for frame in range(stream.frame_count):
            event, time_s = events[event_count], (frame - stream.lead_count) * stream.interval_s
            event.time_s = event.origin_time_s = time_s
            is_keyframe = (frame - stream.lead_count) % stream.frames_per_keyframe == 0
            event.size_kbit = stream.keyframe_kbit if is_keyframe else stream.frame_kbit
            event.first_branch, event.end_branch = stream.first_branch, stream.end_branch
            event.next_event, first_events[_get_tick(time_s)] = first_events[_get_tick(time_s)], event_count
            event_count += 1
    free_event = NO_INDEX
    for tick in range(_TICK_COUNT):
        while first_events[tick] != NO_INDEX:
            index = first_events[tick]
            event = events[index]
            first_events[tick], position = event.next_event, to_int(event.first_branch)
            while position < event.end_branch:
                branch, result = branches[position], results[position]
                shaper = shapers[branch.link]
                # `full_time_s` is the time at which the bucket would be full again.
                shaper.full_time_s = max(shaper.full_time_s, event.time_s) + event.size_kbit / shaper.rate_kbps
                send_time_s = max(event.time_s, shaper.full_time_s - shaper.burst_s)
                arrival_s = send_time_s + shaper.fixed_s
                result.delay_s = max(result.delay_s, arrival_s - event.origin_time_s)
                result.queue_s = max(result.queue_s, send_time_s - event.time_s)
                if branch.size > 1:
                    if free_event == NO_INDEX:
                        new_index, event_count = event_count, event_count + 1
                    else:
                        new_index, free_event = free_event, to_int(events[free_event].next_event)
                    new_event, new_tick = events[new_index], _get_tick(arrival_s)
                    new_event.time_s, new_event.origin_time_s = arrival_s, event.origin_time_s
                    new_event.size_kbit = event.size_kbit
                    new_event.first_branch, new_event.end_branch = position + 1, position + branch.size
                    new_event.next_event, first_events[new_tick] = first_events[new_tick], new_index
                position += branch.size
            event.next_event, free_event = free_event, to_int(index)


@entry_kernel
def _compute_rate_factors(
    streams: Records, branches: Records, shapers: Records, results: Records, factors: NDArray[np.float32]
) -> None:
    """Write the factor by which each link's rate must rise to remove its share of the late edges' queueing."""
    for position in range(len(branches)):
        results[position].fixed_s += shapers[branches[position].link].fixed_s
        child = position + 1
        while child < position + branches[position].size:
            results[child].fixed_s, results[child].depth = results[position].fixed_s, results[position].depth + 1
            results[child].later_queue_s = results[position].later_queue_s + results[child].queue_s + 1e-6
            child += branches[child].size
    for position in range(len(branches) - 1, -1, -1):
        branch, result = branches[position], results[position]
        bound_s = streams[branch.channel].bound_s
        margin_s = (_MARGIN_MS + _HOP_MARGIN_MS * (result.depth + 1)) / 1000
        margin_s = min(margin_s, _MARGIN_FRACTION * (bound_s - result.fixed_s))
        excess_s = result.delay_s - (bound_s - margin_s)
        if branch.is_requested and excess_s > max(_TOLERATED_FRACTION * margin_s, _TICK_S):
            result.correction = min(excess_s / result.later_queue_s, 1.0)
        child = position + 1
        while child < position + branch.size:
            result.correction = max(result.correction, results[child].correction)
            child += branches[child].size
        # The backlog drains in BURST_DURATION_S + queue_s, which is inversely proportional to the rate.
        share = (
            min(result.correction, _MAX_CORRECTION) if result.later_queue_s > 0 else result.correction - _MAX_CORRECTION
        )
        factor = (BURST_DURATION_S + result.queue_s) / (BURST_DURATION_S + result.queue_s * (1 - share))
        factors[branch.link] = max(factors[branch.link], factor)
