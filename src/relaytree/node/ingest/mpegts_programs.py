"""The elementary streams that a transport stream's PAT and PMTs list, and which of them defines the keyframes."""

import math
from dataclasses import dataclass

from relaytree.node.ingest.mpegts_keyframes import KeyframeDetector
from relaytree.node.ingest.mpegts_packets import get_payload, read_pid
from relaytree.node.ingest.mpegts_stream_types import StreamKind, identify_pes_packet, identify_stream
from relaytree.node.ingest.mpegts_tables import Section, Table, TableVersions

# A listed table or stream is absent if it has not begun by then. Tables repeat within 0.5 s (ETSI TR 101 290).
START_TIMEOUT_S = 1.0
# A stream that has begun is absent after this long without a PES packet. Radio may have a picture every few seconds.
SILENCE_TIMEOUT_S = 5.0
_MIN_OUTAGE_S = SILENCE_TIMEOUT_S / 2  # Without a PES packet of any stream.

_PAT_PID = 0
_PAT_TABLE_ID, _PMT_TABLE_ID = 0, 2
_UNKNOWN = StreamKind.UNKNOWN  # An attribute of an enumeration takes a function call.


@dataclass(eq=False, slots=True)
class Stream:
    pid: int
    codec: int
    kind: StreamKind
    pmt_pid: int
    program_number: bytes
    detector: KeyframeDetector
    expiry_s: float  # When the stream counts as absent.
    is_video: bool = False

    def set_kind(self, kind: StreamKind) -> None:
        self.kind, self.is_video = kind, kind is StreamKind.VIDEO

    def __post_init__(self) -> None:
        self.set_kind(self.kind)


class ProgramMap:
    def __init__(self, versions: TableVersions) -> None:
        self.tables = {_PAT_PID: Table(_PAT_PID, _PAT_TABLE_ID, versions)}
        self.streams: dict[int, Stream] = {}  # By PID.
        # Those that can be the reference stream: by kind, and then in the order of the tables.
        self.media_streams: list[Stream] = []
        self.is_complete = False  # The PAT and all of its PMTs have arrived.
        self._versions = versions
        self._pmt_pids: dict[bytes, int] = {}  # By program_number.
        self._pmt_deadline_s: float | None = None  # None if every listed PMT has arrived.
        self._input_time_s = math.inf  # Of the latest PES packet.

    def add_packet(self, table: Table, packet: bytes, now_s: float) -> bool:
        """Return whether `packet` changed a table."""
        section = table.add_packet(packet)
        if section is None:
            return False
        if table.pid == _PAT_PID:
            self._load_pat(section)
            self._pmt_deadline_s = now_s + START_TIMEOUT_S
        self._load_streams(now_s)
        return True

    def record_unit_start(self, stream: Stream, packet: bytes, now_s: float) -> None:
        """An outage of the whole source makes no stream absent. The first to return would become the reference."""
        if (outage_s := now_s - self._input_time_s) > _MIN_OUTAGE_S:
            for listed_stream in self.streams.values():
                listed_stream.expiry_s += outage_s
        self._input_time_s, stream.expiry_s = now_s, now_s + SILENCE_TIMEOUT_S
        if stream.kind is _UNKNOWN and (kind := identify_pes_packet(get_payload(packet))) != stream.kind:
            stream.set_kind(kind)
            self._sort_streams()

    def select_reference_stream(self, now_s: float) -> Stream | None:
        """Return the first stream that is present, unless a PMT that is still due may list video before it."""
        for stream in self.media_streams:
            if stream.expiry_s > now_s:
                is_pmt_due = self._pmt_deadline_s is not None and now_s < self._pmt_deadline_s
                return None if is_pmt_due and not stream.is_video else stream
        return None

    def list_continuous_pids(self) -> list[int]:
        """Return the PIDs of the streams that the PMTs declare as video or audio."""
        return [stream.pid for stream in self.media_streams if stream.kind <= StreamKind.AUDIO]

    def get_sections(self, stream: Stream) -> list[tuple[Table, Section]]:
        """Return the PAT and the PMT through which a player finds `stream`."""
        pat, pmt = self.tables[_PAT_PID], self.tables[stream.pmt_pid]
        (pat_section,) = pat.sections.values()
        return [(pat, pat_section), (pmt, pmt.sections[stream.program_number])]

    def _load_pat(self, section: Section) -> None:
        body, pat = section.body, self.tables[_PAT_PID]
        pat.sections = {section.extension: section}  # Another transport_stream_id replaces the previous one.
        self._pmt_pids = {body[index : index + 2]: read_pid(body, index + 2) for index in range(0, len(body) - 3, 4)}
        self._pmt_pids.pop(b"\0\0", None)  # The network information table.
        tables = {
            pid: self.tables.get(pid) or Table(pid, _PMT_TABLE_ID, self._versions) for pid in self._pmt_pids.values()
        }
        self.tables = tables | {_PAT_PID: pat}

    def _load_streams(self, now_s: float) -> None:
        streams: dict[int, Stream] = {}
        is_complete = True
        for program_number, pmt_pid in self._pmt_pids.items():
            if (section := self.tables[pmt_pid].sections.get(program_number)) is None:
                is_complete = False
                continue
            body = section.body
            offset = 4 + (int.from_bytes(body[2:4]) & 0x0FFF)
            while offset + 5 <= len(body):
                pid, end = (
                    read_pid(body, offset + 1),
                    offset + 5 + (int.from_bytes(body[offset + 3 : offset + 5]) & 0xFFF),
                )
                kind, codec = identify_stream(body[offset], body[offset + 5 : end])
                detector, expiry_s = KeyframeDetector(codec), now_s + START_TIMEOUT_S
                if (previous := self.streams.get(pid)) is not None and previous.codec == codec:
                    detector, expiry_s = previous.detector, previous.expiry_s
                    kind = previous.kind if kind is _UNKNOWN else kind
                streams.setdefault(pid, Stream(pid, codec, kind, pmt_pid, program_number, detector, expiry_s))
                offset = end
        self.streams, self.is_complete = streams, is_complete
        self._sort_streams()
        if is_complete:
            self._pmt_deadline_s = None

    def _sort_streams(self) -> None:
        streams = sorted(self.streams.values(), key=lambda stream: stream.kind)
        self.media_streams = [stream for stream in streams if stream.kind is not StreamKind.DATA] or streams
