"""Which parent a node asks for a channel that it does not receive. The planner's link sizing mirrors these rules."""

import math
from collections.abc import Container, Iterator
from itertools import islice
from typing import NamedTuple

from relaytree.model.admission import MIN_DEPUTY_SPARE_SHARE, add_load, can_admit_load
from relaytree.model.node_plan import NO_NODE, Link
from relaytree.model.rate_requests import Purpose
from relaytree.model.sizing import compute_channel_load
from relaytree.node.core.state import Channel, IncomingLink, NodeState, Phase
from relaytree.node.core.subscriptions.revocation import check_planned_capacity
from relaytree.node.core.wire import PathState, RequestKind
from relaytree.node.timing import PATH_SEARCH_DURATION_S, SUSPICION_TIMEOUT_S

# A relay that lacks the channel repairs it in turn, so asking all of a site's relays would multiply a failure's work.
MAX_LOCAL_FALLBACK_COUNT, MAX_SEARCHED_PARENT_COUNT = 4, 4


class Demand(NamedTuple):
    """The combined needs of a channel's viewers and children."""

    kind: RequestKind
    hop_count: int
    requires_backup: bool  # Someone has no way to get the channel but through this node.


def compute_demand(channel: Channel) -> Demand:
    viewers, waiting = channel.viewers, channel.children.waiting_downstreams.values()
    if viewers.listener is not None or channel.children.queues:
        return Demand(RequestKind.REPAIR, 0, is_backup_required(channel))
    kind, hop_count = (RequestKind.MOVE, 1) if viewers.watcher is None else (RequestKind.JOIN, 0)
    if waiting:
        kind = max(kind, *[downstream.kind for downstream in waiting])
        hop_count = hop_count and 1 + min([downstream.hop_count for downstream in waiting])
    return Demand(kind, hop_count, is_backup_required(channel))


def is_backup_required(channel: Channel) -> bool:
    """Return `Demand.requires_backup`."""
    if channel.viewers.watcher is not None:
        return True
    waiting = channel.children.waiting_downstreams
    for target, downstream in channel.children.downstreams.items():
        if not downstream.has_alternative or (target in waiting and downstream.kind is RequestKind.REPAIR):
            return True
    return False


def is_new_load(channel: Channel) -> bool:
    """Return False if a request for `channel` only replaces a path that a failure has interrupted."""
    return channel.route.loss_time_s is None or channel.route.overload is not None


def get_usable_link(node: NodeState, channel: Channel, parent: int) -> IncomingLink | None:
    """Return the link from `parent` if a new request for `channel` may use it."""
    link = node.incoming_links.get(parent)
    if (
        link is None
        or not link.row.limit_kbps
        or parent in channel.route.tried_parents
        or channel.index in link.upstreams
    ):
        return None
    if not link.is_reachable:
        if not link.is_required:
            link.is_required = True
            node.report_callback()
        return None
    return link


def select_parent(
    node: NodeState, channel: Channel, demand: Demand, excluded_parents: Container[int] = ()
) -> IncomingLink | None:
    """Return the link of the next parent to ask, for a channel with no healthy upstream."""
    return next(iterate_parent_links(node, channel, demand, excluded_parents), None)


def iterate_parent_links(
    node: NodeState, channel: Channel, demand: Demand, excluded_parents: Container[int] = ()
) -> Iterator[IncomingLink]:
    """Yield the result of `select_parent`, and then the later choices."""
    if check_planned_capacity(node, channel) is not None:
        return
    avoided_links, now_s = [], node.clock()
    for parent in _iterate_parents(node, channel, demand):
        if parent in excluded_parents:
            continue
        is_independent = not _depends_on_node(channel, parent) or _can_supply_repair(channel, parent, demand)
        if is_independent and (link := get_usable_link(node, channel, parent)) is not None:
            if link.is_avoided(now_s) or (link.capacity.is_lagging and is_new_load(channel)):
                avoided_links.append(link)
            else:
                yield link
    for link in avoided_links:
        # A child's alternative may have no room for joins, and only a trial shows that the link's capacity is back.
        is_trial = demand.kind is RequestKind.JOIN and link.capacity.is_valid(now_s) and not link.is_source_slow
        if demand.requires_backup or is_trial:
            yield link


