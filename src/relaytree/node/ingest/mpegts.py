"""Cutting an MPEG transport stream (ISO/IEC 13818-1) into frames (sans-I/O).

A frame is a run of whole packets. A new one starts at each picture of the reference stream; see `mpegts_programs`.
A keyframe starts with the PAT and the PMT, so a player can begin at any keyframe. They are repeated if the source did
not send them there, and so are its parameter sets; continuity counters are renumbered accordingly. Each video's
pictures before its first keyframe are discarded, because the viewers of a previous publisher would decode them against
the wrong pictures.
"""

import math
import time
from collections.abc import Callable, Iterable
from itertools import compress
from typing import Any

import msgspec

from relaytree.node.ingest.mpegts_health import StreamHealth, check_packets
from relaytree.node.ingest.mpegts_keyframes import PictureHeaders
from relaytree.node.ingest.mpegts_packets import (
    PACKET_SIZE,
    TICKS_PER_S,
    PacketReader,
    add_to_counter,
    is_unit_start,
    list_payload_pids,
    read_pid,
    split_packets,
)
from relaytree.node.ingest.mpegts_programs import SILENCE_TIMEOUT_S, START_TIMEOUT_S, ProgramMap, Stream
from relaytree.node.ingest.mpegts_scanner import (
    NO_OFFSET,
    NO_PID,
    NO_TIME,
    PID_COUNT,
    find_next_event,
    is_synchronized,
    scan_steady_chunk,
)
from relaytree.node.ingest.mpegts_stream_types import StreamKind
from relaytree.node.ingest.mpegts_tables import TableVersions

NULL_PACKET = b"\x47\x1f\xff\x10" + b"\xff" * (PACKET_SIZE - 4)
MAX_SEGMENT_SIZE_BYTES = (1 << 20) // PACKET_SIZE * PACKET_SIZE

_STREAM_PIDS = range(0x20, 0x1FFF)  # The others carry service information or padding.
# Audio can start at any PES packet, but tables before each would multiply its rate. They are repeated this often.
_AUDIO_KEYFRAME_INTERVAL_S = 1.0
# Video with a longer interval between its timestamps, such as the slides of a radio channel, is not expected to flow.
_MAX_MOTION_INTERVAL_S = 0.25
# The `ProgramMap` sees a picture at least this often, so the chunks that bypass it look like no outage.
_MAX_STEADY_DURATION_S = 1.0
# The units before a picture's first slice wait this long for it, and so do the packets of other streams behind them.
_SLICE_TIMEOUT_S = 0.1


class Segment(msgspec.Struct, frozen=True, gc=False):
    payload: bytes
    is_keyframe: bool
    is_picture_start: bool  # False for the continuation of a PES packet.
    # False for what a multiplexer sends without its input: tables, padding, cues, or the audio of a stopped video.
    has_media: bool
    is_audio: bool  # The reference stream is no video.
    decoding_time_s: float | None  # Of the PES packet that starts here.
    clock_reference_s: float | None  # The last PCR in `payload`.
    has_picture: bool = False  # Of the reference video, from its first keyframe on.
    is_motion_video: bool = False  # That picture is no slide.
    is_radio: bool = False  # The stream lacks no video: it lists none and has had none, or its pictures are slides.


