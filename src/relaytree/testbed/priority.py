"""The CPU share of the processes that serve a whole local cluster.

Linux divides a saturated machine equally between sessions. An emulator, a load worker or a planner needs ten times the
CPU of a lightly loaded node, so with equal shares they would be the first to wait. See journal/local-cluster.md.
"""

import contextlib
from pathlib import Path

_NICE_VALUE = -10  # Nine times the default weight.


def raise_session_priority() -> None:
    """Raise the weight of the caller's session. Without CAP_SYS_NICE it keeps the default weight."""
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text(str(_NICE_VALUE))