def _iterate_parents(node: NodeState, channel: Channel, demand: Demand) -> Iterator[int]:
    """Yield the parents in the order in which they are asked. The later ones cost a search of all links."""
    primary, backup = channel.route.parents
    if not demand.requires_backup:
        parents = [primary]
    elif demand.kind is RequestKind.REPAIR and _has_failed_primary_path(channel):
        # The failure may be anywhere on the primary path, and only the backup plane has spare capacity for it.
        parents = [backup, primary]
    else:
        parents = [primary, backup]
    if demand.requires_backup and demand.kind is RequestKind.REPAIR:
        if _is_primary_path_reversed(node, channel):
            parents += _limit_local_sources(node, find_fallback_parents(node, channel))
            yield from sorted(parents, key=lambda parent: parent == primary or parent in node.plan.site_edges)
        else:
            yield from parents
            fallback_parents = _limit_local_sources(node, find_fallback_parents(node, channel))
            yield from fallback_parents
            parents += fallback_parents
        is_search_useful = not (channel.is_path_slow(node.clock()) or node.is_busy(node.clock()))
        if is_search_useful and is_epoch_overdue(node, channel):
            yield from islice(_iterate_parents_with_capacity(node, channel, parents), MAX_SEARCHED_PARENT_COUNT)
    else:
        yield from parents
        if demand.kind is RequestKind.JOIN:
            yield from find_substitute_relays(node, channel)


def _limit_local_sources(node: NodeState, sources: list[int]) -> list[int]:
    nodes = node.plan.directory.nodes
    site = nodes[node.plan.index].site
    omitted_sources = set([source for source in sources if nodes[source].site == site][MAX_LOCAL_FALLBACK_COUNT:])
    return [source for source in sources if source not in omitted_sources] if omitted_sources else sources


def has_new_idle_primary(node: NodeState, channel: Channel) -> bool:
    """Return whether an epoch has replaced the lost parent by one that has CPU time for the repair.

    The standby gets all repairs of a failure, whereas the epoch spreads them over the site.
    """
    route = channel.route
    if route.last_parent in (NO_NODE, route.parents[0]) or _depends_on_node(channel, route.parents[0]):
        return False
    link = get_usable_link(node, channel, route.parents[0])
    return link is not None and not (link.is_source_busy(node.clock()) or link.is_avoided(node.clock()))


def select_parent_for_late_path(node: NodeState, channel: Channel) -> IncomingLink | None:
    """Return the link of the next parent to ask, for a channel whose healthy upstream exceeds the delay bound."""
    parents = (*channel.route.parents, *_find_sources_with_spare(node, channel))
    children = {each.link.target for each in channel.get_granted_downstreams()}
    links = (get_usable_link(node, channel, parent) for parent in parents if parent not in children)
    return next(filter(None, links), None)


def has_unimpaired_alternative(node: NodeState, channel: Channel, parent: int, now_s: float) -> bool:
    """Return whether the node, or else each of its children, can ask another parent over a link that is not slow."""
    if not is_backup_required(channel):
        return True
    links = (get_usable_link(node, channel, other) for other in channel.route.parents if other != parent)
    return any(link is not None and not (link.is_avoided(now_s) or link.capacity.is_lagging) for link in links)


def is_replacing_failed_relay(node: NodeState, channel: Channel, parent: int) -> bool:
    """Return whether `parent` is the backup in another site, and the primary parent has failed or is cut off.

    The failure spare of that trunk covers every channel of the failed relay, so a join may use it as a repair does.
    """
    route = channel.route
    nodes, primary_link = node.plan.directory.nodes, node.incoming_links.get(route.parents[0])
    is_remote_backup = parent == route.parents[1] and nodes[parent].site != nodes[node.plan.index].site
    is_cut_off = route.cut_off_parent == route.parents[0] and route.parents[0] in route.tried_parents
    return is_remote_backup and primary_link is not None and (is_cut_off or not primary_link.is_reachable)


def has_alternative(node: NodeState, channel: Channel, parent: int, requires_backup: bool) -> bool:
    """Return whether `parent` may leave the repair of a lost path to this node or to its descendants."""
    route = channel.route
    if not requires_backup:
        return True
    if (previous := route.previous) is not None and previous.link.source == parent and not previous.is_healthy:
        return True  # The node has another path, which `parent` may use only if the node does not depend on it.
    primary, backup = route.parents
    if parent == backup:
        return False
    if route.candidate is not None and route.candidate.link.source != parent and backup not in route.tried_parents:
        return True
    return (primary != parent and _can_ask_parent(node, channel, primary)) or _can_ask_parent(node, channel, backup)


