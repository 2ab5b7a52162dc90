"""Removes load from lagging links, and from a lagging process. See journal/overload.md.

The receiver decides, because it alone sees every queue between the sender's token bucket and itself. It removes the
newest channels first and then the least watched ones. A channel moves to its other parent if it has one that works;
otherwise it is *shed*: its children ask their other parents, and its viewers get `end` unless an epoch reroutes it.
"""

import math

from relaytree.model.refusal import Refusal
from relaytree.node.forwarding.parent_selection import has_unimpaired_alternative
from relaytree.node.forwarding.state import IncomingLink, NodeState, Upstream
from relaytree.node.forwarding.upstream import UpstreamManager
from relaytree.node.links.wire import RequestKind
from relaytree.node.timing import (
    AVOIDANCE_DURATION_S,
    MAX_ADMISSION_LAG_S,
    MAX_RETRY_DELAY_S,
    OVERLAP_DURATION_S,
    RECOVERY_BOUND_S,
    TRIAL_DURATION_S,
)

# If the node's own interface is full, the links that lag carry at least this share of its load.
MIN_INTERFACE_SHARE = 1 / 3


class LoadShedder:
    def __init__(self, node: NodeState, upstreams: UpstreamManager) -> None:
        self._node, self._upstreams = node, upstreams

    def check_load(self, now_s: float) -> None:
        node, lagging_links = self._node, []
        blocked_links = [link for link in node.incoming_links.values() if _is_blocked(link)]
        for link in blocked_links:
            link.heartbeat_time_s = link.lag.lag_time_s = now_s
        node.overload.has_several_slow_paths = self._have_paths_lagged(now_s, includes_sources=True)
        is_own_bottleneck = node.overload.has_several_slow_paths and self._have_paths_lagged(
            now_s, includes_sources=False
        )
        for link in node.incoming_links.values():
            if not link.upstreams or link.is_silent:
                continue
            if link in blocked_links:
                self._relieve_blocked_link(link, is_own_bottleneck, now_s)
            elif link.is_source_slow and not node.overload.is_impaired(now_s):
                self._leave_link(link, now_s)
            elif link.lag.has_long_queue(now_s) and not is_own_bottleneck:
                self._leave_link(link, now_s)  # The channels that would fit are late until the queue has drained.
            if link.lag.get_lag_s(now_s) > MAX_ADMISSION_LAG_S:
                lagging_links.append(link)
        relayed_links = [link for link in lagging_links if link.lag.is_lagging(now_s) and _has_relayed_channel(link)]
        node.overload.inbound_lag_s = max((link.lag.get_lag_s(now_s) for link in relayed_links), default=0.0)
        if node.overload.cpu_lag.is_lag_growing(now_s):
            self._relieve_process(now_s)
        elif lagging_links:
            self._relieve_links(lagging_links, is_own_bottleneck, now_s)
        node.overload.is_interface_lagging = is_own_bottleneck and any(
            link.lag.is_lagging(now_s) for link in lagging_links
        )
        if node.overload.has_shed_recently(now_s) or node.overload.is_interface_lagging:
            self._update_trials(now_s)

    def _relieve_blocked_link(self, link: IncomingLink, is_own_bottleneck: bool, now_s: float) -> None:
        """Without heartbeats, there is no estimate of the link's capacity."""
        has_lasted = link.is_slow(now_s)
        self._node.avoid_link(link, AVOIDANCE_DURATION_S)
        if not is_own_bottleneck:
            self._leave_link(link, now_s)
        message = f"{self._describe_link(link)}: its queue is longer than {1000 * TRIAL_DURATION_S:.0f} ms"
        for upstream in self._sort_upstreams([link], now_s):
            if _is_on_trial(upstream, now_s) or (has_lasted and _is_new(upstream, now_s) and not upstream.is_leaving):
                self._shed_channel(upstream, Refusal("capacity", message), is_own_bottleneck)

    def _relieve_process(self, now_s: float) -> None:
        overload = self._node.overload
        upstreams = self._sort_upstreams(list(self._node.incoming_links.values()), now_s)
        excess_kbps = overload.cpu_lag.compute_excess_share() * self._sum_rates_kbps(upstreams)
        is_overloaded = overload.cpu_lag.is_overloaded(now_s) and overload.cpu_lag.has_lag_lasted(now_s)
        for upstream in self._select_excess(upstreams, excess_kbps, is_overloaded, now_s):
            overload.cpu_lag.record_relief(now_s)
            self._shed_channel(upstream, overload.describe_cpu_shortage(), is_own_bottleneck=True)

    def _relieve_links(self, lagging_links: list[IncomingLink], is_own_bottleneck: bool, now_s: float) -> None:
        """Links that lag together probably share their bottleneck, so their channels are ranked together."""
        links = [link for link in lagging_links if link.lag.is_lag_growing(now_s)]
        if not links:
            return
        upstreams = self._sort_upstreams(links, now_s)
        shares = {link: link.lag.compute_excess_share() for link in links}
        load_kbps = self._sum_rates_kbps(upstreams)
        excess_kbps = sum(shares[each.link] * self._sum_rates_kbps([each]) for each in upstreams)
        values = f"{load_kbps / 1000:.2f} Mbit/s required, {(load_kbps - excess_kbps) / 1000:.2f} Mbit/s available"
        is_overloaded = any(link.lag.is_overloaded(now_s) for link in links)
        if is_own_bottleneck:  # A trial on any link loads the node's own interface.
            other_links = [link for link in self._node.incoming_links.values() if link not in shares]
            upstreams += [each for each in self._sort_upstreams(other_links, now_s) if _is_on_trial(each, now_s)]
        selection = self._select_excess(upstreams, excess_kbps, is_overloaded, now_s)
        # After a first shedding, the shortage is known to be real.
        has_lasted = self._node.overload.has_shed_recently(now_s) or any(
            link.lag.has_lag_lasted(now_s) for link in links
        )
        is_relieved = False
        for upstream in selection:
            is_trial = _is_on_trial(upstream, now_s)
            if not (is_own_bottleneck or is_trial) and self._leave_parent(upstream, now_s):
                is_relieved = True
            elif has_lasted or is_trial:
                refusal, is_relieved = Refusal("capacity", f"{self._describe_link(upstream.link)}: {values}"), True
                self._shed_channel(upstream, refusal, is_own_bottleneck)
        is_relieved &= is_overloaded or self._sum_rates_kbps(selection) >= excess_kbps
        for link in lagging_links if is_relieved else ():
            link.lag.record_relief(now_s)

    def _select_excess(
        self, upstreams: list[Upstream], excess_kbps: float, is_overloaded: bool, now_s: float
    ) -> list[Upstream]:
        """Return the `upstreams` that are on trial and, if `is_overloaded`, the first others up to `excess_kbps`."""
        selection = [upstream for upstream in upstreams if _is_on_trial(upstream, now_s)]
        excess_kbps -= self._sum_rates_kbps(selection)
        for upstream in [each for each in upstreams if is_overloaded and not _is_on_trial(each, now_s)]:
            if selection and excess_kbps <= self._sum_rates_kbps([upstream]) / 2:
                break
            selection.append(upstream)
            excess_kbps -= self._sum_rates_kbps([upstream])
        return selection

    def _update_trials(self, now_s: float) -> None:
        node = self._node
        upstreams = [channel.active for channel in node.channels.values() if channel.active is not None]
        queued_links = [link for link in node.incoming_links.values() if link.lag.has_queue(now_s)]
        is_node_full = self._has_interface_share(queued_links) or node.overload.is_cpu_limited(now_s)
        for upstream in upstreams:
            if _is_on_trial(upstream, now_s) and (is_node_full or upstream.link in queued_links):
                upstream.trial_end_s = max(upstream.trial_end_s, now_s + TRIAL_DURATION_S / 2)
        node.overload.is_interface_full = is_node_full
        for channel in node.off_primary_channels:
            if channel.is_held:
                self._upstreams.allow_retry(channel)

    def _leave_link(self, link: IncomingLink, now_s: float) -> None:
        for upstream in self._sort_upstreams([link], now_s):
            self._leave_parent(upstream, now_s)

    def _leave_parent(self, upstream: Upstream, now_s: float) -> bool:
        """Start a repair, and keep `upstream` until it succeeds. Return False if that would only move the overload."""
        node, channel = self._node, upstream.channel
        if now_s < channel.leave_time_s + OVERLAP_DURATION_S or node.overload.is_admitting_on_trial(now_s):
            return False
        if not has_unimpaired_alternative(node, channel, upstream.link.source, now_s):
            return False
        upstream.is_leaving, channel.leave_time_s = True, now_s
        node.avoid_link(upstream.link, AVOIDANCE_DURATION_S)
        node.mark_changed(channel)
        return True

    def _shed_channel(self, upstream: Upstream, refusal: Refusal, is_own_bottleneck: bool) -> None:
        node, name = self._node, self._node.plan.directory.channels[upstream.channel.index].name
        node.overload.record_shedding(refusal, is_own_bottleneck, node.clock())
        if not is_own_bottleneck:
            node.avoid_link(upstream.link, AVOIDANCE_DURATION_S)
        node.counters.shed_channel_count += 1
        upstream.link.shed_time_s = node.clock()
        node.environment.record_event("channel_shed", channel=name, message=refusal.message)
        self._upstreams.shed_channel(upstream.channel, refusal)

    def _sort_upstreams(self, links: list[IncomingLink], now_s: float) -> list[Upstream]:
        """Return the active upstreams on `links`, in the order in which they are removed."""
        upstreams = [each for link in links for each in link.upstreams.values() if each is each.channel.active]
        return sorted(
            upstreams,
            key=lambda each: (
                -(each.grant_time_s // MAX_RETRY_DELAY_S) if _is_new(each, now_s) else math.inf,
                each.channel.total_viewer_count,
                -self._sum_rates_kbps([each]),
            ),
        )

    def _sum_rates_kbps(self, upstreams: list[Upstream]) -> float:
        return sum(self._node.plan.get_descriptor(each.channel.index).mean_kbps for each in upstreams)

    def _have_paths_lagged(self, now_s: float, includes_sources: bool) -> bool:
        """Return whether links that share neither a trunk nor a sender, or their sources, have recently lagged."""
        nodes, start_s = self._node.plan.directory.nodes, now_s - RECOVERY_BOUND_S
        sources = [
            source
            for source, link in self._node.incoming_links.items()
            if link.lag.lag_time_s > start_s
            or link.lag.get_lag_s(now_s) > MAX_ADMISSION_LAG_S
            or (includes_sources and link.source_lag_time_s > start_s)
        ]
        if not self._has_interface_share([self._node.incoming_links[source] for source in sources]):
            return False
        own_site = nodes[self._node.plan.index].site
        return len({(nodes[each].site, each if nodes[each].site == own_site else None) for each in sources}) > 1

    def _has_interface_share(self, links: list[IncomingLink]) -> bool:
        if not links:
            return False
        total_count = sum(len(link.upstreams) for link in self._node.incoming_links.values())
        return sum(len(link.upstreams) for link in links) > MIN_INTERFACE_SHARE * total_count

    def _describe_link(self, link: IncomingLink) -> str:
        return f"link {self._node.get_node_name(link.source)}/{self._node.plan.name}"


def _is_blocked(link: IncomingLink) -> bool:
    """Return whether bytes arrive, but so slowly that no heartbeat does."""
    is_overdue = link.receive_time_s > link.heartbeat_time_s + TRIAL_DURATION_S + link.extra_silence_s
    return is_overdue and bool(link.upstreams) and not link.is_silent


def _has_relayed_channel(link: IncomingLink) -> bool:
    return any(each is each.channel.active and each.channel.queues for each in link.upstreams.values())


def _is_new(upstream: Upstream, now_s: float) -> bool:
    """Return whether `upstream` has recently added load, which may be the cause of a lag."""
    start_time_s = upstream.link.lag.start_time_s if upstream.link.lag.get_lag_s(now_s) else now_s
    # A trial cannot detect a small excess, so a subscription that has passed one stays new for longer.
    end_s = max(upstream.grant_time_s + RECOVERY_BOUND_S, upstream.trial_end_s + AVOIDANCE_DURATION_S)
    return upstream.kind is not RequestKind.MOVE and start_time_s < end_s


def _is_on_trial(upstream: Upstream, now_s: float) -> bool:
    return upstream.kind is RequestKind.JOIN and now_s < upstream.trial_end_s
