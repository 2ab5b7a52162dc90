"""Reads the PES packets and the parameter sets of a part (ISO/IEC 13818-1, 2.4.3)."""

import itertools
import re
from typing import NamedTuple

import numpy as np

from relaytree.node.ingest.mpegts_packets import PACKET_SIZE

_COLUMNS = np.arange(PACKET_SIZE, dtype=np.int16)
_PES_HEADER_SIZE = 9
# The VPS, SPS and PPS of H.265, and the SPS and PPS of H.264.
_PARAMETER_SET = re.compile(
    rb"\0\0\x01(?:[\x40\x42\x44]\x01|[\x27\x47\x67\x28\x48\x68][^\x01]).*?(?=\0{2,}\x01|\Z)", re.DOTALL
)


class PesPacket(NamedTuple):
    data: bytes  # Without its header.
    # In ticks. None without a timestamp, and for the remainder of a packet that began before.
    presentation_time: int | None = None
    decoding_time: int | None = None


def read_pes_packets(media: bytes, pid: int) -> list[PesPacket]:
    rows = np.frombuffer(media, np.uint8).reshape(-1, PACKET_SIZE)
    rows = rows[(rows[:, 1] & 0x1F == pid >> 8) & (rows[:, 2] == pid & 0xFF) & (rows[:, 3] & 0x10 != 0)]
    header_sizes = np.where(rows[:, 3] & 0x20, rows[:, 4].astype(np.int16) + 5, 4).clip(max=PACKET_SIZE)
    data = rows[header_sizes[:, None] <= _COLUMNS].tobytes()
    offsets = np.append(0, (PACKET_SIZE - header_sizes).cumsum())
    starts = [*offsets[:-1][rows[:, 1] & 0x40 != 0].tolist(), len(data)]
    remainder = [PesPacket(data[: starts[0]])] if starts[0] else []
    return remainder + [_parse_pes_packet(data[start:end]) for start, end in itertools.pairwise(starts)]


def _parse_pes_packet(data: bytes) -> PesPacket:
    if len(data) < _PES_HEADER_SIZE:
        return PesPacket(b"")
    payload = data[_PES_HEADER_SIZE + data[8] :]
    if not data[7] & 0x80:
        return PesPacket(payload)
    presentation_time = _read_timestamp(data[9:14])
    return PesPacket(payload, presentation_time, _read_timestamp(data[14:19]) if data[7] & 0x40 else presentation_time)


def _read_timestamp(data: bytes) -> int:
    value = int.from_bytes(data)
    return (value >> 33 & 7) << 30 | (value >> 17 & 0x7FFF) << 15 | value >> 1 & 0x7FFF


def extract_parameter_sets(data: bytes) -> bytes:
    """Return those of the byte stream `data`, with their start codes."""
    return b"".join(b"\0" + unit for unit in _PARAMETER_SET.findall(data))
