"""Numba kernels that send every fragment of every frame over every subscribed link.

A link is a FIFO queue behind a token bucket, so a fragment's departure is known when it is enqueued. Only its arrival
at a relay is an event; arrivals at leaves are evaluated in place. Events are ordered by slots of SLOT_S.

A channel's subscriptions are encoded as one *block* of `Playback.blocks` for each sender, beginning with the origin's:
sender << 16 | channel, the numbers of children that relay and of leaves, (queue, offset of its block modulo 2^32, is
watched) for each of the former, and the queue of each leaf. Blocks are never modified, so a frame follows the tree of
the time of its publication.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model.sizing import FRAME_OVERHEAD_BYTES, KBIT_PER_BYTE
from relaytree.planning.jit.prefetch import prefetch
from relaytree.testbed.bill_model.subscriptions import Overlay

SLOT_S = 0.001
SLOT_COUNT = 4096  # Of the ring of slots. Each slot is a linked list of chunks of events.
# A fragment above this age is forwarded without waiting for its slot, which bounds its time in the ring.
MAX_SCHEDULED_AGE_S = 3.0
CHUNK_SIZE = 128
HISTOGRAM_BIN_COUNT = 4000  # Of 1 ms each.
WORDS_PER_BRANCH = 6  # At most.
FRAGMENT, FRAME_END, KEYFRAME_END = range(3)
_FRAGMENT_KBIT = 32768 * KBIT_PER_BYTE
_FRAGMENT_HEADER_KBIT = FRAME_OVERHEAD_BYTES * KBIT_PER_BYTE
HEADER_SIZE = RELAY_SIZE = 3
_PREFETCH_DISTANCE = 8

EVENT_DTYPE = np.dtype([("age_s", "f4"), ("size_kbit", "f4"), ("block", "u4"), ("kind", "u4")], align=True)
# Times count from the start of the current step. The bucket is full again at `full_time_s`, and takes `burst_s` to
# fill. `peak_deficit_s` is the longest time until it was full in the latest step.
QUEUE_DTYPE = np.dtype(
    [(name, "f4") for name in ("full_time_s", "s_per_kbit", "burst_s", "fixed_s", "peak_deficit_s")]
    + [("source", "u2"), ("target", "u2")],
    align=True,
)
STATE_DTYPE = np.dtype(
    [(name, "i8") for name in ("slot", "free_chunk", "free_chunk_count", "late_frame_count")] + [("worst_s", "f8")]
)


class Playback(NamedTuple):
    state: NDArray[Any]  # One row of STATE_DTYPE.
    slot_heads: NDArray[np.uint32]  # By slot: its first chunk.
    slot_ends: NDArray[np.uint32]  # By slot: the index after its last event, or 0.
    next_chunks: NDArray[np.uint32]
    events: NDArray[Any]  # EVENT_DTYPE, CHUNK_SIZE for each chunk.
    blocks: NDArray[np.uint32]
    tree_ranges: NDArray[np.int64]  # By channel: the start and the end of its current blocks.
    queues: NDArray[Any]  # QUEUE_DTYPE
    bounds_s: NDArray[np.float32]  # By channel.
    late_counts: NDArray[np.uint32]  # By [channel, edge, kind - FRAME_END].
    keyframe_histogram: NDArray[np.int64]  # The delays of the keyframes that edges delivered.


@njit(cache=True)
def encode_trees(
    overlay: Overlay, queue_indexes: NDArray[np.uint32], channels: NDArray[np.int64], playback: Playback, end: int
) -> tuple[int, int]:
    """Append blocks at `end` while they fit. Return the number of encoded `channels` and the new end."""
    node_count, blocks = len(overlay.nodes), playback.blocks
    members, child_counts = np.empty(node_count + 1, np.int64), np.zeros(node_count, np.int64)
    relay_counts, node_blocks = np.zeros(node_count, np.int64), np.zeros(node_count, np.int64)
    for channel_count, channel in enumerate(channels):
        if end + WORDS_PER_BRANCH * node_count > len(blocks):
            return channel_count, end
        subscriptions, origin = overlay.subscriptions[channel], overlay.channels[channel].origin
        members[0], member_count = origin, 1
        for node in range(node_count):
            members[member_count] = node
            member_count += (subscriptions[node].user_count > 0) & (node != origin)
        children = members[1:member_count]
        for node in children:
            child_counts[subscriptions[node].parent] += 1
        for node in children:
            relay_counts[subscriptions[node].parent] += child_counts[node] > 0
        playback.tree_ranges[channel, 0] = end
        for node in members[:member_count]:
            if child_counts[node] or node == origin:
                node_blocks[node], blocks[end], blocks[end + 1], blocks[end + 2] = end, node << 16 | channel, 0, 0
                end += HEADER_SIZE + child_counts[node] + (RELAY_SIZE - 1) * relay_counts[node]
        playback.tree_ranges[channel, 1] = end
        for node in children:
            parent = subscriptions[node].parent
            block, queue = node_blocks[parent], queue_indexes[parent, node]
            if child_counts[node]:
                index = block + HEADER_SIZE + RELAY_SIZE * blocks[block + 1]
                blocks[index], blocks[index + 1] = queue, node_blocks[node] - block
                blocks[index + 2] = subscriptions[node].user_count > child_counts[node]
                blocks[block + 1] += 1
            else:
                blocks[block + HEADER_SIZE + RELAY_SIZE * relay_counts[parent] + blocks[block + 2]] = queue
                blocks[block + 2] += 1
        for node in members[:member_count]:
            child_counts[node] = relay_counts[node] = 0
    return len(channels), end


def delete_blocks(playback: Playback, start: int, end: int) -> None:
    """Keep only the blocks from `start` to `end`, which move to index 0."""
    playback.blocks[: end - start] = playback.blocks[start:end]
    playback.events["block"] -= np.uint32(start)
    playback.tree_ranges[:] -= start


def count_fragments(frames: NDArray[Any]) -> int:
    return int(np.ceil(frames["size_kbit"] / _FRAGMENT_KBIT).sum())


@njit(cache=True, inline="always")
def _push_event(playback: Playback, slot: int, age_s: Any, size_kbit: Any, block: Any, kind: Any) -> None:
    position = np.uint32(slot & (SLOT_COUNT - 1))
    index = playback.slot_ends[position]
    if index & (CHUNK_SIZE - 1) == 0:
        state = playback.state[0]
        chunk = state.free_chunk
        state.free_chunk, state.free_chunk_count = playback.next_chunks[chunk], state.free_chunk_count - 1
        if index == 0:
            playback.slot_heads[position] = chunk
        else:
            playback.next_chunks[index // CHUNK_SIZE - 1] = chunk
        index = np.uint32(chunk * CHUNK_SIZE)
    event, playback.slot_ends[position] = playback.events[index], index + 1
    event.age_s, event.size_kbit, event.block, event.kind = age_s, size_kbit, block, kind


@njit(cache=True, nogil=True, _nrt=False)  # type: ignore[call-overload, untyped-decorator]
def push_frames(playback: Playback, frames: NDArray[Any], initial_age_s: float) -> None:
    """Split the origins' frames into fragments. There must be free chunks for them and for one more in each slot."""
    for index in range(len(frames)):
        frame = frames[index]
        slot, size_kbit = max(math.floor(frame.time_s / SLOT_S), playback.state[0].slot), frame.size_kbit
        block, age_s = playback.tree_ranges[frame.channel, 0], initial_age_s + frame.delay_s
        while size_kbit > _FRAGMENT_KBIT:
            _push_event(playback, slot, age_s, _FRAGMENT_KBIT + _FRAGMENT_HEADER_KBIT, block, FRAGMENT)
            size_kbit -= _FRAGMENT_KBIT
        _push_event(playback, slot, age_s, size_kbit, block, FRAME_END + frame.is_keyframe)


