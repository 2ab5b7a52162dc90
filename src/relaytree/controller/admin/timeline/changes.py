"""The timeline's entries other than problems.

Failovers and operator changes are the differences between successive epochs, so none that was saved can be missing.
"""

from collections.abc import Iterator, Mapping, Set
from datetime import UTC, datetime
from functools import partial
from operator import attrgetter
from typing import get_args

from relaytree.controller.admin.input_table import iterate_inputs
from relaytree.controller.admin.timeline.downstream import MAX_TRACED_RESOURCE_COUNT, add_downstream_sites
from relaytree.controller.admin.timeline.entry import ChangeKind, Scope, TimelineEntry, create_node_scope, create_scope
from relaytree.controller.admin.timeline.store import Publisher
from relaytree.controller.admin.topology_changes import list_differences
from relaytree.model.credentials import CredentialKind
from relaytree.model.directives import AudienceEvent
from relaytree.model.plan import Plan
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology
from relaytree.planning.topology_transition import compute_target_topology

Change = tuple[ChangeKind, str, Scope, str]  # With the name and the detail.

_get_operator_directives = attrgetter(
    "drained_nodes", "drained_trunks", "drained_sites", "events", "capacity_change", "credentials"
)
_get_event_definition = attrgetter("channel", "edges", "sites", "viewer_count", "start_time_s", "end_time_s")


def has_changes(previous: Plan, plan: Plan) -> bool:
    """Return False for most of the epochs for which `list_epoch_changes` is empty. This is much faster."""
    return (
        plan.topology is not previous.topology
        or plan.origin_assignments != previous.origin_assignments
        or _get_operator_directives(plan.directives) != _get_operator_directives(previous.directives)
    )


def list_epoch_changes(previous: Plan, plan: Plan, time_s: float) -> list[TimelineEntry]:
    checks = _find_topology_changes, _find_drains, partial(_find_events, time_s), _find_rotations, _find_failovers
    return [_create_entry(change, time_s) for check in checks for change in check(previous, plan)]


def list_publisher_changes(
    plan: Plan, reports: Mapping[int, NodeReport], publishers: Set[Publisher], time_s: float
) -> list[TimelineEntry]:
    """`publishers` are those that the timeline shows as connected. An origin without a current report is skipped."""
    channels, nodes = plan.topology.channels, plan.topology.nodes
    origins = {node for node in reports.keys() - plan.lost_nodes if node < len(nodes) and nodes[node].role == "origin"}
    connected = {
        (channel, origin)
        for origin in origins
        for channel in (*reports[origin].published_channels, *reports[origin].stalled_channels)
        if channel < len(channels)
    }
    changes = [
        (kind, channels[channel].name, create_scope(channel, [origin]), f"at {nodes[origin].name}")
        for kind, changed_publishers in (
            (ChangeKind.PUBLISHER_DISCONNECTED, publishers - connected),
            (ChangeKind.PUBLISHER_CONNECTED, connected - publishers),
        )
        for channel, origin in sorted(changed_publishers)
        if origin in origins
    ]
    return [_create_entry(change, time_s) for change in changes]


def list_replaced_publishers(
    plan: Plan, previous: NodeReport, report: NodeReport, time_s: float
) -> list[TimelineEntry]:
    """Compare two reports of one origin."""
    old, new = (
        {(health.channel, health.role): health.sender for _, health in iterate_inputs(plan, {side.node: side})}
        for side in (previous, report)
    )
    changes = [
        (
            ChangeKind.PUBLISHER_REPLACED,
            plan.topology.channels[key[0]].name,
            create_scope(key[0], [report.node]),
            f"{old[key]} -> {sender}",
        )
        for key, sender in new.items()
        if sender and old.get(key) not in (None, sender)
    ]
    return [_create_entry(change, time_s) for change in changes]


def list_drains(plan: Plan) -> dict[str, Scope]:
    """The keys are written as the `undrain` command takes them."""
    topology, directives = plan.topology, plan.directives
    nodes = [node for node in directives.drained_nodes if topology.nodes[node].site not in directives.drained_sites]
    trunks = [
        trunk
        for trunk in directives.drained_trunks
        if trunk < trunk[::-1] or trunk[::-1] not in directives.drained_trunks
    ]
    return {
        **{f"site:{topology.sites[site].name}": create_scope(sites=[site]) for site in directives.drained_sites},
        **{f"node:{topology.nodes[node].name}": create_node_scope(topology, [node]) for node in nodes},
        **{f"trunk:{topology.format_trunk(trunk)}": create_scope(sites=trunk) for trunk in trunks},
    }


def list_drain_targets(topology: Topology) -> set[str]:
    """Return every key that `list_drains` can have with `topology`."""
    return {
        *(f"site:{site.name}" for site in topology.sites),
        *(f"node:{node.name}" for node in topology.nodes if not node.is_removed),
        *(f"trunk:{topology.format_trunk(trunk.sites)}" for trunk in topology.trunks),
    }


