"""Signal dispositions, and Linux's prctl(2)."""

import ctypes
import signal

_PR_SET_PDEATHSIG = 1
call_prctl = ctypes.CDLL(None).prctl


def set_parent_death_signal() -> None:
    """Make the kernel kill this process, even while it is stopped, when the thread that started it exits."""
    call_prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def ignore_group_signals() -> None:
    """A terminal or a service manager signals the whole process group; a worker ends with its parent instead."""
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
