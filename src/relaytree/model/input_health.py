"""The health of each channel's input, which origins report and planners list."""

from typing import Literal

import msgspec

# The first-priority errors of ETSI TR 101 290, and the loss of datagrams.
ERROR_NAMES = (
    "sync_losses",
    "sync_byte_errors",
    "pat_errors",
    "continuity_errors",
    "pmt_errors",
    "pid_errors",
    "lost_datagrams",
    "overflow_datagrams",
)
# These damage no stream by themselves.
EVENT_NAMES = "stalls", "reordered_datagrams", "duplicate_datagrams", "rejected_datagrams"
RECENT_DURATION_S = 10.0

# `absent`: no publisher. `failed`: no publisher, and the origin cannot listen on the input URL.
InputState = Literal["active", "standby", "stalled", "absent", "failed"]


class InputHealth(msgspec.Struct, frozen=True, array_like=True):
    """One role of one channel at one origin."""

    channel: int
    role: str
    protocol: str | None
    state: InputState
    sender: str | None
    recent_errors: tuple[str, ...]  # Those of `ERROR_NAMES` that occurred within `RECENT_DURATION_S`.
    has_repeated_errors: bool  # Two were over a second apart, or a PID has been missing for several.
    message: str  # Why the origin cannot listen, or has recently rejected a publisher.
    bitrate_kbps: int = 0
    counts: dict[str, int] = {}  # Since the origin's start, without zeros.
    has_failed_url: bool = False  # The origin cannot listen, even if another publisher is connected.


def decode_inputs(data: bytes) -> list[InputHealth]:
    """`data` is `NodeReport.input_health`, which frontends do not validate."""
    try:
        return msgspec.msgpack.decode(data, type=list[InputHealth])
    except (msgspec.DecodeError, UnicodeDecodeError):  # Also for the empty default.
        return []