@njit(cache=True, inline="always")
def _enqueue_fragment(queue: Any, time_s: Any, size_kbit: Any) -> Any:
    """Return the time until the link's target has the fragment."""
    deficit_s = max(queue.full_time_s - time_s, np.float32(0)) + size_kbit * queue.s_per_kbit
    queue.full_time_s, queue.peak_deficit_s = time_s + deficit_s, max(queue.peak_deficit_s, deficit_s)
    return max(deficit_s - queue.burst_s, np.float32(0)) + queue.fixed_s


@njit(cache=True, inline="always")
def _record_delivery(playback: Playback, channel: Any, edge: int, kind: int, age_s: Any, bound_s: Any) -> None:
    if kind == KEYFRAME_END:
        playback.keyframe_histogram[np.uint32(min(age_s * np.float32(1000), np.float32(HISTOGRAM_BIN_COUNT - 1)))] += 1
    if age_s >= bound_s and kind != FRAGMENT:
        playback.late_counts[channel, edge, kind - FRAME_END] += 1
        playback.state[0].late_frame_count += 1


@njit(cache=True, nogil=True, fastmath=True, _nrt=False)  # type: ignore[call-overload, untyped-decorator]
def play_slots(playback: Playback, start_slot: int, end_slot: int, min_free_chunk_count: int) -> bool:
    """Play the step that began at `start_slot`. Return False if it must be called again with more free chunks."""
    state, blocks, queues, events = playback.state[0], playback.blocks, playback.queues, playback.events
    while state.slot < end_slot:
        slot, position = state.slot, state.slot & (SLOT_COUNT - 1)
        end = playback.slot_ends[position]
        if end == 0:
            state.slot += 1
            continue
        if state.free_chunk_count < min_free_chunk_count:
            return False
        chunk = playback.slot_heads[position]
        is_last = (end - 1) // CHUNK_SIZE == chunk
        end = end if is_last else (chunk + 1) * CHUNK_SIZE
        time_s, worst_s = np.float32((slot - start_slot) * SLOT_S), np.float32(0)
        for event_index in range(np.uint32(chunk * CHUNK_SIZE), np.uint32(end)):
            prefetch(blocks, events[np.uint32(min(event_index + _PREFETCH_DISTANCE, end - 1))].block)
            event = events[event_index]
            block, size_kbit, kind, old_age_s = event.block, event.size_kbit, event.kind, event.age_s
            channel, index = np.uint16(blocks[block]), np.uint32(block + HEADER_SIZE)
            bound_s = playback.bounds_s[channel]
            for _ in range(blocks[block + 1]):
                queue = queues[blocks[index]]
                delay_s = _enqueue_fragment(queue, time_s, size_kbit)
                age_s, child_block = old_age_s + delay_s, np.uint32(block + blocks[index + 1])
                slot_count = int(delay_s * np.float32(1 / SLOT_S) + np.float32(0.5)) * (age_s < MAX_SCHEDULED_AGE_S)
                _push_event(playback, slot + max(slot_count, 1), age_s, size_kbit, child_block, kind)
                worst_s = max(worst_s, age_s * np.float32(blocks[index + 2]))
                if (kind == KEYFRAME_END or age_s >= bound_s) and blocks[index + 2]:
                    _record_delivery(playback, channel, queue.target, kind, age_s, bound_s)
                index = np.uint32(index + RELAY_SIZE)
            for leaf_index in range(index, np.uint32(index + blocks[block + 2])):
                queue = queues[blocks[leaf_index]]
                age_s = old_age_s + _enqueue_fragment(queue, time_s, size_kbit)
                worst_s = max(worst_s, age_s)
                _record_delivery(playback, channel, queue.target, kind, age_s, bound_s)
        state.worst_s = max(state.worst_s, worst_s)
        playback.slot_heads[position] = playback.next_chunks[chunk]
        if is_last:
            playback.slot_ends[position] = 0
        playback.next_chunks[chunk], state.free_chunk = state.free_chunk, chunk
        state.free_chunk_count += 1
    return True


@njit(cache=True, nogil=True)
def finish_step(
    queues: NDArray[Any],
    link_queues: NDArray[np.int64],
    loads: NDArray[Any],
    longest_waits: NDArray[Any],
    end_time_s: float,
    elapsed_s: float,
) -> None:
    """Record each link's longest wait, and make the end of the step the origin of the queues' times."""
    for link, index in enumerate(link_queues):
        queue = queues[index]
        wait_s = queue.peak_deficit_s - queue.burst_s
        if wait_s > 0 and wait_s > longest_waits[index].wait_s:
            wait = longest_waits[index]
            wait.wait_s, wait.time_s, wait.rate_kbps = wait_s, end_time_s, 1 / queue.s_per_kbit
            wait.mean_kbps, wait.channel_count = loads[link].rate_kbps, loads[link].channel_count
    for queue in queues:
        queue.full_time_s = max(queue.full_time_s - elapsed_s, 0.0)
