"""Data planes on real loopback sockets, with a plan that the test supplies."""

from pathlib import Path

from relaytree.model.node_plan import Link, OriginStart
from relaytree.model.refusal import Refusal
from relaytree.model.topology import Channel
from relaytree.node.io.tls.link import LinkCredentials
from relaytree.node.io.transport import NetworkNode
from relaytree.runtime.config import ProcessOptions
from relaytree.runtime.logs import EventLog
from tests.support.forwarding.overlay import Parents, create_directory, create_update, get_route_links

LINK_SECRET = b"a link secret for tests"


class RecordingListener:
    def __init__(self) -> None:
        self.is_granted = False
        self.frames: dict[int, bytes] = {}
        self.refusal: Refusal | None = None

    def handle_grant(self, live_sequence: int) -> None:
        self.is_granted = True

    def handle_frame(self, sequence: int, frame: bytes) -> None:
        assert sequence not in self.frames
        self.frames[sequence] = frame

    def handle_keepalive(self, last_sequence: int, has_publisher: bool, send_time_s: float) -> None:
        pass

    def set_pacing_wait(self, wait_ms: int) -> None:
        pass

    def get_delay_s(self) -> float:
        return 0.0

    def handle_replay_limit(self) -> None:
        pass

    def handle_slowdown_deadline(self, refusal: Refusal | None, is_gap_due: bool) -> None:
        pass

    def handle_refusal(self, refusal: Refusal) -> None:
        self.refusal = refusal

    handle_end = handle_refusal


def create_node(
    index: int, addresses: list[str], secret: bytes = LINK_SECRET, credentials: LinkCredentials | None = None
) -> NetworkNode:
    options = ProcessOptions(Path(), f"node-{index}", addresses[index], "")
    return NetworkNode(options, secret, credentials, EventLog(None, options.name))


def apply_plan(
    node: NetworkNode, addresses: list[str], channels: list[Channel], routes: list[Parents], limit_kbps: int
) -> None:
    """Adopt the next epoch, in which each link of `routes` has `limit_kbps`. The node's earlier links stay reserved."""
    keys = get_route_links(routes)
    links = [Link(*key, limit_kbps, limit_kbps, limit_kbps, 50.0, 70.0) for key in keys]
    old_links = [*node.plan.incoming_links.values(), *node.plan.outgoing_links.values()]
    links += [link._replace(limit_kbps=0, join_limit_kbps=0) for link in old_links if link[:2] not in keys]
    index, epoch = int(node.plan.name.removeprefix("node-")), (node.plan.epoch or 0) + 1
    directory = create_directory(len(addresses), channels, addresses)
    node.apply_update(create_update(epoch, index, directory, routes, links, OriginStart(node.incarnation, 1)))
