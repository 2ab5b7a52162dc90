"""When the log's last entry arrived, kept across restarts, so that no duration compares two machines' clocks.

The file is never synced. If it is lost or damaged, or names another entry, the time is unknown.
"""

import contextlib
import functools
import os
import time
from pathlib import Path

import msgspec

ARRIVAL_FILE = "last-arrival.json"
_FILE_SIZE_BYTES = 256  # Constant, so that a write needs no truncation, which some file systems would sync.
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class _Arrival(msgspec.Struct, frozen=True):
    epoch_hash: str
    boot_id: str | None
    monotonic_time_s: float
    unix_time_s: float


@functools.cache
def read_boot_id() -> str | None:
    with contextlib.suppress(OSError):
        return _BOOT_ID_PATH.read_text().strip()
    return None


def store_arrival_time(directory: Path, epoch_hash: str, monotonic_time_s: float) -> None:
    arrival = _Arrival(epoch_hash, read_boot_id(), monotonic_time_s, time.time() - time.monotonic() + monotonic_time_s)
    with open(os.open(directory / ARRIVAL_FILE, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(msgspec.json.encode(arrival).ljust(_FILE_SIZE_BYTES))


def load_arrival_time_s(directory: Path, epoch_hash: str) -> float | None:
    """Return the monotonic time. It rests on this machine's wall clock only if the machine has been rebooted."""
    try:
        arrival = msgspec.json.decode((directory / ARRIVAL_FILE).read_bytes(), type=_Arrival)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
    if arrival.epoch_hash != epoch_hash:
        return None
    now_s = time.monotonic()
    if arrival.boot_id is not None and arrival.boot_id == read_boot_id() and arrival.monotonic_time_s <= now_s:
        return arrival.monotonic_time_s
    return now_s - max(0.0, time.time() - arrival.unix_time_s)
