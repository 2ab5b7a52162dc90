"""Signal dispositions, Linux's prctl(2), and the allocator's options."""

import ctypes
import signal

_PR_SET_PDEATHSIG = 1
_M_TRIM_THRESHOLD, _M_MMAP_MAX = -1, -4
_MAX_RETAINED_BYTES = 1 << 30
call_prctl = ctypes.CDLL(None).prctl


def set_parent_death_signal() -> None:
    """Make the kernel kill this process, even while it is stopped, when the thread that started it exits."""
    call_prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def retain_freed_memory() -> None:
    """Make glibc reuse the memory of large arrays. Each new mapping costs page faults, which exceed a copy's time."""
    if (set_allocator_option := getattr(ctypes.CDLL(None), "mallopt", None)) is not None:
        set_allocator_option(_M_MMAP_MAX, 0)
        set_allocator_option(_M_TRIM_THRESHOLD, _MAX_RETAINED_BYTES)


def ignore_group_signals() -> None:
    """A terminal or a service manager signals the whole process group; a worker ends with its parent instead."""
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
