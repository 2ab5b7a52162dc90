"""The frame store on interpreters and under resource limits that differ from the usual ones."""

import os
import resource
import subprocess
import sys

import pytest

from relaytree.node.io.frame_store import BLOCK_SIZE_BYTES, FrameStore

STORE_AND_READ = """
from relaytree.node.io.frame_store import FrameStore
store = FrameStore(0)
offset = store.store_data(b"frame")
print(mmap.mmap(store.descriptor, 0)[offset : offset + 5].decode())
"""


def run_store(setup):
    command = [sys.executable, "-c", f"import mmap, os, resource\n{setup}\n{STORE_AND_READ}"]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize(
    "setup",
    [
        "vars(os).pop('memfd_create', None)",
        "resource.setrlimit(resource.RLIMIT_AS, (4 << 30, 4 << 30))",
        "resource.setrlimit(resource.RLIMIT_FSIZE, (10**9, 10**9))",
    ],
)
def test_frames_are_shared(setup):
    result = run_store(setup)
    assert result.stdout == "frame\n", result.stderr


def test_error_names_a_limit_that_is_too_low():
    assert (
        "RLIMIT_FSIZE is 1000000 bytes" in run_store("resource.setrlimit(resource.RLIMIT_FSIZE, (10**6,) * 2)").stderr
    )


def test_failed_mapping_leaks_no_descriptor(monkeypatch):
    monkeypatch.setattr("relaytree.node.io.frame_store._MAX_STORE_SIZE_BYTES", 1 << 62)
    descriptors = set(os.listdir("/proc/self/fd"))
    with pytest.raises(OSError, match="Cannot allocate memory"):
        FrameStore(0)
    assert len(os.listdir("/proc/self/fd")) <= len(descriptors)


def test_store_is_nearly_full_until_the_workers_answer(monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _resource: (2 << 30, 2 << 30))
    monkeypatch.setattr("relaytree.node.io.frame_store._MAX_USED_SHARE", 0.1)
    store, states = FrameStore(0), []
    for _ in range(5):
        store.store_data(bytes(BLOCK_SIZE_BYTES))
        states.append(store.is_nearly_full())
    store.record_reports(1, 1)
    assert [*states, store.is_nearly_full()] == [False] * 4 + [True, False]
    store.close()
