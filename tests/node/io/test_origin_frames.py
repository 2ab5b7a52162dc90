"""An origin's frames in the receive arena."""

import random
from collections import deque

from relaytree.node.io.receive_arena import BLOCK_SIZE, ReceiveArena


def test_frames_of_any_size_stay_unchanged_while_blocks_are_reused() -> None:
    arena, generator, frames, blocks = ReceiveArena(), random.Random(1), deque(maxlen=50), []
    for index in range(1500):
        size = BLOCK_SIZE + 1 if index == 700 else generator.choice((0, 1000, 20_000, 150_000))
        header, payload = b"%d;" % index, bytes([index % 256]) * size
        frames.append((arena.store_frame(header, payload, 0.0), header + payload))
        assert bytes(frames[0][0]) == frames[0][1]
        if not any(block is arena.view.obj for block in blocks):
            blocks.append(arena.view.obj)
    assert 1 < len(blocks) < 8  # The frames would fill 30.
