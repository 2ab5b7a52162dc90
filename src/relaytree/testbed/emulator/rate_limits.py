"""Token buckets for `throttle` faults. The links of one node or trunk pass several emulators, which share a bucket."""

import contextlib
import fcntl
import os
import struct
from collections.abc import Iterator
from pathlib import Path

import msgspec

# Several emulator ticks, so that a late tick loses no capacity.
BURST_DURATION_S = 0.02
_EMPTY_TIME = struct.Struct("d")


class RateLimit(msgspec.Struct, frozen=True):
    """Overlay links from any of `sources` to any of `targets` together carry at most `bytes_per_s`."""

    bucket_index: int  # Unique in a cluster.
    sources: frozenset[int]  # Node indexes.
    targets: frozenset[int]
    bytes_per_s: float


class SharedBuckets:
    """A file that holds, for each bucket, the monotonic time at which it was empty."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)

    @contextlib.contextmanager
    def lock_tokens(self, limits: tuple[RateLimit, ...], now_s: float) -> Iterator[dict[int, float]]:
        """Yield the bytes in each bucket by `bucket_index`, and store what the caller leaves of them."""
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX)
        try:
            tokens = {limit.bucket_index: self._read_tokens(limit, now_s) for limit in limits}
            yield tokens
            for limit in limits:
                empty_time_s = now_s - tokens[limit.bucket_index] / limit.bytes_per_s
                os.pwrite(self._descriptor, _EMPTY_TIME.pack(empty_time_s), limit.bucket_index * _EMPTY_TIME.size)
        finally:
            fcntl.lockf(self._descriptor, fcntl.LOCK_UN)

    def close(self) -> None:
        os.close(self._descriptor)

    def _read_tokens(self, limit: RateLimit, now_s: float) -> float:
        content = os.pread(self._descriptor, _EMPTY_TIME.size, limit.bucket_index * _EMPTY_TIME.size)
        empty_time_s: float = _EMPTY_TIME.unpack(content)[0] if content else 0.0
        return min(now_s - empty_time_s, BURST_DURATION_S) * limit.bytes_per_s
