"""The receive arena and the replay buffer."""

import mmap
import resource
from collections import deque
from concurrent.futures import Future

import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.core.buffers.channel_table import ChannelTable
from relaytree.node.core.buffers.replay_buffer import ReplayBuffer
from relaytree.node.core.wire import encode_frame
from relaytree.node.io import receive_arena
from relaytree.node.io.prefault import prefault_memory
from relaytree.node.io.receive_arena import (
    BLOCK_SIZE,
    LARGE_BLOCK_SIZE,
    MAX_IDLE_DURATION_S,
    MAX_SMALL_BLOCK_COUNT,
    MIN_READ_SIZE,
    ReceiveArena,
)


def receive_data(arena: ReceiveArena, value: int, size: int, now_s: float = 0.0) -> memoryview:
    data = arena.view[arena.offset : arena.offset + size]
    data[:] = bytes([value]) * size
    arena.take_data(size, now_s)
    return data


def create_frame(sequence: int) -> bytes:
    return encode_frame(0, 0, 0, abs(sequence), 0, b"%d" % sequence)


@given(st.lists(st.tuples(st.integers(1, BLOCK_SIZE), st.booleans()), max_size=30))
def test_retained_frames_are_never_overwritten(reads):
    arena, frames = ReceiveArena(), {}
    for index, (size, is_retained) in enumerate(reads):
        assert len(arena.view) - arena.offset >= MIN_READ_SIZE
        data = receive_data(arena, index, min(size, len(arena.view) - arena.offset), now_s=index)
        arena.release_idle_blocks(now_s=index)
        if is_retained:
            frames[index] = data[-3:]
    assert all(set(frame) == {index} for index, frame in frames.items())


def test_block_is_reused_once_its_frames_are_dropped():
    arena = ReceiveArena()
    frame = receive_data(arena, 1, BLOCK_SIZE)
    first_block = frame.obj
    receive_data(arena, 2, BLOCK_SIZE)
    assert arena.view.obj is not first_block
    del frame
    receive_data(arena, 3, BLOCK_SIZE)
    assert arena.view.obj is first_block


@pytest.mark.parametrize("now_s", [0.0, MAX_IDLE_DURATION_S])
def test_frame_that_is_held_too_long_does_not_prevent_reuse(now_s):
    arena = ReceiveArena()
    held_frame = receive_data(arena, 1, BLOCK_SIZE)
    second_block = receive_data(arena, 2, BLOCK_SIZE, now_s).obj
    arena.release_idle_blocks(now_s + 0.1)
    receive_data(arena, 3, BLOCK_SIZE, now_s + 0.1)
    assert arena.view.obj is second_block
    assert held_frame[0] == 1


def test_slowly_filled_arena_reuses_its_idle_block():
    arena = ReceiveArena()
    first_block = receive_data(arena, 1, BLOCK_SIZE).obj
    arena.release_idle_blocks(now_s=60.0)
    receive_data(arena, 2, BLOCK_SIZE, now_s=60.0)
    assert arena.view.obj is first_block


def test_blocks_are_large_only_while_the_input_rate_is_high():
    arena = ReceiveArena()
    frames = [receive_data(arena, value, BLOCK_SIZE) for value in range(MAX_SMALL_BLOCK_COUNT + 1)]
    arena.release_idle_blocks(now_s=MAX_IDLE_DURATION_S)
    assert len(arena.view) == LARGE_BLOCK_SIZE
    arena.release_idle_blocks(now_s=MAX_IDLE_DURATION_S + 0.1)
    assert [len(receive_data(arena, 255, BLOCK_SIZE).obj) for _ in range(3)] == [BLOCK_SIZE] * 3
    assert [frame[-1] for frame in frames] == list(range(len(frames)))


def test_growing_arena_takes_its_page_faults_in_another_thread(monkeypatch):
    monkeypatch.setattr(receive_arena, "prefault_memory", lambda *arguments: prefault_memory(*arguments).result())
    arena, payload = ReceiveArena(), bytes([255]) * BLOCK_SIZE
    frames = [receive_data(arena, 1, BLOCK_SIZE) for _ in range(receive_arena.MIN_PREFAULT_BLOCK_COUNT + 1)]
    start_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
    arena.view[:] = payload
    assert resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - start_count < BLOCK_SIZE / mmap.PAGESIZE / 10
    assert {frame[-1] for frame in frames} == {1}