def _can_ask_parent(node: NodeState, channel: Channel, parent: int) -> bool:
    return not _depends_on_node(channel, parent) and get_usable_link(node, channel, parent) is not None


def is_parent_cut_off(channel: Channel, link: IncomingLink) -> bool:
    """Return whether the source of `link` has failed, or has lost its own path to the origin."""
    route = channel.route
    if (upstream := link.upstreams.get(channel.index)) is not None and upstream.path_state is PathState.FAILED:
        return True
    has_no_path = link.source in route.tried_parents and route.refusal and route.refusal.reason == "unreachable"
    return not link.is_reachable or bool(has_no_path) or _depends_on_node(channel, link.source)


def _has_fallback_request(channel: Channel) -> bool:
    """Return whether a child asks this node as a deputy. The failed standby may then be in another site."""
    return any(
        each.kind is RequestKind.REPAIR and not each.is_backup and _has_failure_spare(each.link.row)
        for each in channel.children.waiting_downstreams.values()
    )


def _is_primary_path_reversed(node: NodeState, channel: Channel) -> bool:
    """Return whether this node is a main standby on a bypass into the site of its primary source."""
    nodes, (source, backup_source) = node.plan.directory.nodes, node.plan.get_sources(channel.index)
    return (
        source != NO_NODE
        and channel.route.parents[1] == backup_source
        and _has_fallback_request(channel)
        and any(nodes[child].site == nodes[source].site for child in channel.children.waiting_downstreams)
    )


def _get_spare_kbps(row: Link) -> int:
    return row.limit_kbps - row.join_limit_kbps


def _has_failure_spare(row: Link) -> bool:
    return row.limit_kbps > row.join_limit_kbps


def _get_repair_deadline_s(channel: Channel) -> float:
    """Return infinity if no running stream waits, here or below. The retries of ended ones search no bypass."""
    return min((each.deadline_s for each in channel.missing_ranges if each.purpose is Purpose.LIVE), default=math.inf)


def requires_fallback(node: NodeState, channel: Channel) -> bool:
    """Return whether a repair has found a parent unusable, at this node or at a child."""
    links = node.incoming_links
    is_cut_off = any(is_parent_cut_off(channel, links[parent]) for parent in channel.route.parents if parent in links)
    is_refused = bool(channel.route.tried_parents) and _get_repair_deadline_s(channel) < math.inf
    return is_cut_off or is_refused or _has_fallback_request(channel)


def _is_deputy_or_standby(node: NodeState, channel: Channel, local_spare_kbps: int, remote_spare_kbps: int) -> bool:
    """A deputy has a link with failure spare to its standby. The rates are the most spare of an incoming link."""
    backup = channel.route.parents[1]
    link, is_fed = node.outgoing_links.get(backup), remote_spare_kbps >= MIN_DEPUTY_SPARE_SHARE * local_spare_kbps
    return backup not in node.plan.site_edges or (is_fed and link is not None and _has_failure_spare(link.row))


def _find_sources_with_spare(node: NodeState, channel: Channel) -> list[int]:
    """Return the sources of the links with failure spare, without the channel's parents and other origins."""
    nodes, origin = node.plan.directory.nodes, node.plan.get_assignment(channel.index).node
    sources = [
        source
        for source, link in node.incoming_links.items()
        if _has_failure_spare(link.row)
        and source not in channel.route.parents
        and (nodes[source].role == "edge" or source == origin)
    ]
    # The origin's spare is for the channels that no edge receives.
    return sorted(sources, key=lambda source: source == origin)


