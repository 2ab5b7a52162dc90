"""A network interface or a trunk with a limited rate."""

from collections import deque
from collections.abc import Callable, Hashable

SEGMENT_SIZE_BYTES = 1448  # Of TCP over Ethernet.

Callback = Callable[[], None]


class Bottleneck:
    """With `is_fair`, connections are served round-robin; otherwise all segments share one FIFO queue."""

    def __init__(self, bytes_per_s: float, is_fair: bool, call_later: Callable[[float, Callback], None]) -> None:
        self._bytes_per_s, self._is_fair, self._call_later = bytes_per_s, is_fair, call_later
        self._queues: dict[Hashable, deque[tuple[int, Callback]]] = {}

    def add_segment(self, connection: Hashable, size: int, forward_segment: Callback) -> None:
        is_idle = not self._queues
        self._queues.setdefault(connection if self._is_fair else None, deque()).append((size, forward_segment))
        if is_idle:
            self._start_segment()

    def flush_segments(self) -> None:
        queues, self._queues = self._queues, {}
        for queue in queues.values():
            for _, forward_segment in queue:
                forward_segment()

    def _start_segment(self) -> None:
        if self._queues:
            size, _ = next(iter(self._queues.values()))[0]
            self._call_later(size / self._bytes_per_s, self._finish_segment)

    def _finish_segment(self) -> None:
        if self._queues:
            queue = self._queues.pop(key := next(iter(self._queues)))
            _, forward_segment = queue.popleft()
            if queue:
                self._queues[key] = queue
            self._start_segment()
            forward_segment()
