"""Decides whether the cluster had to serve a request that it refused, or a stream that it ended."""

from collections.abc import Collection

from relaytree.testbed.checker.feasibility import Capacity, find_feasible_path
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.answers import RESOURCE_REASONS
from relaytree.testbed.checker.streams import Pair, Stream
from relaytree.testbed.checker.timelines.epochs import LinkKey
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S, Outage
from relaytree.testbed.checker.timelines.operations import DrainedResources

# Standing reservations cover the joins that are forecast for this time.
JOIN_HORIZON_S = 20.0


def find_obligation(stream: Stream) -> str | None:
    """Return the evidence that the pair could be served when its request ended, or None if there is none."""
    pair, request, faults = stream.pair, stream.request, stream.pair.observations.faults
    time_s, offset_s = request.end_time_s, pair.observations.clock_offset_s
    first_time_s, last_time_s = time_s - RECOVERY_LIMIT_S - offset_s, time_s + offset_s
    outages = faults.select_outages(first_time_s, last_time_s)
    if faults.is_cut_off(pair.channel, pair.edge, outages) or (stream.is_refused and pair.is_behind_backlog(time_s)):
        return None
    changes = _select_changes(pair, first_time_s, last_time_s) if stream.is_refused else []
    changes = [outage for outage in changes if not outage.fault.is_planned]  # SIGTERM is no fault.
    if any(_is_join_downstream(pair, outage) for outage in changes):
        return None
    # A stream ends up to 2 s after the fault that required a planner. For a request, a majority's return is a heal.
    need_time_s = request.start_time_s - offset_s - RECOVERY_LIMIT_S if stream.is_refused else first_time_s
    absence_time_s = faults.find_planner_absence_time_s(need_time_s, last_time_s)
    if absence_time_s is not None:
        return _find_standing_obligation(stream, outages, absence_time_s - RECOVERY_LIMIT_S)
    return _describe_path(stream, outages, Capacity.UNRESERVED if changes else Capacity.UNUSED)


def _find_standing_obligation(stream: Stream, outages: tuple[Outage, ...], plan_time_s: float) -> str | None:
    """Without a planner majority, only reservations count. The last epoch covers everything until `plan_time_s`."""
    pair, time_s, faults = stream.pair, stream.request.end_time_s, stream.pair.observations.faults
    changes = _select_changes(pair, plan_time_s, time_s + pair.observations.clock_offset_s)
    # A restarted node waits for a majority.
    outages += tuple(outage for outage in changes if outage.is_kill and outage not in outages)
    # Only an epoch activates another origin.
    if faults.find_active_origin(pair.channel, time_s) not in faults.select_connected_origins(
        pair.channel, pair.edge, outages
    ):
        return None
    if stream.was_admitted and (evidence := _describe_path(stream, outages, Capacity.RESERVED)):
        return evidence
    losses = [each for each in changes if _is_join_downstream(pair, each) or _is_on_reserved_path(pair, each)]
    is_one_edge = len({outage.nodes for outage in losses}) <= 1 and all(
        len(outage.nodes) == 1 and not outage.trunks for outage in losses
    )
    if not is_one_edge and any(_is_join_downstream(pair, outage) for outage in changes):
        return None
    if not (evidence := _describe_path(stream, outages, Capacity.UNUSED)):
        return None
    if stream.was_admitted and is_one_edge:
        return f"an admitted viewer must survive the failure of one edge without a planner, and {evidence}"
    if stream.request.reason not in RESOURCE_REASONS:
        return f"running nodes must join without a planner, and {evidence}"
    if any(_is_join_downstream(pair, each) or _has_repair_on_join_path(pair, each, time_s) for each in changes):
        return None
    if _is_join_forecast(pair, plan_time_s, time_s):
        return f"the joins since the last epoch were within those of the {JOIN_HORIZON_S:g} s before it, and {evidence}"
    return None


def _describe_path(stream: Stream, outages: tuple[Outage, ...], capacity: Capacity) -> str | None:
    pair, observations = stream.pair, stream.pair.observations
    time_s = stream.request.end_time_s
    first_time_s = (stream.request.start_time_s if stream.is_refused else time_s) - RECOVERY_LIMIT_S
    drained = observations.operations.find_drained_resources(first_time_s, time_s)
    if not stream.is_refused:  # A drained edge or trunk must save a stream, but a drained origin never takes over.
        drained = DrainedResources(drained.nodes.intersection(observations.faults.list_origins(pair.channel)))
    edges = [pair.edge]
    if pair.edge in drained.nodes and observations.manifest.load.is_steered:  # It may only redirect.
        edges = [edge for edge in _list_site_edges(pair) if edge not in drained.nodes]
    paths = (find_feasible_path(observations, pair.channel, edge, time_s, outages, capacity, drained) for edge in edges)
    if (path := next(filter(None, paths), None)) is None:
        return None
    names = " -> ".join(observations.topology.nodes[node].name for node in path)
    return f"{names} had {capacity.name.lower()} capacity and met the delay bound"


