"""Plays the origins' frames over a network's subscriptions, and measures their delay."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, KBIT_PER_BYTE
from relaytree.testbed.bill_model import frame_kernels as kernels
from relaytree.testbed.bill_model.network import Indexes, Network
from relaytree.testbed.bill_model.report import DelayCheck, LinkWait

# All trees are encoded again at this interval, so that the blocks of the interval before the last can be deleted.
_GENERATION_S = 3 * kernels.MAX_SCHEDULED_AGE_S
_REPORTED_LINK_COUNT = 10
_WAIT_DTYPE = np.dtype([(name, "f8") for name in ("wait_s", "time_s", "rate_kbps", "mean_kbps", "channel_count")])


class FramePlayer:
    """`node_delay_s` is added to the planned scheduling delay at every node, origin and edge included."""

    def __init__(self, network: Network, node_delay_s: float = 0.0, start_time_s: float = 0.0) -> None:
        topology = network.plan.topology
        self._network, self._node_delay_s = network, node_delay_s
        self.playback = kernels.Playback(
            state=np.zeros(1, kernels.STATE_DTYPE),
            slot_heads=np.zeros(kernels.SLOT_COUNT, np.uint32),
            slot_ends=np.zeros(kernels.SLOT_COUNT, np.uint32),
            next_chunks=np.empty(0, np.uint32),
            events=np.empty(0, kernels.EVENT_DTYPE),
            blocks=np.empty(0, np.uint32),
            tree_ranges=np.zeros((len(topology.channels), 2), np.int64),
            queues=np.zeros(1, kernels.QUEUE_DTYPE),
            bounds_s=np.array([channel.delay_bound_ms / 1000 for channel in topology.channels], np.float32),
            late_counts=np.zeros((len(topology.channels), len(topology.nodes), 2), np.uint32),
            keyframe_histogram=np.zeros(kernels.HISTOGRAM_BIN_COUNT, np.int64),
        )
        # By [source, target]. A link keeps its queue for the whole run, and queue 0 belongs to no link.
        self._queue_indexes = np.zeros((len(topology.nodes), len(topology.nodes)), np.uint32)
        self._longest_waits: NDArray[Any] = np.zeros(1, _WAIT_DTYPE)  # By queue.
        self._block_end = self._generation_start = self._late_frame_count = 0
        self._time_s = self._generation_end_s = start_time_s
        self.playback.state["slot"] = round(start_time_s / kernels.SLOT_S)
        self.last_late_frame_s: float | None = None
        self.update_links()

    def update_links(self) -> None:
        """Take the links and their rates from the network. A bucket keeps its deficit when its rate changes."""
        links, queues = self._network.plan.links, self.playback.queues
        rows = self._queue_indexes[links["source"], links["target"]].astype(np.int64)
        if len(new_links := np.flatnonzero(rows == 0)):
            new_queues = np.zeros(len(new_links), kernels.QUEUE_DTYPE)
            sources, targets = links["source"][new_links], links["target"][new_links]
            new_queues["source"], new_queues["target"], new_queues["s_per_kbit"] = sources, targets, 1
            self._queue_indexes[sources, targets] = rows[new_links] = len(queues) + np.arange(len(new_links))
            self._longest_waits = np.append(self._longest_waits, np.zeros(len(new_links), _WAIT_DTYPE))
            queues = np.append(queues, new_queues)
            self.playback = self.playback._replace(queues=queues)
        self.link_queues = rows  # By row of the plan's links.
        s_per_kbit = 1 / self._network.compute_rates_kbps().clip(1)
        # A closing link has no rate, but must still deliver the frames that follow an earlier tree.
        s_per_kbit = np.where(s_per_kbit < 1, s_per_kbit, queues["s_per_kbit"][rows])
        queues["full_time_s"][rows] *= s_per_kbit / queues["s_per_kbit"][rows]
        queues["s_per_kbit"][rows] = s_per_kbit
        queues["burst_s"][rows] = BURST_DURATION_S + BURST_SIZE_BYTES * KBIT_PER_BYTE * s_per_kbit
        queues["fixed_s"][rows] = (links["hop_delay_ms"] - links["queue_delay_ms"]) / 1000 + self._node_delay_s

    def play_frames(self, frames: NDArray[Any], end_time_s: float) -> None:
        """Play the step until `end_time_s`, in which the origins publish `frames`."""
        self._encode_trees()
        self.playback.queues["peak_deficit_s"] = 0
        start_slot, end_slot = round(self._time_s / kernels.SLOT_S), round(end_time_s / kernels.SLOT_S)
        min_free_chunk_count = kernels.SLOT_COUNT + len(self._network.plan.topology.nodes)
        self._reserve_chunks(kernels.count_fragments(frames) // kernels.CHUNK_SIZE + min_free_chunk_count)
        kernels.push_frames(self.playback, frames, self._node_delay_s)
        while not kernels.play_slots(self.playback, start_slot, end_slot, min_free_chunk_count):
            self._reserve_chunks(min_free_chunk_count)
        loads, elapsed_s = self._network.overlay.loads, (end_slot - start_slot) * kernels.SLOT_S
        kernels.finish_step(self.playback.queues, self.link_queues, loads, self._longest_waits, end_time_s, elapsed_s)
        self._time_s = end_time_s
        if self.playback.state["late_frame_count"][0] > self._late_frame_count:
            self._late_frame_count = int(self.playback.state["late_frame_count"][0])
            self.last_late_frame_s = round(end_time_s, 3)

    def finish_check(self) -> DelayCheck | None:
        """Return the delays since the previous call, or None if no edge has delivered a frame."""
        state, histogram = self.playback.state[0], self.playback.keyframe_histogram
        median_ms, p99_ms = np.searchsorted(histogram.cumsum(), histogram.sum() * np.array([0.5, 0.99])).tolist()
        if not histogram.any():
            if not state["worst_s"]:
                return None
            median_ms = p99_ms = None
        worst_ms = round(1000 * float(state["worst_s"]), 2)
        check = DelayCheck(round(self._time_s, 6), worst_ms, p99_ms, median_ms, self._late_frame_count)
        state["worst_s"] = state["late_frame_count"] = histogram[:] = self._late_frame_count = 0
        return check

    def get_late_counts(self) -> tuple[Indexes, Indexes, NDArray[np.uint32]]:
        """Return the channels and edges that had a late frame, and their counts of [other frames, keyframes]."""
        late_counts = self.playback.late_counts[: 0 if self.last_late_frame_s is None else None]
        channels, edges, _ = late_counts.view(np.uint64).nonzero()
        return channels, edges, late_counts[channels, edges]

    def get_longest_waits(self) -> list[LinkWait]:
        nodes, waits = self._network.plan.topology.nodes, []
        for index in np.argsort(-self._longest_waits["wait_s"], kind="stable")[:_REPORTED_LINK_COUNT]:
            wait_s, time_s, rate_kbps, mean_kbps, channel_count = self._longest_waits[index].tolist()
            source, target = (nodes[self.playback.queues[field][index]].name for field in ("source", "target"))
            values = round(time_s, 3), round(1000 * wait_s, 1), round(rate_kbps) / 1000, round(mean_kbps) / 1000
            if wait_s > 0:
                waits.append(LinkWait(source, target, *values, int(channel_count)))
        return waits

    def _encode_trees(self) -> None:
        channels, playback = self._network.pop_changed_channels(), self.playback
        if self._time_s >= self._generation_end_s:
            kernels.delete_blocks(playback, self._generation_start, self._block_end)
            self._generation_start = self._block_end = self._block_end - self._generation_start
            self._generation_end_s, channels = self._time_s + _GENERATION_S, np.arange(len(playback.tree_ranges))
        while len(channels):
            arguments = self._network.overlay, self._queue_indexes, channels, playback, self._block_end
            channel_count, self._block_end = kernels.encode_trees(*arguments)
            if len(channels := channels[channel_count:]):
                size = 2 * len(playback.blocks) + kernels.WORDS_PER_BRANCH * len(self._network.plan.topology.nodes)
                self.playback = playback = playback._replace(blocks=np.resize(playback.blocks, size))

    def _reserve_chunks(self, free_chunk_count: int) -> None:
        playback, state = self.playback, self.playback.state[0]
        if state["free_chunk_count"] >= free_chunk_count:
            return
        old_count = len(playback.next_chunks)
        count = 2 * old_count + free_chunk_count
        next_chunks = np.append(playback.next_chunks, np.arange(old_count + 1, count + 1, dtype=np.uint32))
        next_chunks[-1], state["free_chunk"] = state["free_chunk"], old_count
        state["free_chunk_count"] += count - old_count
        events = np.zeros(count * kernels.CHUNK_SIZE, kernels.EVENT_DTYPE)
        events[: len(playback.events)] = playback.events
        self.playback = playback._replace(next_chunks=next_chunks, events=events)
