"""The memory in which a window keeps its parts."""

import os
import random
import re
from collections import deque
from pathlib import Path

import numpy as np

from relaytree.node.output.hls import part_memory
from relaytree.node.output.hls.part_memory import MIN_BLOCK_SIZE_BYTES, PartWriter
from tests.support.hls.packaging import Origin, create_packager, list_pictures


def test_parts_never_change_while_blocks_are_reused(monkeypatch):
    mapping_sizes, create_mapping = [], part_memory.mmap.mmap
    monkeypatch.setattr(part_memory, "_free_blocks", {})
    monkeypatch.setattr(part_memory.mmap, "mmap", lambda *args: mapping_sizes.append(args[1]) or create_mapping(*args))
    generator, writers, parts, total_bytes = random.Random(1), [PartWriter(), PartWriter()], deque(), 0
    for number in range(2000):
        writer, chunks = generator.choice(writers), [os.urandom(generator.randrange(40_000)) for _ in range(5)]
        if number == 1000:
            chunks.append(os.urandom(20 * MIN_BLOCK_SIZE_BYTES))
        assert [writer.add_data(chunk) for chunk in chunks][-1] == sum(map(len, chunks))
        if number % 7 == 1:
            writer.discard_part()
            continue
        parts.append((writer.take_part(), b"".join(chunks)))
        total_bytes += len(parts[-1][1])
        if len(parts) > 50:
            part, expected = parts.popleft()
            assert bytes(part) == expected
    assert sum(mapping_sizes) < total_bytes / 3


def test_fork_does_not_copy_parts():
    (writer := PartWriter()).add_data(b"part")
    address = np.frombuffer(writer.take_part(), np.uint8).ctypes.data
    pattern = r"^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:(.*?)$"
    mappings = re.findall(pattern, Path("/proc/self/smaps").read_text(), re.MULTILINE | re.DOTALL)
    (flags,) = (flags for start, end, flags in mappings if int(start, 16) <= address < int(end, 16))
    assert "dc" in flags.split()


def test_failed_allocation_fails_only_its_channel_until_the_next_segment(monkeypatch):
    def raise_error(_size_bytes):
        raise OSError("Cannot allocate memory")

    frames, packager = Origin().publish_all(list_pictures(10), packet_count=100), create_packager()
    for frame in frames[:52]:
        packager.write_frame(frame)
    with monkeypatch.context() as patch:
        patch.setattr(part_memory, "_allocate_block", raise_error)
        for frame in frames[52:99]:
            packager.write_frame(frame)
    assert packager.fault.reason == "packaging_failed"
    for frame in frames[99:]:
        packager.write_frame(frame)
    assert packager.fault is None
