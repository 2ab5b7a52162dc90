"""Messages between nodes and frontends, and between frontends and planners. Nodes use this module: no numpy.

A node sends the same numbered reports to two frontends, and each frontend forwards them to every planner replica. Each
such stream begins with a snapshot and omits nothing, so a replica takes each report from the stream that is first.
A sender whose receiver is behind merges a node's waiting reports into one. So does a node for its secondary frontend.
"""

from enum import IntEnum
from typing import Annotated, NamedTuple

import msgspec

from relaytree.model.confirmation_messages import Confirmation, ConfirmationRequest, Counter
from relaytree.model.credentials import Credential, SignedCredentials
from relaytree.model.delay_histogram import DELAY_BUCKET_COUNT
from relaytree.model.lost_epochs import EpochSkip
from relaytree.model.node_plan import NodeUpdate
from relaytree.model.reports import NodeReport
from relaytree.model.topology import MAX_NODE_COUNT

NodeIndex = Annotated[int, msgspec.Meta(ge=0, lt=MAX_NODE_COUNT)]
DelayHistogram = Annotated[
    list[Annotated[int, msgspec.Meta(ge=0, lt=1 << 48)]], msgspec.Meta(max_length=DELAY_BUCKET_COUNT)
]

# A node sends a report or a heartbeat at this interval, and the frontend acknowledges each.
REPORT_INTERVAL_S = 1.0
# Either end closes a node's connection after this silence.
NODE_SILENCE_TIMEOUT_S = 5 * REPORT_INTERVAL_S
# A frontend and a planner send each other a message at least at this interval.
PLANNER_HEARTBEAT_INTERVAL_S = 0.1
# In a larger network, nearly every epoch changes some route of every site. Most of those carry no stream.
MAX_BROADCAST_NODE_COUNT = 128
# A frontend sends a planner this many bytes of reports that it has not acknowledged: 5 MB/s at a round trip of 100 ms.
REPORT_WINDOW_SIZE_BYTES = 512 << 10
# A node reports its lag from this value on. A node with less answers every probe in time.
MIN_REPORTED_LAG_S = 0.06
MAX_RECEIPT_COUNT = 256
MAX_PROBE_TIMEOUT_S = 60 * REPORT_INTERVAL_S


class _Message(msgspec.Struct, tag=True, omit_defaults=True):
    pass


class NodeHello(_Message):
    """A node's first message; its certificate gives its name. `epoch` is None until the process has adopted one."""

    incarnation: Counter
    epoch: Counter | None
    epoch_hash: Annotated[str, msgspec.Meta(max_length=64)] = ""  # Empty: unknown.
    signed_credentials: SignedCredentials | None = None  # The latest that the node has received.


class SequencedReport(_Message, gc=False):
    """(`start_epoch`, `sequence`) orders all reports of one node name, across its restarts."""

    start_epoch: Counter  # The first epoch that the process adopted, or the latest one that made indexes stale.
    sequence: Counter
    state: NodeReport  # With empty `viewer_counts`.
    viewer_counts: bytes = b""  # Little-endian uint32 pairs (channel, count); the last pair of a channel counts.
    cut_sites: tuple[str, ...] = ()  # From a new tunnel: the sites where neither the frontend nor a node answers.
    is_periodic: bool = False  # The next such report, or a `Heartbeat`, follows after `REPORT_INTERVAL_S`.
    merged_count: Counter = 0  # It replaces this many reports before `sequence`, and includes their viewer counts.
    lag_ms: Counter = 0  # In a periodic report: the lesser of the node's last two delays in running that timer.


class Heartbeat(_Message):
    """Replaces a report that would equal the previous one."""


class SessionRole(_Message):
    """In a large network, a node tells each frontend whether another one is its *primary* frontend. Not acknowledged.

    A secondary frontend gets few reports besides the periodic ones, and sends only the epochs that must not be missed.
    """

    is_secondary: bool


class DelayReport(_Message):
    """A `delay_histogram` of the frames since the previous one. It goes to one frontend only."""

    frame_counts: DelayHistogram


class Acknowledgement(_Message):
    has_leader: bool  # The frontend is in contact with a planner that leads.
    is_cut_off: bool = False  # A planner leads, but the frontend reaches only its followers.
    is_throttled: bool = False  # Large reports exceed the frontend's budget, so the node's next one is a periodic one.


class ReportRequest(_Message):
    """The frontend found the node in the topology, and expects reports that begin with a snapshot."""


