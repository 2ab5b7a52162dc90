"""The senders' link floors and requests for temporary rate, with the nodes' functions and timing."""

import math
from typing import Any, NamedTuple

import numpy as np
from numba.extending import register_jitable
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model import link_floor
from relaytree.model.link_floor import BIN_COUNT, BIN_DURATION_S, FLOOR_STATE_SIZE, WINDOW_S
from relaytree.model.rate_requests import BACKLOG_STATE_SIZE, update_backlog_rate_kbps
from relaytree.model.sizing import compute_required_kbps
from relaytree.node.core.shortage.floors import MEASUREMENT_DELAY_S, MIN_INTERVAL_PER_CHANNEL_S
from relaytree.planning.lanes.assignment import index_programs
from relaytree.planning.tables.state import size_link
from relaytree.testbed.bill_model.frame_kernels import HEADER_SIZE, RELAY_SIZE, Playback
from relaytree.testbed.bill_model.frames import FramePlayer
from relaytree.testbed.bill_model.network import Indexes, Network
from relaytree.testbed.bill_model.subscriptions import Overlay

for _function in (
    update_backlog_rate_kbps,
    compute_required_kbps,
    link_floor.is_measurement_due,
    link_floor.compute_aggregate_kbps,
    link_floor.compute_bin_variance,
    link_floor.compute_max_bin_kbit,
    link_floor.estimate_copy_count,
    link_floor.scale_copy_count,
    link_floor.estimate_aggregate_kbps,
    link_floor.update_floor_kbps,
):
    register_jitable(_function)

RatesBySource = dict[int, dict[int, int]]  # Then by target.
_RING_SIZE = 2 * BIN_COUNT
_FLOOR, _REQUEST = range(2)
_NODE_DTYPE = np.dtype([("measurement_s", "f8"), ("min_measurement_s", "f8"), ("channel_count", "i8")])
_RENDITIONS_DTYPE = np.dtype([("next_program", "i8"), ("sibling_count", "i8"), ("pair_count", "i8")])


class _State(NamedTuple):
    bins_kbit: NDArray[np.float32]  # By [channel, bin of origin time modulo _RING_SIZE].
    programs: Indexes  # By channel.
    nodes: NDArray[Any]  # _NODE_DTYPE
    is_changed: NDArray[np.bool_]  # By [node, _FLOOR or _REQUEST].
    rates_kbps: Indexes  # By [queue, _FLOOR or _REQUEST].
    floor_states: NDArray[np.float64]  # By queue, as is the next.
    backlog_states: NDArray[np.float64]


class LinkMonitors:
    def __init__(
        self, network: Network, player: FramePlayer, start_time_s: float, earlier_frames: NDArray[Any]
    ) -> None:
        """Without the `earlier_frames` of the last `WINDOW_S`, all streams would seem to start at the same time."""
        topology, self._network, self._player = network.plan.topology, network, player
        self._state = _State(
            bins_kbit=np.zeros((len(topology.channels), _RING_SIZE), np.float32),
            programs=index_programs(topology),
            nodes=np.array([(np.inf, 0, 0)] * len(topology.nodes), _NODE_DTYPE),
            is_changed=np.zeros((len(topology.nodes), 2), np.bool_),
            rates_kbps=np.zeros((0, 2), np.int64),
            floor_states=np.zeros((0, FLOOR_STATE_SIZE)),
            backlog_states=np.zeros((0, BACKLOG_STATE_SIZE)),
        )
        self._time_s = self._start_time_s = start_time_s
        end_bin = round(start_time_s / BIN_DURATION_S)
        _record_frames(self._state.bins_kbit, earlier_frames, end_bin - BIN_COUNT, end_bin)
        self.floor_raise_count = self.rate_request_count = 0

    def check_links(self, frames: NDArray[Any], now_s: float) -> tuple[RatesBySource, RatesBySource]:
        """Follow the player's step with `frames`. Return the floors and the requests of the nodes that changed them."""
        state, overlay, playback = self._state, self._network.overlay, self._player.playback
        if new_count := len(playback.queues) - len(state.rates_kbps):
            fields = "rates_kbps", "floor_states", "backlog_states"
            tables = {field: np.pad(getattr(state, field), ((0, new_count), (0, 0))) for field in fields}
            state = self._state = state._replace(**tables)
        start_bin, end_bin = (round(time_s / BIN_DURATION_S) for time_s in (self._time_s, now_s))
        _record_frames(state.bins_kbit, frames, start_bin, end_bin)
        uptime_s = now_s - self._start_time_s
        arguments = state, overlay, playback, self._player.link_queues, uptime_s
        self.rate_request_count += _check_backlogs(*arguments, now_s - self._time_s)
        if (state.nodes["measurement_s"] <= uptime_s).any():
            window_kbit = state.bins_kbit.take(np.arange(end_bin - BIN_COUNT, end_bin), axis=1, mode="wrap")
            self.floor_raise_count += _measure_links(*arguments, window_kbit)
        self._time_s = now_s
        return self._pop_changes(_FLOOR), self._pop_changes(_REQUEST)

    def _pop_changes(self, column: int) -> RatesBySource:
        is_changed, rates_kbps = self._state.is_changed[:, column], self._state.rates_kbps[:, column]
        changes: RatesBySource = {source: {} for source in np.flatnonzero(is_changed).tolist()}
        if changes:
            rows, queues = np.flatnonzero(rates_kbps), self._player.playback.queues
            rows = rows[is_changed[queues["source"][rows]]]
            links = queues[["source", "target"]][rows].tolist()
            for (source, target), rate_kbps in zip(links, rates_kbps[rows].tolist(), strict=True):
                changes[source][target] = rate_kbps
            is_changed[:] = False
        return changes


