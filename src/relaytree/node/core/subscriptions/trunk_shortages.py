"""Whether a gateway's lagging link shares its bottleneck with the standby's link from the same site.

Only a move shows that. If the link still has a queue, and loses the rate that the moved channels take, the trunk is
full and further moves gain nothing. See journal/bugs/D5-ring-has-no-alternative.md.
"""

from dataclasses import dataclass

from relaytree.model.node_plan import NO_NODE
from relaytree.model.refusal import Refusal
from relaytree.node.core.state import Channel, IncomingLink, NodeState, Upstream
from relaytree.node.core.wire import LagReport
from relaytree.node.timing import ADMISSION_PROBE_DURATION_S, OVERLAP_DURATION_S

# The link must lose this share of the moved rate, or of its own rate if that is lower.
_MIN_LOST_SHARE = 0.3


@dataclass(slots=True)
class _FirstMove:
    time_s: float
    link_kbps: float  # The rates before it.
    min_link_kbps: float
    other_links_kbps: float
    standbys: set[int]
    moved_kbps: float = 0.0
    is_trunk_short: bool = False


class TrunkShortageDetector:
    def __init__(self, node: NodeState) -> None:
        self._node = node
        self._moves: dict[int, _FirstMove] = {}  # By source.

    def is_first_move(self, link: IncomingLink, now_s: float) -> bool:
        return self._node.get_path(link.source)[1] == NO_NODE and self._get_move(link, now_s) is None

    def has_recent_move(self, link: IncomingLink, now_s: float) -> bool:
        """The moved channels may return to this node over the same trunk, which then looks like a full ingress."""
        move = self._get_move(link, now_s)
        return move is not None and (move.is_trunk_short or now_s < move.time_s + ADMISSION_PROBE_DURATION_S)

    def can_move(self, link: IncomingLink, now_s: float) -> bool:
        move = self._get_move(link, now_s)
        return move is None or (not move.is_trunk_short and now_s > move.time_s + OVERLAP_DURATION_S)

    def record_move(self, upstream: Upstream, now_s: float) -> None:
        link = upstream.link
        if self.is_first_move(link, now_s) and link.capacity.has_queue:
            rates_kbps = link.capacity.capacity_kbps, link.capacity.compute_min_rate_kbps()
            self._moves[link.source] = _FirstMove(now_s, *rates_kbps, self._sum_other_rates_kbps(link), set())
        if (move := self._get_move(link, now_s)) is not None:
            move.moved_kbps += upstream.rate_kbps
            move.standbys.add(upstream.channel.route.parents[1])

    def check_link(self, link: IncomingLink, now_s: float) -> None:
        """Call this at each check while `link` has a queue."""
        node, move = self._node, self._get_move(link, now_s)
        if move is None or node.overload.is_starved(now_s):
            return
        if now_s < move.time_s + ADMISSION_PROBE_DURATION_S and link.capacity.is_lagging and link.parser.missing_size:
            lost_kbps = move.min_link_kbps - link.capacity.compute_recent_rate_kbps()
            # The node's other links could have taken that rate at its own ingress.
            lost_kbps -= max(0.0, self._sum_other_rates_kbps(link) - move.other_links_kbps)
            if not move.is_trunk_short and lost_kbps > _MIN_LOST_SHARE * min(move.moved_kbps, move.link_kbps):
                move.is_trunk_short = True
                link.capacity.record_load_drop(now_s)
        # The standby returns the rate that it has taken, but the estimator's samples show that loss for longer.
        if move.is_trunk_short and now_s < move.time_s + 2 * ADMISSION_PROBE_DURATION_S:
            link.capacity.capacity_kbps = max(link.capacity.capacity_kbps, move.link_kbps)
        for standby in move.standbys & node.incoming_links.keys() if move.is_trunk_short else ():
            node.send_to_parent(node.incoming_links[standby], LagReport(0, False, node.get_path(link.source)[0]))

    def _sum_other_rates_kbps(self, link: IncomingLink) -> float:
        links = (each for each in self._node.incoming_links.values() if each.upstreams and each is not link)
        return sum(each.capacity.compute_recent_rate_kbps() for each in links)

    def _get_move(self, link: IncomingLink, now_s: float) -> _FirstMove | None:
        if not link.capacity.is_valid(now_s):
            self._moves.pop(link.source, None)
        return self._moves.get(link.source)


def check_shared_trunk(node: NodeState, channel: Channel, link: IncomingLink, min_time_s: float) -> Refusal | None:
    """Return a refusal if the channel's gateway has reported the trunk of `link` as full since `min_time_s`."""
    gateway_link = node.incoming_links.get(channel.route.parents[0])
    if gateway_link is None or not gateway_link.short_trunk_times_s:
        return None
    if gateway_link.short_trunk_times_s.get(node.get_path(link.source)[0], min_time_s) <= min_time_s:
        return None
    names = node.get_node_name(link.source), node.plan.name, node.get_node_name(gateway_link.source)
    return Refusal("capacity", "link {}/{} shares a full trunk with {}".format(*names))