class SilentSiteNotice(_Message):
    """The frontend misses the messages of all of `site`, from which the node has a link, and has told a leader."""

    site: Counter


class Probe(_Message):
    """Asks `node` to answer, or, with `peer`, to connect to that node's data address within `timeout_s`."""

    probe_id: Counter
    node: NodeIndex
    peer: NodeIndex | None
    timeout_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_PROBE_TIMEOUT_S)]


class ProbeOutcome(IntEnum):
    SUCCESS = 0
    FAILURE = 1  # The node answered: it did not reach `peer`, or it has no epoch yet.
    NO_ANSWER = 2
    NOT_CONNECTED = 3


class ProbeResult(_Message):
    probe_id: Counter
    outcome: ProbeOutcome
    is_refused: bool = False  # With `FAILURE`: the peer's host refused or closed the connection.


class ConfirmationBatch(_Message):
    request_ids: dict[str, Counter]  # By the node's name.
    epoch: Counter


class EpochReceipt(NamedTuple):
    """A frontend replaced `previous_epoch` with `epoch` at `time_s` of its monotonic clock."""

    previous_epoch: Counter  # After a start: the latest epoch of the nodes that have connected, or 0 without any.
    epoch: Counter
    time_s: float


class ForwardedReport(msgspec.Struct, array_like=True, gc=False):
    """A frontend encodes a report once for all planners, and a planner decodes only the first of its two copies."""

    node: NodeIndex
    start_epoch: Counter
    sequence: Counter
    data: bytes  # The `SequencedReport` in MessagePack.


class FrontendState(_Message):
    """A frontend's changes since its previous message to a planner, and its heartbeat."""

    epoch: Counter  # The latest epoch that the frontend holds; 0 if none.
    connections: dict[NodeIndex, bool] = {}  # True: the node connected. False: its connection closed.
    reports: list[ForwardedReport] = []
    probe_results: list[ProbeResult] = []
    silent_nodes: list[NodeIndex] = []  # A few of each large site from which no message arrives any more.
    confirmation_requests: dict[str, Counter] = {}  # As in `ConfirmationBatch`.
    delay_frame_counts: list[Counter] = []  # The sum of the nodes' delay reports.
    credentials: tuple[Credential, ...] = ()  # In a connection's first message: the latest that were saved.
    held_epochs: list[tuple[Counter, str]] = []  # The epoch and hash of the frontend, or a node, when it connected.
    receipts: list[EpochReceipt] = []  # In a connection's first message: the latest `MAX_RECEIPT_COUNT`.
    requires_epochs: bool = False  # The leader is silent, so this planner sends saved epochs even as a follower.
    has_node_contact: bool = True  # A node has just sent a message. Without an epoch, `connections` omits that node.
    topology_epoch: Counter = 0  # The topology of this epoch, and of each later one, has every index in `reports`.


class StartRequest(_Message):
    """Asks for a saved epoch that is planned after this message. It replaces the frontend's previous request."""

    request_id: Counter
    node_count: Counter  # The nodes that wait; 0 withdraws the request.
    origin_incarnations: dict[NodeIndex, Counter]  # The origins among them.
    requires_demand: bool = False  # A node serves viewers by a lost plan, so the epoch must reflect the reports.


class StartGrant(_Message):
    request_id: Counter
    epoch: Counter


class PlannerHeartbeat(_Message):
    is_leader: bool
    leader_name: str | None = None  # Set by a follower that has just heard from that leader.


class ReportAcknowledgement(_Message):
    size_bytes: Counter  # Of the `ForwardedReport.data` that the planner has handled since its previous one.


class ProbeBatch(_Message):
    probes: list[Probe]


class EntryChunk(_Message):
    """Part of a saved entry or snapshot in the format of `plan_delta`. Chunks let heartbeats pass a large entry."""

    data: bytes
    epoch_hash: str | None = None  # Set in the last chunk, like the following fields.
    previous_hash: str | None = None  # Of the epoch that an entry follows.
    skip: EpochSkip | None = None  # The latest one in the log.
    signed_credentials: SignedCredentials | None = None  # Set when they are new to this connection.


NodeMessage = NodeHello | SequencedReport | Heartbeat | SessionRole | DelayReport | ProbeResult | ConfirmationRequest
MessageToNode = NodeUpdate | Acknowledgement | ReportRequest | SilentSiteNotice | Probe | Confirmation
FrontendMessage = FrontendState | StartRequest
PlannerMessage = PlannerHeartbeat | EntryChunk | StartGrant | ProbeBatch | ConfirmationBatch | ReportAcknowledgement
