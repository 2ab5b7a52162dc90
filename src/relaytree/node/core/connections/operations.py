"""The operations that apply to the links of both directions."""

from collections.abc import Set

from relaytree.node.core.connections.incoming import IncomingLinkManager
from relaytree.node.core.connections.outgoing import OutgoingLinkManager
from relaytree.node.core.state import IncomingLink, NodeState, OutgoingLink, Phase
from relaytree.node.core.subscriptions.downstream import DownstreamManager
from relaytree.node.core.subscriptions.upstream import UpstreamManager
from relaytree.node.timing import RETRY_GRACE_S


class LinkManager:
    def __init__(self, node: NodeState, upstreams: UpstreamManager, downstreams: DownstreamManager) -> None:
        self._node = node
        self.incoming = IncomingLinkManager(node, upstreams)
        self.outgoing = OutgoingLinkManager(node, downstreams)
        self.flush_start_s = 0.0  # Of the latest flush.

    @property
    def token_wait_end_s(self) -> float:
        return max(self.incoming.token_wait_end_s, self.outgoing.token_wait_end_s)

    def handle_epoch(self, have_rows_changed: bool, have_envelopes_changed: bool) -> None:
        if have_rows_changed or have_envelopes_changed:
            self.incoming.update_links()
        self.outgoing.handle_epoch(have_rows_changed, have_envelopes_changed)

    def discard_nodes(self, nodes: Set[int]) -> None:
        """Delete the links that have one of `nodes` at either end."""
        node = self._node
        peers = set(range(len(node.plan.directory.nodes))) if node.plan.index in nodes else nodes
        self.incoming.delete_links(node.incoming_links.keys() & peers)
        self.outgoing.delete_links(node.outgoing_links.keys() & peers)

    def close_link(self, link: IncomingLink | OutgoingLink) -> None:
        if isinstance(link, IncomingLink):
            self.incoming.close_link(link)
        else:
            self._hold_channels(link)
            self.outgoing.close_link(link)

    def _hold_channels(self, link: OutgoingLink) -> None:
        """An edge of this site has exited. Its viewers resume, and no other channel may take their capacity first."""
        if link.target in self._node.plan.site_edges:
            for downstream in link.downstreams.values():
                if downstream.phase is Phase.GRANTED:
                    downstream.channel.children.hold_subscription(self._node.clock() + RETRY_GRACE_S)

    def flush_links(self, now_s: float, read_time_s: float) -> float:
        """Write what is queued. Return the delay until the next flush, which is infinite if nothing is left."""
        self.flush_start_s = now_s
        delay_s = self.outgoing.flush_links(now_s, read_time_s)
        if self._node.pending_outboxes and not self.incoming.flush_outboxes():
            return 0.0
        return delay_s

    def handle_own_stall(self, stall_s: float, stop_s: float) -> None:
        """The node did not poll for `stall_s`, which says nothing about its peers. It did not run for `stop_s`."""
        self.incoming.handle_own_stall(stall_s, stop_s)
        self.outgoing.handle_own_stall(stall_s)

    def check_links(self, now_s: float) -> float:
        """Return the deadline of the next call."""
        return min(self.incoming.check_links(now_s), self.outgoing.check_links(now_s))
