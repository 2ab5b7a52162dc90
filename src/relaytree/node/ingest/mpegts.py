"""Cutting an MPEG transport stream (ISO/IEC 13818-1) into frames (sans-I/O).

A frame is a run of whole packets. A new one starts at each PES packet of the reference stream; see `mpegts_programs`.
A keyframe starts with the PAT and the PMT, so a player can begin at any keyframe. They are repeated if the source did
not send them there, and so are its parameter sets; continuity counters are renumbered accordingly. Each video's
pictures before its first keyframe are discarded, because the viewers of a previous publisher would decode them against
the wrong pictures.
"""

import math
import re
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from relaytree.node.ingest.mpegts_packets import (
    PACKET_SIZE,
    PacketReader,
    add_to_counter,
    is_unit_start,
    list_payload_pids,
    read_clock_reference_s,
    read_decoding_time_s,
    read_pid,
    split_packets,
)
from relaytree.node.ingest.mpegts_programs import START_TIMEOUT_S, ProgramMap, Stream
from relaytree.node.ingest.mpegts_tables import TableVersions

NULL_PACKET = b"\x47\x1f\xff\x10" + b"\xff" * (PACKET_SIZE - 4)
MAX_SEGMENT_SIZE_BYTES = (1 << 20) // PACKET_SIZE * PACKET_SIZE

_STREAM_PIDS = range(0x20, 0x1FFF)  # The others carry service information or padding.
# Audio can start at any PES packet, but tables before each would multiply its rate. They are repeated this often.
_AUDIO_KEYFRAME_INTERVAL_S = 1.0
# Video with a longer interval between its timestamps, such as the slides of a radio channel, is not expected to flow.
_MAX_MOTION_INTERVAL_S = 0.25


class Segment(NamedTuple):
    payload: bytes
    is_keyframe: bool
    is_picture_start: bool  # False for the continuation of a PES packet.
    # False for what a multiplexer sends without its input: tables, padding, cues, or the audio of a stopped video.
    has_media: bool
    is_audio: bool  # The reference stream is no video.
    decoding_time_s: float | None  # Of the PES packet that starts here.
    clock_reference_s: float | None  # The last PCR in `payload`.


