"""What the publishers and viewers of one load worker observed, apart from frames."""

from pathlib import Path
from typing import Literal

import msgspec

# closed: by the viewer. refused: an HTTP error. ended: an `end` record. lost: the connection failed or was cut short.
# redirected: the same viewer's next request goes to the edge that the answer named.
RequestOutcome = Literal["closed", "refused", "ended", "lost", "redirected"]


class GapRecord(msgspec.Struct, frozen=True, gc=False):
    time_s: float
    frame_count: int  # The frames that the request had received before this marker.
    first_sequence: int
    last_sequence: int
    reason: str


class LateRecord(msgspec.Struct, frozen=True, gc=False):
    time_s: float
    frame_count: int  # The frames that the request had received before this record.
    is_late: bool
    delay_ms: int


class ViewerRequest(msgspec.Struct, omit_defaults=True, gc=False):
    """One GET of a channel's frames."""

    number: int
    channel: int
    edge: int
    start_time_s: float
    after_sequence: int | None = None
    is_retry: bool = False  # The same viewer's previous request was refused, ended, lost or redirected.
    status: int | None = None
    end_time_s: float = 0.0
    outcome: RequestOutcome = "closed"
    reason: str = ""
    message: str = ""
    gaps: list[GapRecord] = []
    late_records: list[LateRecord] = []
    keepalive_times_s: list[float] = []
    failed_patch_times_s: list[float] = []
    demand_edge: int | None = None  # The edge of the viewer's rows in demand.csv, if it differs from `edge`.

    def get_demand_pair(self) -> tuple[int, int]:
        return self.channel, self.edge if self.demand_edge is None else self.demand_edge


class HlsPart(msgspec.Struct, array_like=True, gc=False):
    edge: int
    segment_index: int
    part_index: int
    discontinuity_index: int
    list_time_s: float  # When the viewer first got a playlist with it.
    is_gap: bool
    checksum: int = 0
    frames: list[tuple[int, int]] = []  # The number and the checksum of each.


class HlsFailure(msgspec.Struct, frozen=True, gc=False):
    time_s: float
    edge: int
    status: int | None  # None if the connection failed.
    reason: str


class HlsViewerRecord(msgspec.Struct, gc=False):
    """One period of a pair's demand."""

    channel: int
    edge: int
    start_time_s: float
    end_time_s: float = 0.0
    sessions: list[tuple[float, list[int]]] = []  # When each began, and the edges that its playlist listed.
    parts: list[HlsPart] = []
    failures: list[HlsFailure] = []


class PublisherConnection(msgspec.Struct, gc=False):
    """One PUT of a channel's frames, which carried its origin's frames from `first_frame_number` to the next PUT."""

    channel: int
    first_frame_number: int
    start_time_s: float
    end_time_s: float = 0.0
    error: str = ""  # Empty if the publisher closed it at the end of the run.
    is_backup: bool = False  # It went to the channel's backup origin.
    max_frame_size_bytes: int = 0  # 0 if it sent no frame, and in the histories of earlier releases.


class WorkerHistory(msgspec.Struct):
    """Written when the worker finishes, so its absence shows that the worker's tables are incomplete."""

    requests: list[ViewerRequest] = []  # Indexed by `number`.
    publisher_connections: list[PublisherConnection] = []
    has_late_records: bool = False  # False in the histories of the releases that had no such record.
    hls_viewers: list[HlsViewerRecord] = []


def get_worker_history_path(directory: Path, worker_name: str) -> Path:
    return directory / "load" / f"{worker_name}.json"