def find_fallback_parents(node: NodeState, channel: Channel) -> list[int]:
    """Return the sources of the other links with failure spare: deputies of a failed standby, and then bypasses."""
    plan, links = node.plan, node.incoming_links
    if not requires_fallback(node, channel):
        return []
    nodes, origin = plan.directory.nodes, plan.get_assignment(channel.index).node
    sites = [nodes[each].site for each in (plan.index, *reversed(plan.get_sources(channel.index))) if each != NO_NODE]
    sources = _find_sources_with_spare(node, channel)
    spares_kbps = {source: _get_spare_kbps(links[source].row) for source in sources if nodes[source].site in sites}
    local_sources = [source for source in spares_kbps if nodes[source].site == sites[0]]
    remote_sources = [source for source in spares_kbps if nodes[source].site != sites[0]]
    # The deputy's link has the most spare. Another relay would repair the channel on the spare of its own pairs.
    local_sources.sort(key=lambda source: (source == origin, -spares_kbps[source]))
    max_spares_kbps = (max(map(spares_kbps.__getitem__, group), default=0) for group in (local_sources, remote_sources))
    has_deadline = _get_repair_deadline_s(channel) < math.inf
    bypasses = [source for source in sources if has_deadline and nodes[source].site not in sites]
    bypasses.sort(key=lambda source: (source != origin, links[source].row.fixed_delay_ms))
    # A deputy has a source in another site. Its local ones are relays, whose spare is for their own channels.
    # A gateway with a wide trunk link looks like a deputy, so they remain as the last choice.
    if remote_sources and _is_deputy_or_standby(node, channel, *max_spares_kbps):
        return remote_sources + bypasses + local_sources
    return local_sources + remote_sources + bypasses


def find_substitute_relays(node: NodeState, channel: Channel) -> list[int]:
    """Return the site's other sources, for a viewer's join without a leader or a link from its primary parent.

    An epoch that the node missed while it was lost may have moved its heal headroom to one of them.
    """
    primary_link = node.incoming_links.get(channel.route.parents[0])
    if node.has_leader or channel.viewers.watcher is None or primary_link is None or primary_link.is_reachable:
        return []
    return [each for each in node.incoming_links if each in node.plan.site_edges and each not in channel.route.parents]


def is_epoch_overdue(node: NodeState, channel: Channel) -> bool:
    """Return whether a stream here or below is about to end, and no recent epoch has given free rate a purpose.

    On a saturated host, the search of all links that follows would delay more streams than it saves.
    """
    if node.overload.cpu.is_host_saturated(node.clock()):
        return False
    start_time_s = _get_repair_deadline_s(channel) - PATH_SEARCH_DURATION_S
    return node.clock() > max(start_time_s, node.epoch_time_s + SUSPICION_TIMEOUT_S)


def _iterate_parents_with_capacity(node: NodeState, channel: Channel, asked_parents: list[int]) -> Iterator[int]:
    """Yield the other sources that would admit `channel`: the origin, then other sites, widest link first."""
    plan, nodes, now_s = node.plan, node.plan.directory.nodes, node.clock()
    origin, load = plan.get_assignment(channel.index).node, compute_channel_load(plan.get_descriptor(channel.index))
    site = nodes[plan.index].site
    rows = [
        (source != origin, nodes[source].site == site, -link.row.limit_kbps, position, link)
        for position, (source, link) in enumerate(node.incoming_links.items())
        if (nodes[source].role == "edge" or source == origin) and link.row.limit_kbps > link.load_kbps + load[0]
    ]
    for *_, link in sorted(rows):
        is_available = link.is_reachable and not link.is_source_busy(now_s) and link.source not in asked_parents
        is_available = is_available and not _depends_on_node(channel, link.source)
        if is_available and can_admit_load(link.row, add_load(load, (link.load_kbps, 0, 0))):
            yield link.source


def _has_failed_primary_path(channel: Channel) -> bool:
    """A repair that arrives along the primary plane follows a new epoch, which has reserved that plane for it."""
    if channel.route.last_parent != NO_NODE:
        return channel.route.last_parent == channel.route.parents[0]
    return any(
        each.kind is RequestKind.REPAIR and each.is_backup for each in channel.children.waiting_downstreams.values()
    )


def _can_supply_repair(channel: Channel, peer: int, demand: Demand) -> bool:
    """Return whether the child `peer` only waits to move here from another parent. That move yields to a repair."""
    downstream = channel.children.waiting_downstreams.get(peer)
    is_moving = downstream is not None and downstream.kind is RequestKind.MOVE and not downstream.hop_count
    return is_moving and demand.kind is RequestKind.REPAIR


def _depends_on_node(channel: Channel, peer: int) -> bool:
    """Return whether `peer` is a child, other than one that is about to switch to its own alternative."""
    downstream = channel.children.downstreams.get(peer)
    return downstream is not None and not (downstream.phase is Phase.GRANTED and downstream.has_alternative)