class TransportStreamSegmenter:
    """Holds little more than `MAX_SEGMENT_SIZE_BYTES`, whatever the input."""

    def __init__(self, get_time_s: Callable[[], float] = time.monotonic, versions: TableVersions | None = None) -> None:
        self.health, self._get_time_s = StreamHealth(), get_time_s
        self._reader, self._programs = PacketReader(), ProgramMap(versions or TableVersions())
        self._is_table_pid = _encode_pid_set(self._programs.tables)
        self._unclassified_packets = b""  # From the start of a picture whose headers are incomplete.
        self._slice_deadline_s = math.inf  # For that picture.
        self._parts: list[bytes] = []  # Of the open segment.
        self._size_bytes = 0
        self._is_keyframe = self._is_picture_start = self._has_started = False
        self._has_keyframe_by_pid: dict[int, bool] = {}  # For the video streams that have begun a picture.
        self._has_all_keyframes = True  # `all(_has_keyframe_by_pid.values())`
        self._table_deadline_s = math.inf
        self._reference: Stream | None = None  # Of the latest picture.
        self._is_motion_video, self._keyframe_time_s = False, -math.inf
        self._had_motion_video = False  # As of the latest picture of a video.
        self._decoding_time_s: float | None = None
        self._clock_pid: int | None = None  # The first with a PCR. Other programs have other clocks.
        self._clock_reference_s: float | None = None
        self._inserted_counts: dict[int, int] = {}  # The packets with repeated parameter sets, by PID.
        self._segments: list[Segment] = []
        # Until then `scan_steady_chunk` may take chunks, with these last arguments.
        self._steady_end_s = -math.inf
        self._steady_picture_time_s: float | None = None  # Of the latest one that the `ProgramMap` has not seen.
        self._steady_arguments: tuple[Any, ...] = ()

    @property
    def has_open_segment(self) -> bool:
        return bool(self._parts or self._unclassified_packets)

    def get_health_counts(self) -> dict[str, int]:
        sync_counts = {"sync_losses": self._reader.loss_count, "sync_byte_errors": self._reader.error_count}
        return sync_counts | self.health.get_counts()

    def parse_chunk(self, chunk: bytes) -> list[Segment]:
        """Return the segments that `chunk` completes. Raise `InputError` if no player could use the input."""
        self._segments, now_s = [], self._get_time_s()
        if now_s < self._steady_end_s and self._take_steady_chunk(chunk, now_s):
            return self._segments
        if self._steady_picture_time_s is not None and self._reference is not None:
            self._programs.record_unit_start(self._reference, b"", self._steady_picture_time_s)
        self._steady_end_s, self._steady_picture_time_s = -math.inf, None
        if packets := chunk if self._reader.is_aligned and is_synchronized(chunk) else self._reader.read_packets(chunk):
            check_packets(self.health.state_bytes, packets, now_s)
            if self._table_deadline_s == math.inf:
                self._table_deadline_s = now_s + START_TIMEOUT_S
            self._parse_packets(self._unclassified_packets + packets, now_s, can_wait=True)
            if self._reference is not None:
                self._reference.detector.check_parameters(self._reference.pid, now_s)
                self._allow_steady_chunks(self._reference)
        return self._segments

    def close_segment(self) -> list[Segment]:
        """Return the packets that are held. A video PES packet does not state its length, so a timer calls this."""
        self._segments = []
        if self._unclassified_packets:
            self._parse_packets(self._unclassified_packets, self._get_time_s(), can_wait=False)
        if self._has_started or not self._is_awaiting_tables():
            self._emit_segment()
        return self._segments

    def close_stream(self) -> list[Segment]:
        self._reader.check_end()
        self._slice_deadline_s = self._table_deadline_s = -math.inf
        return self.close_segment()

    def _allow_steady_chunks(self, video: Stream) -> None:
        """They require one program, whose one video is the reference stream and has begun."""
        tables, streams = self._programs.tables, self._programs.media_streams
        if (
            self._reader.is_aligned
            and not self._unclassified_packets
            and self._has_keyframe_by_pid.get(video.pid)
            and len(tables) == 2
            and video.is_video
            and streams[:1] == [video]
            and all(stream.kind is StreamKind.AUDIO for stream in streams[1:])
        ):
            unit_kinds, end_time_s = video.detector.get_plain_picture_rule()
            self._steady_end_s = min(end_time_s, video.expiry_s - SILENCE_TIMEOUT_S + _MAX_STEADY_DURATION_S)
            pids = video.pid, NO_PID if self._clock_pid is None else self._clock_pid
            packets = tables[0].latest_packet, tables[video.pmt_pid].latest_packet
            self._steady_arguments = self.health.state_bytes, self._is_table_pid, unit_kinds, *pids, *packets

    def _take_steady_chunk(self, chunk: bytes, now_s: float) -> bool:
        """Return whether `chunk` has had the effect of `_parse_packets` at a third of the cost."""
        if self._size_bytes + len(chunk) > MAX_SEGMENT_SIZE_BYTES or not chunk:
            return False
        offset, decoding_time, earlier_reference, reference, pat_offset, pmt_offset = scan_steady_chunk(
            chunk, now_s, *self._steady_arguments
        )
        if offset == NO_OFFSET or (video := self._reference) is None:
            return False
        if pat_offset != NO_OFFSET:
            chunk = self._programs.tables[0].convert_repetition(chunk, pat_offset)
        if pmt_offset != NO_OFFSET:
            chunk = self._programs.tables[video.pmt_pid].convert_repetition(chunk, pmt_offset)
        if offset:
            self._append_packets(chunk[:offset])
            if earlier_reference != NO_TIME:
                self._clock_reference_s = earlier_reference / TICKS_PER_S
        if decoding_time != NO_TIME:
            self._start_picture(video, decoding_time, False, now_s)
            self._append_packets(chunk[offset:])
            self._steady_picture_time_s = now_s
            if reference != NO_TIME:
                self._clock_reference_s = reference / TICKS_PER_S
        return True

    def _parse_packets(self, packets: bytes, now_s: float, can_wait: bool) -> None:
        """The packets from `start` to `offset` belong to the open segment. They are not copied until it changes."""
        programs, start, offset = self._programs, 0, 0
        while True:
            offset, pid, clock_reference, decoding_time = find_next_event(packets, offset, self._is_table_pid)
            if offset == len(packets):
                break
            if self._size_bytes + offset - start > MAX_SEGMENT_SIZE_BYTES:
                self._append_packets(packets[start:offset])
                start = offset
            packet = packets[offset : offset + PACKET_SIZE]
            if clock_reference != NO_TIME and self._clock_pid is None:
                self._clock_pid = pid
            if table := programs.tables.get(pid):
                if programs.add_packet(table, packet, now_s):
                    self._is_table_pid, self._clock_pid = _encode_pid_set(programs.tables), None
                    self.health.watch_pids(programs.tables, programs.list_continuous_pids())
                if (output := table.convert_packet(packet)) is not packet:
                    self._append_packets(packets[start:offset] + output)
                    start = offset + PACKET_SIZE
            elif (stream := programs.streams.get(pid)) and not is_unit_start(packet):
                stream.detector.handle_continuation(packet)
            elif stream and stream in programs.media_streams and not stream.detector.skip_pes_packet():
                programs.record_unit_start(stream, packet, now_s)
                is_reference, is_video = stream is programs.select_reference_stream(now_s), stream.is_video
                is_starting = is_video and not self._has_keyframe_by_pid.get(pid)
                if start < offset and (is_reference or is_starting):
                    self._append_packets(packets[start:offset])
                    start = offset
                if is_reference and not is_video:
                    is_due = now_s >= self._keyframe_time_s + _AUDIO_KEYFRAME_INTERVAL_S
                    self._start_picture(stream, decoding_time, is_due or bool(self._find_source_tables(stream)), now_s)
                elif is_reference or is_starting:
                    headers = stream.detector.read_headers(packets, offset)
                    if headers.is_incomplete:
                        self._slice_deadline_s = min(self._slice_deadline_s, now_s + _SLICE_TIMEOUT_S)
                        if can_wait or (now_s < self._slice_deadline_s and headers.is_slice_due):
                            break
                    self._slice_deadline_s = math.inf
                    stream.detector.accept_headers(headers)
                    if not headers.is_continuation:
                        is_keyframe = stream.detector.classify_picture(packet, headers.data, now_s)
                        if is_reference:
                            self._start_picture(stream, decoding_time, is_keyframe, now_s)
                            if is_keyframe:
                                packets = self._complete_keyframe(stream, packets, offset, headers)
                        if is_starting:
                            self._record_first_pictures(pid, is_keyframe)
            if clock_reference != NO_TIME and pid == self._clock_pid:
                self._clock_reference_s = clock_reference / TICKS_PER_S
            offset += PACKET_SIZE
        self._append_packets(packets[start:offset])
        self._unclassified_packets = packets[offset:]

    def _append_packets(self, packets: bytes) -> None:
        while len(packets) > (free_bytes := MAX_SEGMENT_SIZE_BYTES - self._size_bytes):
            self._parts.append(packets[:free_bytes])
            packets = packets[free_bytes:]
            self._emit_segment()
        if packets:
            self._parts.append(packets)
            self._size_bytes += len(packets)

    def _replace_packets(self, packets: bytes) -> None:
        self._parts, self._size_bytes = [packets] if packets else [], len(packets)

    def _record_first_pictures(self, pid: int, is_keyframe: bool) -> None:
        self._has_keyframe_by_pid[pid] = is_keyframe
        self._has_all_keyframes = all(self._has_keyframe_by_pid.values())
        if is_keyframe:
            self._replace_packets(_remove_packets(b"".join(self._parts), pid.__eq__))

    def _start_picture(self, stream: Stream, decoding_time: int, is_keyframe: bool, now_s: float) -> None:
        if is_keyframe:
            tables = self._take_tables(stream)
            self._emit_segment()
            self._replace_packets(tables)
        elif self._is_picture_start or self._holds_continuation():  # Audio or tables need no frame of their own.
            self._emit_segment()
        previous_time_s = self._decoding_time_s
        self._decoding_time_s = None if decoding_time == NO_TIME else decoding_time / TICKS_PER_S
        if stream is not self._reference or previous_time_s is None or self._decoding_time_s is None:
            self._reference, self._is_motion_video = stream, False
        else:
            interval_s = abs(self._decoding_time_s - previous_time_s)
            self._is_motion_video = stream.is_video and interval_s <= _MAX_MOTION_INTERVAL_S
        self._had_motion_video = self._is_motion_video if stream.is_video else self._had_motion_video
        self._is_keyframe, self._is_picture_start = is_keyframe, True
        if is_keyframe:
            self._keyframe_time_s = now_s
            self._has_started |= stream.is_video

    def _holds_continuation(self) -> bool:
        """The end of a PES packet must not begin the next one's frame, which may begin another HLS part."""
        if not self._parts or self._reference is None:
            return False
        return self._reference.pid in list_payload_pids(b"".join(self._parts))

    def _complete_keyframe(self, stream: Stream, packets: bytes, offset: int, headers: PictureHeaders) -> bytes:
        output = stream.detector.complete_keyframe(packets, offset, headers)
        if inserted_count := (len(output) - len(packets)) // PACKET_SIZE:
            self._inserted_counts[stream.pid] = self._inserted_counts.get(stream.pid, 0) + inserted_count
        return output

    def _find_source_tables(self, stream: Stream) -> bytes:
        """Return the PAT and the PMT if they are the last packets held, and otherwise nothing."""
        contents = [packet[4:] for _, section in self._programs.get_sections(stream) for packet in section.packets]
        tail = b"".join(self._parts[-len(contents) :])[-len(contents) * PACKET_SIZE :]
        return tail if [packet[4:] for packet in split_packets(tail)] == contents else b""

    def _take_tables(self, stream: Stream) -> bytes:
        if tables := self._find_source_tables(stream):
            self._replace_packets(b"".join(self._parts)[: -len(tables)])
            return tables
        return b"".join(table.repeat_section(section.data) for table, section in self._programs.get_sections(stream))

    def _lists_video(self) -> bool:
        return any(stream.is_video for stream in self._programs.media_streams)

    def _has_picture(self, payload: bytes) -> bool:
        if (video := self._reference) is None or not self._has_keyframe_by_pid.get(video.pid):
            return False
        return self._is_picture_start or video.pid in list_payload_pids(payload)

    def _has_media(self, payload: bytes) -> bool:
        """For a `payload` without a picture."""
        if self._is_motion_video:
            return False
        pids, streams = list_payload_pids(payload), self._programs.media_streams
        if streams:
            return any(stream.pid in pids for stream in streams)
        return any(pid in _STREAM_PIDS and pid not in self._programs.tables for pid in pids)

    def _emit_segment(self) -> None:
        payload = b"".join(self._parts)
        if not self._has_started:
            payload = _remove_packets(payload, self._may_be_video)
        elif not self._has_all_keyframes:
            payload = _remove_packets(payload, self._is_awaiting_keyframe)
        if counts := self._inserted_counts:
            packets = split_packets(payload)
            payload = b"".join(add_to_counter(packet, counts.get(read_pid(packet), 0)) for packet in packets)
        if payload:
            has_picture = self._has_picture(payload)
            segment = Segment(
                payload,
                self._is_keyframe,
                self._is_picture_start,
                has_picture or self._is_picture_start or self._has_media(payload),
                self._reference is not None and not self._reference.is_video,
                self._decoding_time_s if self._is_picture_start else None,
                self._clock_reference_s,
                has_picture,
                has_picture and self._is_motion_video,
                not self._had_motion_video and (self._has_started or not self._lists_video()),
            )
            self._segments.append(segment)
        self._parts, self._size_bytes, self._clock_reference_s = [], 0, None
        self._is_keyframe = self._is_picture_start = False

    def _is_awaiting_keyframe(self, pid: int) -> bool:
        stream = self._programs.streams.get(pid)
        return stream is not None and stream.is_video and not self._has_keyframe_by_pid.get(pid)

    def _may_be_video(self, pid: int) -> bool:
        if pid in self._programs.streams:
            return self._is_awaiting_keyframe(pid)
        return pid in _STREAM_PIDS and pid not in self._programs.tables and self._is_awaiting_tables()

    def _is_awaiting_tables(self) -> bool:
        """Return whether a table that is still due may list further video."""
        return not self._programs.is_complete and self._get_time_s() < self._table_deadline_s


def _remove_packets(payload: bytes, is_removed: Callable[[int], bool]) -> bytes:
    """Return `payload` without the packets for whose PID `is_removed` holds."""
    headers = list(zip(payload[1::PACKET_SIZE], payload[2::PACKET_SIZE], strict=True))
    is_kept = {header: not is_removed(read_pid(bytes(header), 0)) for header in set(headers)}
    offsets = compress(range(0, len(payload), PACKET_SIZE), map(is_kept.__getitem__, headers))
    return b"".join(payload[offset : offset + PACKET_SIZE] for offset in offsets)


def _encode_pid_set(pids: Iterable[int]) -> bytes:
    flags = bytearray(PID_COUNT)
    for pid in pids:
        flags[pid] = True
    return bytes(flags)
