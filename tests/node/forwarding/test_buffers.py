"""The receive arena and the replay buffer."""

from hypothesis import given
from hypothesis import strategies as st

from relaytree.node.interface import REPLAY_DURATION_S
from relaytree.node.receive_arena import BLOCK_SIZE, MAX_IDLE_DURATION_S, MIN_READ_SIZE, ReceiveArena
from relaytree.node.replay_buffer import ReplayBuffer


def receive_data(arena: ReceiveArena, value: int, size: int, now_s: float = 0.0) -> memoryview:
    arena.free_space[:size] = bytes([value]) * size
    return arena.take_data(size, now_s)


@given(st.lists(st.tuples(st.integers(1, BLOCK_SIZE), st.booleans()), max_size=30))
def test_retained_frames_are_never_overwritten(reads):
    arena, frames = ReceiveArena(), {}
    for index, (size, is_retained) in enumerate(reads):
        assert len(arena.free_space) >= MIN_READ_SIZE
        data = receive_data(arena, index, min(size, len(arena.free_space)), now_s=index)
        arena.release_idle_blocks(now_s=index)
        if is_retained:
            frames[index] = data[-3:]
    assert all(set(frame) == {index} for index, frame in frames.items())


def test_block_is_reused_once_its_frames_are_dropped():
    arena = ReceiveArena()
    frame = receive_data(arena, 1, BLOCK_SIZE)
    first_block = frame.obj
    receive_data(arena, 2, BLOCK_SIZE)
    assert arena.free_space.obj is not first_block
    del frame
    receive_data(arena, 3, BLOCK_SIZE)
    assert arena.free_space.obj is first_block


def test_frame_that_is_held_too_long_does_not_prevent_reuse():
    arena = ReceiveArena()
    held_frame = receive_data(arena, 1, BLOCK_SIZE)
    second_block = receive_data(arena, 2, BLOCK_SIZE, now_s=MAX_IDLE_DURATION_S).obj
    arena.release_idle_blocks(now_s=MAX_IDLE_DURATION_S + 1)
    receive_data(arena, 3, BLOCK_SIZE, now_s=MAX_IDLE_DURATION_S + 1)
    assert arena.free_space.obj is second_block
    assert held_frame[0] == 1


@given(st.lists(st.tuples(st.sampled_from(["add", "add", "note", "expire"]), st.integers(-4, 3))))
def test_replay_buffer_behaves_like_a_dictionary(operations):
    buffer, expected_frames, checkpoints = ReplayBuffer(), {}, []
    buffer.require_frames_after(0)
    last_sequence = expired_sequence = 0
    for operation, offset in operations:
        sequence = last_sequence + offset
        if operation == "add":
            is_new = sequence > expired_sequence and sequence not in expected_frames
            assert buffer.add_frame(sequence, b"%d" % sequence, is_keyframe=False) == is_new
            if is_new:
                expected_frames[sequence], last_sequence = b"%d" % sequence, max(last_sequence, sequence)
        elif operation == "note":
            buffer.note_sequence(sequence)
            last_sequence = max(last_sequence, sequence)
        else:
            buffer.expire_frames(now_s=len(checkpoints) * REPLAY_DURATION_S)
            expired_sequence = checkpoints[-1] if checkpoints else 0
            checkpoints.append(last_sequence)
            expected_frames = {key: frame for key, frame in expected_frames.items() if key > expired_sequence}
        assert dict(buffer) == expected_frames
        assert all((key in buffer) == (key in expected_frames) for key in range(last_sequence + 2))
        missing_sequences = set(range(expired_sequence + 1, last_sequence + 2)) - expected_frames.keys()
        assert buffer.get_contiguous_sequence() == min(missing_sequences) - 1
