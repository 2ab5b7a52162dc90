"""Which parent a node asks for a channel that it does not receive. The planner's link sizing mirrors these rules."""

from typing import NamedTuple

from relaytree.model.node_plan import NO_NODE
from relaytree.node.forwarding.state import Channel, IncomingLink, NodeState, Phase
from relaytree.node.links.wire import RequestKind


class Demand(NamedTuple):
    """The combined needs of a channel's viewers and children."""

    kind: RequestKind
    hop_count: int
    requires_backup: bool  # Someone has no way to get the channel but through this node.


def compute_demand(channel: Channel) -> Demand:
    waiting = channel.waiting_downstreams.values()
    has_receiver = channel.listener is not None or bool(channel.queues)
    kinds = [downstream.kind for downstream in waiting]
    if channel.watcher is not None:
        kinds.append(RequestKind.JOIN)
    requires_backup = (
        channel.watcher is not None
        or any(not downstream.has_alternative for downstream in channel.downstreams.values())
        or RequestKind.REPAIR in kinds
    )
    is_first_hop = has_receiver or channel.watcher is not None
    hop_count = 0 if is_first_hop else 1 + min(downstream.hop_count for downstream in waiting)
    return Demand(RequestKind.REPAIR if has_receiver else max(kinds), hop_count, requires_backup)


def get_usable_link(node: NodeState, channel: Channel, parent: int) -> IncomingLink | None:
    """Return the link from `parent` if a new request for `channel` may use it."""
    link = node.incoming_links.get(parent)
    if link is None or not link.row.limit_kbps or parent in channel.tried_parents or channel.index in link.upstreams:
        return None
    if not link.is_reachable:
        if not link.is_required:
            link.is_required = True
            node.report_callback()
        return None
    return link


def select_parent(node: NodeState, channel: Channel, demand: Demand) -> IncomingLink | None:
    """Return the link of the next parent to ask, for a channel with no healthy upstream."""
    primary, backup = channel.parents
    if not demand.requires_backup:
        parents = [primary]
    elif demand.kind is RequestKind.REPAIR and _has_failed_primary_path(channel):
        # The failure may be anywhere on the primary path, and only the backup plane has spare capacity for it.
        parents = [backup, primary]
    else:
        parents = [primary, backup]
    for parent in parents:
        if not _depends_on_node(channel, parent) and (link := get_usable_link(node, channel, parent)) is not None:
            return link
    return None


def is_replacing_failed_relay(node: NodeState, channel: Channel, parent: int) -> bool:
    """Return whether `parent` is the backup in another site, and the link from the primary parent has failed.

    The failure spare of that trunk covers every channel of the failed relay, so a join may use it as a repair does.
    """
    nodes, primary_link = node.plan.directory.nodes, node.incoming_links.get(channel.parents[0])
    is_remote_backup = parent == channel.parents[1] and nodes[parent].site != nodes[node.plan.index].site
    return is_remote_backup and primary_link is not None and not primary_link.is_reachable


def has_alternative(node: NodeState, channel: Channel, parent: int, demand: Demand) -> bool:
    """Return whether `parent` may leave the repair of a lost path to this node or to its descendants."""
    if not demand.requires_backup:
        return True
    primary, backup = channel.parents
    if parent == backup:
        return False
    if channel.candidate is not None and channel.candidate.link.source != parent:
        return True
    return any(
        not _depends_on_node(channel, other) and get_usable_link(node, channel, other) is not None
        for other in (primary, backup)
        if other != parent
    )


def _has_failed_primary_path(channel: Channel) -> bool:
    """A repair that arrives along the primary plane follows a new epoch, which has reserved that plane for it."""
    if channel.last_parent != NO_NODE:
        return channel.last_parent == channel.parents[0]
    return any(each.kind is RequestKind.REPAIR and each.is_backup for each in channel.waiting_downstreams.values())


def _depends_on_node(channel: Channel, peer: int) -> bool:
    """Return whether `peer` is a child, other than one that is about to switch to its own alternative."""
    downstream = channel.downstreams.get(peer)
    return downstream is not None and not (downstream.phase is Phase.GRANTED and downstream.has_alternative)
