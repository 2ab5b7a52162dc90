"""Binary tables: files of fixed-size little-endian rows, appended with `struct` and read with numpy."""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

_WRITE_BUFFER_SIZE_BYTES = 1 << 16


class TableFormat:
    """`field_codes` maps each field name to its `struct` format character."""

    def __init__(self, path_template: str, **field_codes: str) -> None:
        self._path_template = path_template
        self.dtype = np.dtype([(name, f"<{code}") for name, code in field_codes.items()])
        self.pack_row = struct.Struct("<" + "".join(field_codes.values())).pack

    def get_path(self, directory: Path, writer_name: str) -> Path:
        return directory / self._path_template.format(writer_name)

    def list_paths(self, directory: Path) -> list[Path]:
        return sorted(directory.glob(self._path_template.format("*")))

    def open_file(self, directory: Path, writer_name: str) -> BinaryIO:
        """Return a buffered file for the results of `pack_row`. The caller closes it."""
        return self.get_path(directory, writer_name).open("ab", buffering=_WRITE_BUFFER_SIZE_BYTES)

    def read_rows(self, path: Path) -> NDArray[Any]:
        return np.fromfile(path, self.dtype)


# `byte_count` bytes of TCP payload went from node index `source` to node index `target`. They were sent no earlier
# than `earliest_time_s`, when the emulator last saw the socket empty, and no later than `read_time_s`.
LINK_BYTES = TableFormat("links/{}.bin", source="H", target="H", byte_count="I", earliest_time_s="d", read_time_s="d")

# `frame_number` counts a channel's frames from 0, and `checksum` is the CRC-32 of the payload.
# `flags` has the record's keyframe flag, and BACKUP_FLAG if the frame went to the backup origin.
BACKUP_FLAG = 0x80
PUBLISHED_FRAMES = TableFormat(
    "load/{}.published", channel="H", frame_number="I", checksum="I", flags="B", send_time_s="d"
)

# `request` is the `number` of one of the same worker's ViewerRequests. `frame_number` is read from the payload.
RECEIVED_FRAMES = TableFormat(
    "load/{}.received", request="I", sequence="Q", frame_number="I", checksum="I", flags="B", receive_time_s="d"
)

# A timer that was due at `time_s - lag_s` ran at `time_s`.
SCHEDULING_LAG = TableFormat("lag/{}.bin", time_s="d", lag_s="f")


def group_rows(rows: NDArray[Any], keys: NDArray[Any]) -> Iterator[tuple[int, NDArray[Any]]]:
    """Yield each distinct value of `keys` with its rows, in their original order."""
    if not len(rows):
        return
    # numpy's stable sort is a radix sort for keys of up to 16 bits.
    keys = keys.astype(np.min_scalar_type(keys.max()))
    order = np.argsort(keys, kind="stable")
    for indexes in np.split(order, np.flatnonzero(np.diff(keys[order])) + 1):
        yield int(keys[indexes[0]]), rows.take(indexes)
