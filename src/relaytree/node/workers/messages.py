"""Commands from the relay process to a worker, and the worker's events. Both sides read the same monotonic clock.

A command with `connection_id` or `pid` goes to that one worker process, and any other to all of them.
"""

import msgspec

from relaytree.model.refusal import Refusal
from relaytree.node.workers.hls_messages import HlsCommand, HlsEvent

# A worker stops reading a connection after this many bytes, until `ResumeReading`.
READ_WINDOW_BYTES = 8 << 10

# A whole record: itself within one process, and otherwise its offset in the `FrameStore`.
RecordReference = memoryview | int


class _Message(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class SetCertificate(_Message):
    pem: bytes


class Adopt(_Message):
    """The descriptors are in the next message of the descriptor socket of process `pid`."""

    pid: int
    connection_ids: list[int]


class Write(_Message):
    connection_id: int
    data: bytes


class ResumeReading(_Message):
    connection_id: int


class Close(_Message):
    """Close the connection after its output."""

    connection_id: int


class StreamFormat(msgspec.Struct, frozen=True, array_like=True, gc=False):
    is_chunked: bool
    record_offset: int  # The viewer gets each record from this offset.
    channel: int
    frame_interval_s: float
    rate_kbps: float


class StartStream(_Message):
    """The response headers have been written. `cached_output` has the records, and other bytes, that begin the body."""

    connection_id: int
    format: StreamFormat
    cached_output: list[RecordReference | tuple[bytes]]


class SetGroup(_Message):
    """The stream gets the records of this group from now on, or of none."""

    connection_id: int
    group_id: int | None


class WriteRecords(_Message):
    """`records` is that of `steady_feeds.WriteRecords`. Offsets refer to `memory`, or else to the `FrameStore`."""

    records: list[int]
    memory: memoryview | None = None


class WriteToStream(_Message):
    connection_id: int
    data: bytes


class EndStream(_Message):
    """Replace the queued output by `data`. It may have waited through a pause, and the viewer resumes before it."""

    connection_id: int
    data: bytes


class RequestReport(_Message):
    number: int


class Received(_Message):
    connection_id: int
    data: bytes


class Closed(_Message):
    connection_id: int


class StreamFailed(_Message):
    """The worker writes no more frames to the stream, and waits for `EndStream`."""

    connection_id: int
    refusal: Refusal


class LateChannel(msgspec.Struct, array_like=True, gc=False):
    delay_ms: int
    start_time_s: float  # The earliest of the streams that are late now, or infinity.


class Congestion(msgspec.Struct, array_like=True, gc=False):
    """The lists have connection ids. They are complete unless a sample has shown little congestion."""

    stream_count: int = 0
    congested_ids: list[int] = []  # Their live output waits for the network.
    starting_ids: list[int] = []  # Their cached frames have not all been written.
    hls_count: int = 0  # The connections with a recent request of an HLS session.
    congested_hls_count: float = 0.0  # Those whose response waits for the network, estimated from a sample.


class Report(_Message):
    """What happened since the previous report. Of earlier records, the worker still refers only to recent ones."""

    number: int
    busy_share: float  # Of the time, spent on live output. It includes waiting for a CPU, and is smoothed.
    background_duration_s: float  # Spent on handshakes, answers and cached frames.
    batching_s: float
    min_lag_s: float  # The shortest time for which due output waited.
    start_lag_s: float  # For how long the next stream's cached frames have waited for their turn.
    live_share: float  # Of the streams: those that are neither starting nor blocked, and so cause `busy_share`.
    congestion: Congestion
    sent_bytes: int
    delay_frame_counts: list[int]
    delay_sum_s: float
    late_channels: dict[int, LateChannel] = {}  # Their frames have exceeded the delay bound in the worker.


Command = (
    WriteRecords
    | SetGroup
    | WriteToStream
    | Write
    | StartStream
    | EndStream
    | Close
    | ResumeReading
    | Adopt
    | SetCertificate
    | RequestReport
    | HlsCommand
)
Event = Received | Closed | StreamFailed | Report | HlsEvent


class CommandBatch(msgspec.Struct, array_like=True, gc=False):
    time_s: float  # Of the first command.
    commands: list[Command]
    send_time_s: float = 0.0
