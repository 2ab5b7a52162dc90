"""The order in which a shortage removes channels, and the least of them that suffice."""

import math
from collections.abc import Iterable

from relaytree.node.core.state import IncomingLink, NodeState, Phase, Upstream
from relaytree.node.core.wire import RequestKind
from relaytree.node.timing import AVOIDANCE_DURATION_S, MAX_RETRY_DELAY_S, OVERLAP_DURATION_S, RECOVERY_BOUND_S


class Ranking:
    """Lower priorities go first. Within a priority: new joins, new repairs, and then the least watched streams."""

    def __init__(self, node: NodeState) -> None:
        self._node = node
        self._join_times_s: dict[int, float] = {}  # By channel: when its latest join was granted.

    def record_upstream(self, active: Upstream) -> None:
        if active.kind is RequestKind.JOIN:
            self._join_times_s[active.channel.index] = active.grant_time_s

    def sort_upstreams(self, links: Iterable[IncomingLink], now_s: float) -> list[Upstream]:
        """Return the active upstreams on `links`, in the order in which they are removed."""

        def compute_rank(upstream: Upstream) -> tuple[float, ...]:
            join_time_s, (priority, viewer_count) = self._get_join_time_s(upstream), get_rank(upstream.channel)
            if self.is_new_join(upstream, now_s):
                age_rank = 0, -(join_time_s // MAX_RETRY_DELAY_S)
            else:
                age_rank = (1, -(upstream.grant_time_s // MAX_RETRY_DELAY_S)) if is_new(upstream, now_s) else (2, 0)
            return priority, *age_rank, viewer_count, -upstream.rate_kbps, -join_time_s

        get_rank = self._node.get_rank
        return sorted(
            (
                upstream
                for link in links
                for upstream in link.upstreams.values()
                if upstream is upstream.channel.route.active and not is_replaced(upstream, now_s)
            ),
            key=compute_rank,
        )

    def is_new_join(self, upstream: Upstream, now_s: float) -> bool:
        """A join stays new when it moves from the headroom of its backup link to its primary parent."""
        queue_start_s = min(now_s, upstream.link.capacity.queue_start_s)
        is_recent = queue_start_s < self._get_join_time_s(upstream) + RECOVERY_BOUND_S
        return is_recent or (upstream.kind is RequestKind.JOIN and is_new(upstream, now_s))

    def _get_join_time_s(self, upstream: Upstream) -> float:
        return self._join_times_s.get(upstream.channel.index, -math.inf)


def select_upstreams(upstreams: list[Upstream], excess_kbps: float) -> list[Upstream]:
    """Return the first `upstreams` that add up to `excess_kbps`, without those that a later one makes unnecessary."""
    selection = []
    for upstream in upstreams:
        if excess_kbps > 0:
            selection.append(upstream)
            excess_kbps -= upstream.rate_kbps
    for upstream in selection[::-1]:
        if excess_kbps + upstream.rate_kbps <= 0:
            selection.remove(upstream)
            excess_kbps += upstream.rate_kbps
    return selection


def is_replaced(upstream: Upstream, now_s: float) -> bool:
    """Return whether another subscription carries the channel in place of `upstream`, or is about to."""
    route = upstream.channel.route
    if upstream.phase is Phase.READY:
        return True
    return upstream is route.previous or (upstream.is_leaving and now_s < route.leave_time_s + OVERLAP_DURATION_S)


def is_new(upstream: Upstream, now_s: float) -> bool:
    """Return whether `upstream` has recently added load, which may be the cause of a lag."""
    # A probe cannot detect a small excess, so a subscription that has passed one stays new for longer.
    end_s = max(upstream.grant_time_s + RECOVERY_BOUND_S, upstream.admission_time_s + AVOIDANCE_DURATION_S)
    return upstream.kind is not RequestKind.MOVE and min(now_s, upstream.link.capacity.queue_start_s) < end_s
