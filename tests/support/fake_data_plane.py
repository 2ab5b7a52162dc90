"""A data plane without links, for tests of the HTTP API: the test decides what arrives, and when."""

import asyncio
import time
from array import array
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext
from dataclasses import dataclass

from relaytree.controller.admin.credentials import Rotation, rotate_credential
from relaytree.model.confirmation_messages import Confirmation
from relaytree.model.node_plan import Directory, NodePlan, NodeUpdate, encode_directory
from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.rate_requests import Purpose
from relaytree.model.records import KEYFRAME_FLAG
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Channel, Node
from relaytree.node.control.peers import PeerService
from relaytree.node.core.wire import encode_frame
from relaytree.node.interface import RECORD_OFFSET, ChannelListener, HistoryOutline, NodeCounters, NodeStatus
from relaytree.node.origin_clocks import OriginClocks
from relaytree.node.requests import get_unready_reason
from relaytree.node.server import NodeApi
from relaytree.node.timing import RETRY_GRACE_S
from relaytree.node.workers.pool import WorkerPool
from relaytree.runtime.authorization import Authorizer, list_initial_credentials
from relaytree.runtime.config import hash_token
from relaytree.runtime.http import HttpServer
from relaytree.runtime.https_certificate import ServerCertificate

CHANNEL = Channel("channel-1", origin=0, bitrate_kbps=4000, fps=30, keyframe_interval_s=2, keyframe_ratio=8)
FIRST_SEQUENCE = 5 << EPOCH_SHIFT
TOKEN_ROLES = {
    hash_token("admin-token"): "admin",
    hash_token("publish-token"): "publish",
    hash_token("view-token"): "view",
}
_DIRECTORY = Directory((Node("origin-1", 0, "origin", 1000), Node("edge-1", 1, "edge", 1000)), (CHANNEL,))
_BUFFERED_FRAME_COUNT = 90


def create_frame(
    sequence: int, origin_time_us: int, payload: bytes = b"", flags: int = 0, ingest_time_s: float | None = None
) -> bytes:
    ingest_time_s = time.monotonic() if ingest_time_s is None else ingest_time_s
    return encode_frame(0, 0, flags, sequence, origin_time_us, payload, round(1e6 * ingest_time_s))