@njit(cache=True)
def _record_frames(bins_kbit: NDArray[np.float32], frames: NDArray[Any], start_bin: int, end_bin: int) -> None:
    for row in bins_kbit:
        for index in range(start_bin, end_bin):
            row[index % _RING_SIZE] = 0
    for frame in frames:
        index = min(max(math.floor(frame.time_s / BIN_DURATION_S), start_bin), end_bin - 1)
        bins_kbit[frame.channel, index % _RING_SIZE] += frame.size_kbit * (not frame.is_excess)


@njit(cache=True, inline="always")
def _set_rate(state: _State, queue_index: int, source: int, column: int, rate_kbps: int) -> bool:
    """Return whether the rate has risen."""
    old_kbps, state.rates_kbps[queue_index, column] = state.rates_kbps[queue_index, column], rate_kbps
    state.is_changed[source, column] |= rate_kbps != old_kbps
    return bool(rate_kbps > old_kbps)


@njit(cache=True, _nrt=False)  # type: ignore[call-overload, untyped-decorator]
def _check_backlogs(
    state: _State, overlay: Overlay, playback: Playback, link_queues: Indexes, now_s: float, elapsed_s: float
) -> int:
    """Update the requests, schedule the measurements, and return the number of new or raised requests."""
    raise_count = 0
    for row in range(len(link_queues)):
        index, link, load = link_queues[row], overlay.links[row], overlay.loads[row]
        queue, node = playback.queues[index], state.nodes[link.source]
        rate_kbps, queue_delay_ms = 1 / np.float64(queue.s_per_kbit), np.float64(link.queue_delay_ms)
        if link_floor.is_measurement_due(queue.peak_deficit_s * rate_kbps, rate_kbps, queue_delay_ms):
            node.measurement_s = min(node.measurement_s, max(now_s + MEASUREMENT_DELAY_S, node.min_measurement_s))
        # A node checks more often than once in a step, so it sees every backlog.
        deficit_s = queue.peak_deficit_s if queue.peak_deficit_s > queue.burst_s else queue.full_time_s
        backlog_state = state.backlog_states[index]
        extra_kbps = update_backlog_rate_kbps(
            backlog_state, elapsed_s, deficit_s * rate_kbps, rate_kbps, queue_delay_ms
        )
        limit_kbps = math.ceil(load.rate_kbps + extra_kbps) if extra_kbps > 0 and load.channel_count > 0 else 0
        if limit_kbps > link.limit_kbps or state.rates_kbps[index, _REQUEST] > 0:
            raise_count += _set_rate(state, index, link.source, _REQUEST, limit_kbps)
    return raise_count


