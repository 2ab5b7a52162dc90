"""Takes the page faults of new memory in another thread.

In a virtual machine whose host backs memory lazily, they cost 5 ms per MiB. A standby that takes over 1 Gbit/s would
spend most of its event loop's time on them until its replay buffers are full. See journal/many-machines.md.
"""

import ctypes
import mmap
import time
from concurrent.futures import Future, ThreadPoolExecutor

_MADV_POPULATE_WRITE = 23  # Since Linux 5.14. It changes no byte, so the event loop may use the memory meanwhile.
_CHUNK_SIZE_BYTES = 1 << 20  # The event loop's own calls of mmap and munmap wait for at most one chunk.

_madvise = ctypes.CDLL(None).madvise  # Unlike mmap.madvise, it releases the GIL.
_madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
_executor = ThreadPoolExecutor(max_workers=2, thread_name_prefix="prefault")


def prefault_memory(memory: mmap.mmap, offset: int, size_bytes: int, time_share: float = 1.0) -> Future[None]:
    """Start to back a range of `memory`, in `time_share` of a thread's time. The range consists of whole MiB."""
    return _executor.submit(_populate_pages, ctypes.c_char.from_buffer(memory, offset), size_bytes, time_share)


def _populate_pages(first_byte: ctypes.c_char, size_bytes: int, time_share: float) -> None:
    """`first_byte` keeps the mapping alive. After an error, each page is faulted in by its first use."""
    for offset in range(0, size_bytes, _CHUNK_SIZE_BYTES):
        start_time_s = time.monotonic()
        if _madvise(ctypes.addressof(first_byte) + offset, _CHUNK_SIZE_BYTES, _MADV_POPULATE_WRITE):
            return
        if time_share < 1:
            time.sleep((time.monotonic() - start_time_s) * (1 / time_share - 1))