def test_prefaulting_keeps_the_bytes_that_were_already_written():
    memory = mmap.mmap(-1, BLOCK_SIZE, mmap.MAP_PRIVATE)
    memory[:5] = b"frame"
    prefault_memory(memory, 0, BLOCK_SIZE).result()
    assert memory[:] == b"frame".ljust(BLOCK_SIZE, b"\0")


@given(st.lists(st.tuples(st.sampled_from(["add", "add", "note", "expire"]), st.integers(-4, 3))))
def test_replay_buffer_behaves_like_a_dictionary(operations):
    buffer, expected_frames, checkpoints = ReplayBuffer(ChannelTable(), 0), {}, []
    last_sequence = expired_sequence = 0
    for operation, offset in operations:
        sequence, old_last_sequence = last_sequence + offset, last_sequence
        if operation == "add":
            is_new = sequence > expired_sequence and sequence not in expected_frames
            assert buffer.add_frame(sequence, create_frame(sequence), is_keyframe=False) == is_new
            if is_new:
                expected_frames[sequence], last_sequence = create_frame(sequence), max(last_sequence, sequence)
        elif operation == "note":
            buffer.note_sequence(sequence)
            last_sequence = max(last_sequence, sequence)
        else:
            buffer.table.expire_frames(now_s=len(checkpoints) * REPLAY_DURATION_S)
            expired_sequence = checkpoints[-1] if checkpoints else 0
            checkpoints.append(last_sequence)
            expected_frames = {key: frame for key, frame in expected_frames.items() if key > expired_sequence}
        assert all(buffer.get(key) == expected_frames.get(key) for key in range(last_sequence + 2))
        assert all((key in buffer) == (key in expected_frames) for key in range(last_sequence + 2))
        skipped_sequences = set(range(old_last_sequence + 1, last_sequence + 1)) - expected_frames.keys()
        assert set().union(*buffer.take_new_holes()) == (skipped_sequences if old_last_sequence else set())
        for key in range(last_sequence + 2):
            assert buffer.find_contiguous_start(key) == max(set(range(key + 1)) - expected_frames.keys()) + 1
        if offset % 2:  # Iteration trims the positions, on which no other result may depend.
            assert sorted(buffer) == sorted(expected_frames)


def test_reused_slot_has_no_state_of_its_previous_channel():
    table = ChannelTable()
    other_buffer, old_buffer = ReplayBuffer(table, 0), ReplayBuffer(table, 1)
    old_slot = old_buffer.slot
    old_buffer.add_frame(100, create_frame(100), is_keyframe=True)
    table.expire_frames(now_s=0.0)
    old_buffer.release_slot()
    new_buffer = ReplayBuffer(table, 2)
    new_buffer.add_frame(5, create_frame(5), is_keyframe=False)
    old_buffer.note_sequence(200)
    table.expire_frames(now_s=REPLAY_DURATION_S)
    assert (new_buffer.slot, new_buffer.last_sequence, new_buffer.keyframe_sequence) == (old_slot, 5, None)
    assert (dict(new_buffer), dict(old_buffer), dict(other_buffer)) == ({5: create_frame(5)}, {}, {})


@pytest.mark.parametrize("is_released", [False, True])
def test_table_holds_no_block_of_an_expired_or_released_channel(is_released):
    arena, buffer = ReceiveArena(), ReplayBuffer(ChannelTable(), 0)
    first_block = arena.view.obj
    buffer.add_frame(1, receive_data(arena, 0, BLOCK_SIZE), is_keyframe=False)
    buffer.table.expire_frames(now_s=0.0)
    if is_released:
        buffer.release_slot()
    else:
        buffer.table.expire_frames(now_s=REPLAY_DURATION_S)
    receive_data(arena, 2, BLOCK_SIZE)
    assert arena.view.obj is first_block


def test_busy_arena_replaces_its_blocks_by_ones_with_huge_pages_without_waiting(monkeypatch):
    futures = []
    monkeypatch.setattr(receive_arena, "prefault_memory", lambda *_: futures.append(Future()) or futures[-1])
    monkeypatch.setattr(receive_arena, "MAX_SMALL_BLOCK_COUNT", 1)
    monkeypatch.setattr(receive_arena, "MIN_PREFAULT_BLOCK_COUNT", 1)
    arena, frames = ReceiveArena(), deque(maxlen=3)
    for is_prefaulted in (False, True):
        for _ in range(30):
            frames.append(arena.view[:1])
            arena.take_data(len(arena.view), now_s=0.0)
            while is_prefaulted and futures:
                futures.pop().set_result(None)
        assert {frame.obj.has_huge_pages for frame in frames} == {is_prefaulted}