def _select_changes(pair: Pair, first_time_s: float, last_time_s: float) -> list[Outage]:
    """Return the faults of nodes and trunks that began or ended in the interval."""
    outages = pair.observations.faults.outages
    return [each for each in outages if not each.is_planner_fault and each.has_change(first_time_s, last_time_s)]


def _is_join_downstream(pair: Pair, outage: Outage) -> bool:
    """A refused join logs no path. It follows the channel's subscriptions into the site, or else any reserved link."""
    subscriptions = pair.observations.subscriptions
    if any(subscriptions.is_downstream(pair.channel, edge, outage) for edge in _list_site_edges(pair)):
        return True
    return not _is_channel_in_site(pair, outage.start_time_s) and _is_on_reserved_path(pair, outage)


def _list_site_edges(pair: Pair) -> list[int]:
    return pair.observations.faults.site_edges[pair.observations.topology.nodes[pair.edge].site]


def _is_channel_in_site(pair: Pair, time_s: float) -> bool:
    subscriptions = pair.observations.subscriptions
    return any(subscriptions.select_upstream(pair.channel, edge, time_s, time_s) for edge in _list_site_edges(pair))


def _find_reserved_links(pair: Pair, time_s: float) -> set[LinkKey]:
    """Return the links of all reserved paths that end at the pair's edge."""
    epochs = pair.observations.epochs
    links = [link for link in epochs.link_changes if epochs.get_reserved_kbps(link, time_s)]
    ancestors = {pair.edge}
    while new_ancestors := {source for source, target in links if target in ancestors} - ancestors:
        ancestors |= new_ancestors
    return {link for link in links if link[1] in ancestors}


def _is_on_reserved_path(pair: Pair, outage: Outage) -> bool:
    nodes = pair.observations.topology.nodes
    return any(
        (source in outage.nodes and nodes[source].role == "edge")
        or (nodes[source].site, nodes[target].site) in outage.trunks
        for source, target in _find_reserved_links(pair, outage.start_time_s)
    )


def _has_repair_on_join_path(pair: Pair, outage: Outage, time_s: float) -> bool:
    """Return whether a repair after `outage` occupied, at `time_s`, a link that the pair's join can need."""
    subscriptions, links = pair.observations.subscriptions, _find_reserved_links(pair, time_s)
    if _is_channel_in_site(pair, time_s):
        links = {link for link in links if link[1] in _list_site_edges(pair)}
    return any(
        (link.parent, link.child) in links and outage.start_time_s <= link.grant_time_s
        for each in subscriptions.subscriptions
        if outage.start_time_s <= each.grant_time_s <= time_s
        and subscriptions.is_downstream(each.channel, each.child, outage)
        for link in subscriptions.select_upstream(each.channel, each.child, time_s - RECOVERY_LIMIT_S, time_s)
    )


def _is_join_forecast(pair: Pair, plan_time_s: float, time_s: float) -> bool:
    """Return whether the joins since `plan_time_s` fit the forecast at the edge, in its site and in the cluster.

    The forecast is what joined in the preceding horizon, and at least the largest channel.
    """
    observations, topology = pair.observations, pair.observations.topology
    # The joins of the warm-up are a snapshot, and no rate of arrivals.
    first_time_s = max(plan_time_s - JOIN_HORIZON_S, observations.manifest.start_time_s)
    largest_kbps = max(channel.bitrate_kbps for channel in topology.channels)
    return all(
        _sum_joined_kbps(observations, edges, plan_time_s, time_s) + topology.channels[pair.channel].bitrate_kbps
        <= max(largest_kbps, _sum_joined_kbps(observations, edges, first_time_s, plan_time_s))
        for edges in ({pair.edge}, set(_list_site_edges(pair)), range(len(topology.nodes)))
    )


def _sum_joined_kbps(
    observations: Observations, edges: Collection[int], first_time_s: float, last_time_s: float
) -> float:
    """Return the bitrate of the channels that `edges` began to receive in the interval."""
    earlier_pairs, new_pairs = set(), set()
    for each in observations.subscriptions.subscriptions:
        if each.child in edges and each.grant_time_s <= last_time_s and first_time_s <= each.close_time_s:
            if each.grant_time_s < first_time_s:
                earlier_pairs.add((each.channel, each.child))
            else:
                new_pairs.add((each.channel, each.child))
    return sum(observations.topology.channels[channel].bitrate_kbps for channel, _ in new_pairs - earlier_pairs)
