"""Linux's prctl(2)."""

import ctypes
import signal

_PR_SET_PDEATHSIG = 1
call_prctl = ctypes.CDLL(None).prctl


def set_parent_death_signal() -> None:
    """Make the kernel kill this process, even while it is stopped, when the thread that started it exits."""
    call_prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