class FakeDataPlane:
    """Carries `CHANNEL`. An origin passes what is published to `child`."""

    def __init__(self, name: str, child: "FakeDataPlane | None" = None) -> None:
        self.plan = NodePlan(name)
        self.plan.apply_update(NodeUpdate(1, "hash", None, directory=encode_directory(_DIRECTORY)))
        self.child, self.clocks = child, OriginClocks()
        self.listener: ChannelListener | None = None
        self._filter_frames = lambda _data, offsets: offsets
        self.viewer_count = 0
        self.frames: dict[int, bytes] = {}
        self.demoted_sequences = range(0)
        self.announced_sequence = -1  # Known to the data plane from a parent, and not to the listener.
        self.keyframe_sequence: int | None = None
        self.replay_limit = 0
        self.parent_frames: dict[int, bytes] = {}  # The origin time of each is announced when a resume requests it.
        self._announced_times_us: dict[int, int] = {}
        self.overload: Refusal | None = None
        self.cpu_refusal: Refusal | None = None
        self._refused_channels: set[int] = set()
        self.replay_requests: list[int] = []
        self.history_requests: list[int] = []
        self.descriptor: Descriptor | None = None
        self.has_publisher = self.is_flowing = False
        self.last_sequence = FIRST_SEQUENCE - 1

    def receive_frame(self, sequence: int, frame: bytes) -> None:
        self.frames[sequence] = frame
        self.frames.pop(sequence - _BUFFERED_FRAME_COUNT, None)
        if frame[RECORD_OFFSET + 1] & KEYFRAME_FLAG:
            self.keyframe_sequence = max(sequence, self.keyframe_sequence or 0)
        if self.listener is not None and self._filter_frames(frame, array("q", [0])):
            self.listener.handle_frame(sequence, frame)

    def send_keepalive(self) -> None:
        if self.child is not None and self.child.listener is not None:
            self.child.listener.handle_keepalive(self.last_sequence, self.has_publisher, time.monotonic())

    def is_ready(self) -> bool:
        return self.plan.epoch is not None

    def is_draining(self) -> bool:
        return self.plan.is_drained

    def get_status(self) -> NodeStatus:
        return NodeStatus(self.plan.name, self.plan.epoch, self.plan.epoch_hash, False, {}, [], NodeCounters())

    def set_viewer_load(self, load) -> None:
        self.viewer_load = load

    def set_frame_filter(self, frame_filter) -> None:
        self._filter_frames = frame_filter

    def admit_channel(self, channel: int, viewer_count: int) -> Refusal | None:
        if self.cpu_refusal is not None:
            self._refused_channels.add(channel)
        return self.cpu_refusal

    def refuse_retry(self, channel: int) -> Refusal | None:
        return self.cpu_refusal if channel in self._refused_channels else None

    def get_retry_grace_s(self) -> float:
        return RETRY_GRACE_S

    def get_subscription_cpu_time_s(self) -> float:
        return 0.0

    def is_forwarding_behind(self) -> bool:
        return False

    def record_deferrable_work(self, duration_s: float) -> None:
        """The test sets `overload`."""

    async def probe_free_share(self, node: int, timeout_s: float) -> None:
        """The site has no other edge."""

    async def reserve_viewer_capacity(self, node: int, channel: int, timeout_s: float) -> None:
        """The site has no other edge."""

    def watch_channel(self, channel: int, listener: ChannelListener) -> None:
        assert self.listener is None
        self.listener = listener

    def unwatch_channel(self, channel: int) -> None:
        assert self.listener is not None
        self.listener, self.viewer_count = None, 0

    def set_viewer_count(self, channel: int, viewer_count: int) -> None:
        assert self.listener is not None
        self.viewer_count = viewer_count

    def get_buffered_frames(self, channel: int) -> dict[int, bytes]:
        assert self.listener is not None
        return self.frames

    def is_newest_sequence(self, channel: int, sequence: int) -> bool:
        return sequence >= self.announced_sequence

    def is_catching_up(self, channel: int) -> bool:
        return False

    def is_frame_demoted(self, channel: int, sequence: int) -> bool:
        return sequence in self.demoted_sequences and sequence in self.get_buffered_frames(channel)

    def find_contiguous_start(self, channel: int, last_sequence: int) -> int:
        while last_sequence in self.get_buffered_frames(channel):
            last_sequence -= 1
        return last_sequence + 1

    def get_keyframe_sequence(self, channel: int) -> int | None:
        assert self.listener is not None
        return self.keyframe_sequence

    def get_replay_limit(self, channel: int) -> int:
        assert self.listener is not None
        return self.replay_limit

    def find_expiry_time_s(self, channel: int, sequence: int) -> float | None:
        return None

    def get_origin_clocks(self, channel: int) -> OriginClocks:
        return self.clocks

    def find_retained_sequences(self, channel: int) -> range:
        return range(0)

    def end_cold_probe(self, channel: int) -> None:
        pass

    def fetch_former_frames(self, channel: int, sequences: range) -> bool:
        return False

    def get_announced_times_us(self, channel: int) -> dict[int, int]:
        return self._announced_times_us

    def request_replay(self, channel: int, first_sequence: int, purpose: Purpose) -> None:
        assert self.listener is not None
        self.replay_requests.append(first_sequence - 1)
        if purpose is Purpose.RESUME and first_sequence in self.parent_frames:
            self._announced_times_us[first_sequence] = self.clocks.read_ingest_time_us(
                self.parent_frames[first_sequence]
            )

    def request_history(self, channel: int, end_sequence: int, listener) -> None:
        self.history_requests.append(end_sequence)
        asyncio.get_running_loop().call_soon(listener.add_outline, HistoryOutline([], 0))

    def get_overload(self, channel: int | None = None) -> Refusal | None:
        return self.overload

    get_loss_cause = get_present_overload = get_overload

    def get_failure_time_s(self, channel: int) -> float:
        return float("-inf")

    def get_path_delay_s(self, channel: int) -> float:
        return self.plan.directory.channels[channel].delay_bound_ms / 1000

    def check_measured_delay(self, channel: int) -> None:
        """No link is slower than planned."""

    def set_publisher_state(self, channel: int, has_publisher: bool) -> None:
        self.has_publisher = has_publisher
        self.send_keepalive()

    def publish_frame(self, channel: int, payload: bytes, flags: int, origin_time_us: int, source=None) -> int:
        assert self.child is not None
        self.last_sequence += 1
        if source is not None:
            source.record_sequence(self.last_sequence)
        self.child.receive_frame(self.last_sequence, create_frame(self.last_sequence, origin_time_us, payload, flags))
        return self.last_sequence

    def watch_publishers(self, descriptor, read_publishers):
        asyncio.get_running_loop().add_reader(descriptor, read_publishers)

    def batch_frames(self):
        return nullcontext()

    def rotate_credential(self, kind, value: str, overlap_s: float, is_staged: bool = False) -> None:
        plan = self.plan
        credentials = plan.credentials or list_initial_credentials(TOKEN_ROLES)
        credentials = rotate_credential(credentials, kind, Rotation(value, overlap_s, is_staged), time.time())
        plan.apply_update(NodeUpdate(plan.epoch + 1, "hash", plan.epoch, credentials=credentials))

    def can_drain_backlog(self, channel: int, size_bytes: int, timeout_s: float) -> bool:
        return True

    def discard_waiting_frames(self, channel: int, source) -> None:
        """No frame waits."""

    def report_input(self, channel: int, descriptor: Descriptor, is_flowing: bool, is_starting: bool = False) -> None:
        self.descriptor, self.is_flowing, self.is_starting = descriptor, is_flowing, is_starting


@dataclass
class ServedNode:
    data_plane: FakeDataPlane
    api: NodeApi
    pool: WorkerPool
    port: int
    scheme: str

    @property
    def url(self) -> str:
        return f"{self.scheme}://127.0.0.1:{self.port}"


@asynccontextmanager
async def serve_fake_node(
    data_plane: FakeDataPlane, max_worker_count: int = 0, certificate: ServerCertificate | None = None
) -> AsyncIterator[ServedNode]:
    async def send_keepalives() -> None:
        while True:
            last_sequence = data_plane.last_sequence
            await asyncio.sleep(0.1)
            if data_plane.last_sequence == last_sequence:
                data_plane.send_keepalive()

    authorizer = Authorizer(TOKEN_ROLES, lambda: data_plane.plan.credentials)
    server = HttpServer(authorizer, lambda: get_unready_reason(data_plane))
    pool = WorkerPool(max_worker_count)
    api = NodeApi(data_plane, server, pool, PeerService(b"link secret", None))
    api.confirmations.send_request = lambda request: api.confirmations.handle_confirmation(
        Confirmation(request.request_id, data_plane.plan.epoch)
    )
    is_edge = data_plane.plan.directory.nodes[data_plane.plan.index].role == "edge"
    port = await server.start("127.0.0.1:0", certificate, pool.start_listening if is_edge else None)
    task = asyncio.create_task(send_keepalives())
    try:
        yield ServedNode(data_plane, api, pool, port, "https" if certificate else "http")
    finally:
        task.cancel()
        api.close_streams()
        await server.close()
        await pool.close()