def reverse_trunk_target(target: str) -> str | None:
    """Return the key of `list_drains` for the opposite direction, or None if `target` is no trunk."""
    kind, _, name = target.partition(":")
    return "trunk:" + "/".join(reversed(name.split("/"))) if kind == "trunk" else None


def _create_entry(change: Change, time_s: float) -> TimelineEntry:
    kind, name, scope, detail = change
    return TimelineEntry(kind.value, name, int(time_s), int(time_s), scope, detail)


def _find_topology_changes(previous: Plan, plan: Plan) -> Iterator[Change]:
    if plan.topology is previous.topology and plan.directives.capacity_change == previous.directives.capacity_change:
        return
    old, new = compute_target_topology(previous), compute_target_topology(plan)
    scopes = {
        **{("site", site.name): create_scope(sites=[index]) for index, site in enumerate(new.sites)},
        **{("node", node.name): create_node_scope(new, [index]) for index, node in enumerate(new.nodes)},
        **{("channel", channel.name): Scope(index) for index, channel in enumerate(new.channels)},
    }
    differences = list_differences(old, new)
    is_traced = sum(difference.kind in ("site", "node") for difference in differences) <= MAX_TRACED_RESOURCE_COUNT
    for difference in differences:
        scope = scopes.get((difference.kind, difference.name), Scope())
        if difference.kind in ("site", "node"):
            # An origin can also concern the sites of the channels for which it stands by.
            is_origin = any(new.nodes[node].role == "origin" for node in scope.nodes)
            scope = add_downstream_sites(previous, scope) if is_traced and not is_origin else Scope(nodes=scope.nodes)
        detail = f"{difference.action} {difference.kind}" + (f": {difference.details}" if difference.details else "")
        yield ChangeKind.APPLY, difference.name, scope, detail


def _find_drains(previous: Plan, plan: Plan) -> Iterator[Change]:
    old, new = list_drains(previous), list_drains(plan)
    for target in sorted(targets := new.keys() - old.keys()):
        is_traced = len(targets) <= MAX_TRACED_RESOURCE_COUNT
        yield ChangeKind.DRAIN, target, add_downstream_sites(previous, new[target]) if is_traced else Scope(), ""
    # A drained trunk's key can change when `apply` adds its opposite direction.
    if ended_targets := {target for target in old.keys() - new.keys() if reverse_trunk_target(target) not in new}:
        ended_targets &= list_drain_targets(compute_target_topology(plan))  # The entry of a removal ends a drain.
    for target in sorted(ended_targets):
        if not (old[target].nodes and old[target].nodes <= plan.directives.drained_nodes):  # Its site's drain has it.
            # No plan still shows which sites the drain affected, and each of them must find its end.
            yield ChangeKind.UNDRAIN, target, Scope(nodes=old[target].nodes), ""


def _find_events(time_s: float, previous: Plan, plan: Plan) -> Iterator[Change]:
    def describe_event(event: AudienceEvent) -> str:
        start, end = (datetime.fromtimestamp(value_s, UTC) for value_s in (event.start_time_s, event.end_time_s))
        location = f"at {len(event.edges):,} edge{'s' * (len(event.edges) != 1)}"
        return f"{event.viewer_count:,} viewers {location} from {start:%FT%TZ} to {end:%FT%TZ}"

    old = {event.name: event for event in previous.directives.events}
    for event in plan.directives.events:
        old_event = old.pop(event.name, None)
        if old_event is None or _get_event_definition(old_event) != _get_event_definition(event):
            yield ChangeKind.EVENT, event.name, Scope(event.channel), describe_event(event)
    for event in old.values():
        if event.end_time_s > time_s:
            yield ChangeKind.EVENT, event.name, Scope(event.channel), "removed"


def _find_rotations(previous: Plan, plan: Plan) -> Iterator[Change]:
    """`token rotate` first only adds its credential. The second step ends the others, unless there are none."""
    for kind in sorted(get_args(CredentialKind)):
        old, new = ([item for item in side.directives.credentials if item.kind == kind] for side in (previous, plan))
        current = [item for item in new if item.expiry_time_s is None]
        is_complete = (
            len(current) == 1 and current[0].version and current[0].version not in [item.version for item in old]
        )
        if is_complete and [item.value for item in old] != [current[0].value]:
            yield ChangeKind.TOKEN_ROTATION, kind, Scope(), ""


def _find_failovers(previous: Plan, plan: Plan) -> Iterator[Change]:
    for index, channel in enumerate(plan.topology.channels[: len(previous.topology.channels)]):
        origins = previous.get_active_origin(index), plan.get_active_origin(index)
        if origins[0] != origins[1] and not channel.is_removed:
            detail = " -> ".join(plan.topology.nodes[node].name for node in origins)
            yield ChangeKind.FAILOVER, channel.name, create_scope(index, origins), detail