class TransportStreamSegmenter:
    """Holds little more than `MAX_SEGMENT_SIZE_BYTES`, whatever the input."""

    def __init__(self, get_time_s: Callable[[], float] = time.monotonic, versions: TableVersions | None = None) -> None:
        self._get_time_s = get_time_s
        self._reader, self._programs = PacketReader(), ProgramMap(versions or TableVersions())
        self._plain_run_pattern = _compile_plain_run_pattern(self._programs.tables)
        self._unclassified_packets = b""  # From the start of a picture whose headers are incomplete.
        self._payload = bytearray()
        self._is_keyframe = self._is_picture_start = self._has_started = False
        self._has_keyframe_by_pid: dict[int, bool] = {}  # For the video streams that have begun a picture.
        self._table_deadline_s = math.inf
        self._reference: Stream | None = None  # Of the latest picture.
        self._is_motion_video, self._keyframe_time_s = False, -math.inf
        self._decoding_time_s: float | None = None
        self._clock_pid: int | None = None  # The first with a PCR. Other programs have other clocks.
        self._clock_reference_s: float | None = None
        self._inserted_counts: dict[int, int] = {}  # The packets with repeated parameter sets, by PID.
        self._segments: list[Segment] = []

    @property
    def has_open_segment(self) -> bool:
        return bool(self._payload or self._unclassified_packets)

    def parse_chunk(self, chunk: bytes) -> list[Segment]:
        """Return the segments that `chunk` completes. Raise `InputError` if no player could use the input."""
        self._segments = []
        if packets := self._reader.read_packets(chunk):
            self._table_deadline_s = min(self._table_deadline_s, self._get_time_s() + START_TIMEOUT_S)
            self._parse_packets(self._unclassified_packets + packets, can_wait=True)
            if self._reference is not None:
                self._reference.detector.check_parameters(self._reference.pid, self._get_time_s())
        return self._segments

    def close_segment(self) -> list[Segment]:
        """Return the packets that are held. A video PES packet does not state its length, so a timer calls this."""
        self._segments = []
        self._parse_packets(self._unclassified_packets, can_wait=False)
        self._emit_segment()
        return self._segments

    def close_stream(self) -> list[Segment]:
        self._reader.check_end()
        return self.close_segment()

    def _parse_packets(self, packets: bytes, can_wait: bool) -> None:
        programs, now_s, offset = self._programs, self._get_time_s(), 0
        while offset < len(packets):
            if run := self._plain_run_pattern.match(packets, offset):
                self._append_packets(memoryview(packets)[offset : run.end()])
                offset = run.end()
                continue
            packet = packets[offset : offset + PACKET_SIZE]
            pid = read_pid(packet)
            if (clock_reference_s := read_clock_reference_s(packet)) is not None and self._clock_pid in (None, pid):
                self._clock_pid = pid
            if table := programs.tables.get(pid):
                if programs.add_packet(table, packet, now_s):
                    self._plain_run_pattern, self._clock_pid = _compile_plain_run_pattern(programs.tables), None
                packet = table.convert_packet(packet)
            elif (stream := programs.streams.get(pid)) and not is_unit_start(packet):
                stream.detector.handle_continuation(packet)
            elif stream and stream in programs.media_streams:
                programs.record_unit_start(stream, packet, now_s)
                is_reference = stream is programs.select_reference_stream(now_s)
                is_starting = stream.is_video and not self._has_keyframe_by_pid.get(pid)
                if is_reference and not stream.is_video:
                    is_due = now_s >= self._keyframe_time_s + _AUDIO_KEYFRAME_INTERVAL_S
                    self._start_picture(stream, packet, is_due or bool(self._find_source_tables(stream)), now_s)
                elif is_reference or is_starting:
                    headers, is_incomplete = stream.detector.read_headers(packets, offset)
                    if is_incomplete and can_wait:
                        break
                    is_keyframe = stream.detector.classify_picture(packet, headers, now_s)
                    if is_reference:
                        self._start_picture(stream, packet, is_keyframe, now_s)
                        if is_keyframe:
                            packets = self._complete_keyframe(stream, packets, offset, headers)
                            packet = packets[offset : offset + PACKET_SIZE]
                    if is_starting:
                        self._has_keyframe_by_pid[pid] = is_keyframe
                        if is_keyframe:
                            self._payload = bytearray(_remove_packets(bytes(self._payload), pid.__eq__))
            if clock_reference_s is not None and pid == self._clock_pid:
                self._clock_reference_s = clock_reference_s
            self._append_packets(packet)
            offset += PACKET_SIZE
        self._unclassified_packets = packets[offset:]

    def _append_packets(self, packets: bytes | memoryview) -> None:
        while len(packets) > (free_bytes := MAX_SEGMENT_SIZE_BYTES - len(self._payload)):
            self._payload += packets[:free_bytes]
            packets = packets[free_bytes:]
            self._emit_segment()
        self._payload += packets

    def _start_picture(self, stream: Stream, packet: bytes, is_keyframe: bool, now_s: float) -> None:
        tables = self._take_tables(stream) if is_keyframe else b""
        if self._is_picture_start or is_keyframe:  # Audio or tables need no frame of their own.
            self._emit_segment()
        self._payload += tables
        previous_time_s, self._decoding_time_s = self._decoding_time_s, read_decoding_time_s(packet)
        if stream is not self._reference or previous_time_s is None or self._decoding_time_s is None:
            self._reference, self._is_motion_video = stream, False
        else:
            interval_s = abs(self._decoding_time_s - previous_time_s)
            self._is_motion_video = stream.is_video and interval_s <= _MAX_MOTION_INTERVAL_S
        self._is_keyframe, self._is_picture_start = is_keyframe, True
        if is_keyframe:
            self._keyframe_time_s = now_s
            self._has_started |= stream.is_video

    def _complete_keyframe(self, stream: Stream, packets: bytes, offset: int, headers: bytes) -> bytes:
        output = stream.detector.complete_keyframe(packets, offset, headers)
        if inserted_count := (len(output) - len(packets)) // PACKET_SIZE:
            self._inserted_counts[stream.pid] = self._inserted_counts.get(stream.pid, 0) + inserted_count
        return output

    def _find_source_tables(self, stream: Stream) -> bytes:
        """Return the PAT and the PMT if they are the last packets held, and otherwise nothing."""
        contents = [packet[4:] for _, section in self._programs.get_sections(stream) for packet in section.packets]
        tail = bytes(self._payload[-len(contents) * PACKET_SIZE :])
        return tail if [packet[4:] for packet in split_packets(tail)] == contents else b""

    def _take_tables(self, stream: Stream) -> bytes:
        if tables := self._find_source_tables(stream):
            del self._payload[-len(tables) :]
            return tables
        return b"".join(table.repeat_section(section.data) for table, section in self._programs.get_sections(stream))

    def _has_media(self, payload: bytes) -> bool:
        pids, streams = list_payload_pids(payload), self._programs.media_streams
        if self._is_motion_video and self._reference is not None:
            return self._reference.pid in pids
        if streams:
            return any(stream.pid in pids for stream in streams)
        return any(pid in _STREAM_PIDS and pid not in self._programs.tables for pid in pids)

    def _emit_segment(self) -> None:
        payload = bytes(self._payload)
        if not self._has_started:
            payload = _remove_packets(payload, self._may_be_video)
        elif not all(self._has_keyframe_by_pid.values()):
            payload = _remove_packets(payload, self._is_awaiting_keyframe)
        if counts := self._inserted_counts:
            packets = split_packets(payload)
            payload = b"".join(add_to_counter(packet, counts.get(read_pid(packet), 0)) for packet in packets)
        if payload:
            segment = Segment(
                payload,
                self._is_keyframe,
                self._is_picture_start,
                self._is_picture_start or self._has_media(payload),
                self._reference is not None and not self._reference.is_video,
                self._decoding_time_s if self._is_picture_start else None,
                self._clock_reference_s,
            )
            self._segments.append(segment)
        self._clock_reference_s = None
        self._payload, self._is_keyframe, self._is_picture_start = bytearray(), False, False

    def _is_awaiting_keyframe(self, pid: int) -> bool:
        stream = self._programs.streams.get(pid)
        return stream is not None and stream.is_video and not self._has_keyframe_by_pid.get(pid)

    def _may_be_video(self, pid: int) -> bool:
        if pid in self._programs.streams:
            return self._is_awaiting_keyframe(pid)
        return pid in _STREAM_PIDS and pid not in self._programs.tables and self._get_time_s() < self._table_deadline_s


def _remove_packets(payload: bytes, is_removed: Callable[[int], bool]) -> bytes:
    """Return `payload` without the packets for whose PID `is_removed` holds."""
    return b"".join(packet for packet in split_packets(payload) if not is_removed(read_pid(packet)))


def _compile_plain_run_pattern(table_pids: Iterable[int]) -> re.Pattern[bytes]:
    """Match packets that only continue a payload: no unit start, no adaptation field and no table. Most are such."""
    table_headers = b"|".join(re.escape(pid.to_bytes(2)) for pid in table_pids)
    return re.compile(rb"(?:\x47(?!%b)[\x00-\x1f].[\x10-\x1f\x90-\x9f\xd0-\xdf].{184})++" % table_headers, re.DOTALL)