@njit(cache=True, inline="always")
def _add_channel(
    sums: NDArray[np.float32], renditions: NDArray[Any], position: int, values: NDArray[np.float32], program: int
) -> None:
    """The renditions of a program must be added consecutively."""
    for index in range(len(values)):
        sums[position, index] += values[index]
    row = renditions[position]
    row.sibling_count = (row.sibling_count + 1) * (row.next_program == program + 1)
    row.next_program, row.pair_count = program + 1, row.pair_count + 2 * row.sibling_count


@njit(cache=True)
def _measure_links(
    state: _State,
    overlay: Overlay,
    playback: Playback,
    link_queues: Indexes,
    now_s: float,
    window_kbit: NDArray[np.float32],
) -> int:
    """Update the floors of the nodes whose measurement is due, and return the number of raised floors."""
    is_due, blocks, raise_count = state.nodes["measurement_s"] <= now_s, playback.blocks, 0
    rows = np.array([row for row in range(len(link_queues)) if is_due[overlay.links[row].source]])
    positions, node_positions = np.empty(len(playback.queues), np.int64), len(rows) + np.cumsum(is_due) - 1
    positions[link_queues[rows]], state.nodes["channel_count"][:] = np.arange(len(rows)), 0
    # By link and then by node: the arguments of `estimate_copy_count`. `values` has those of one channel.
    sums = np.zeros((len(rows) + is_due.sum(), 2 * BIN_COUNT + 2), np.float32)
    values: Any = np.empty(sums.shape[1], np.float32)
    renditions = np.zeros(len(sums), _RENDITIONS_DTYPE)
    for channel in np.argsort(state.programs, kind="mergesort"):
        max_kbit = link_floor.compute_max_bin_kbit(window_kbit[channel].sum())
        for bin_index, size_kbit in enumerate(window_kbit[channel]):
            values[bin_index], values[BIN_COUNT + bin_index] = size_kbit, min(size_kbit, max_kbit)
        for part in range(2):
            values[part - 2] = link_floor.compute_bin_variance(values[part * BIN_COUNT : (part + 1) * BIN_COUNT])
        block, end = playback.tree_ranges[channel, 0], playback.tree_ranges[channel, 1]
        while block < end:
            sender, start = blocks[block] >> 16, block + HEADER_SIZE
            leaf_start = start + RELAY_SIZE * blocks[block + 1]
            block = leaf_start + blocks[block + 2]
            state.nodes[sender].channel_count += start < block
            if is_due[sender] and start < block:
                _add_channel(sums, renditions, node_positions[sender], values, state.programs[channel])
            while is_due[sender] and start < block:
                _add_channel(sums, renditions, positions[blocks[start]], values, state.programs[channel])
                start += RELAY_SIZE if start < leaf_start else 1
    for node_index in np.flatnonzero(is_due):
        node = state.nodes[node_index]
        node.measurement_s, node.min_measurement_s = np.inf, now_s + node.channel_count * MIN_INTERVAL_PER_CHANNEL_S
    copy_counts = [link_floor.estimate_copy_count(each[:-2], each[-2:]) for each in sums]
    for position, row in enumerate(rows):
        index, link, load, floor_kbps = link_queues[row], overlay.links[row], overlay.loads[row], 0.0
        if load.channel_count > 0:
            queue_delay_ms, floor_state = np.float64(link.queue_delay_ms), state.floor_states[index]
            node_position, channel_count = node_positions[link.source], state.nodes[link.source].channel_count
            copy_count = link_floor.scale_copy_count(
                copy_counts[node_position],
                (channel_count, renditions[node_position].pair_count),
                (min(channel_count, load.channel_count), renditions[position].pair_count),
            )
            aggregate_kbps = link_floor.estimate_aggregate_kbps(
                sums[position],
                max(copy_count, copy_counts[position]),
                (load.rate_kbps, load.burst_power, load.variance),
                queue_delay_ms,
            )
            rule_kbps = size_link(load.rate_kbps, load.burst_power, load.variance, queue_delay_ms)
            floor_kbps = link_floor.update_floor_kbps(floor_state, now_s, aggregate_kbps, rule_kbps, load.rate_kbps)
        raise_count += _set_rate(state, index, link.source, _FLOOR, math.ceil(floor_kbps))
        if floor_kbps > 0:
            state.nodes[link.source].measurement_s = now_s + WINDOW_S - MEASUREMENT_DELAY_S
    return raise_count
