"""Operator decisions. They are saved with each epoch, so they survive a change of leader."""

import msgspec

from relaytree.model.credentials import Credential, merge_credentials
from relaytree.model.topology import Topology

# Capacity for an audience event is reserved this long before it starts.
EVENT_LEAD_TIME_S = 60.0


class AudienceEvent(msgspec.Struct, frozen=True):
    """An expected audience, for which capacity is reserved from shortly before `start_time_s` to `end_time_s`."""

    name: str
    channel: int
    edges: tuple[int, ...]
    viewer_count: int
    start_time_s: float  # Unix time.
    end_time_s: float
    sites: tuple[int, ...] | None = ()  # An edge that is added to one of these joins `edges`. None: every site.
    # Those of `edges` whose capacity `event add` could not guarantee. They get what all confirmed edges leave.
    unconfirmed_edges: tuple[int, ...] = ()

    def list_confirmed_edges(self) -> list[int]:
        return sorted(set(self.edges).difference(self.unconfirmed_edges))


class CapacityChange(msgspec.Struct, frozen=True):
    """The part of a topology change that waits until the nodes have released what it takes away."""

    trunk_capacities_mbps: dict[int, float] = {}  # By index of Topology.trunks.
    egress_capacities_mbps: dict[int, float] = {}  # By node.
    removed_trunk_count: int = 0  # These are the last of Topology.trunks.


class Directives(msgspec.Struct, frozen=True):
    drained_nodes: frozenset[int] = frozenset()  # They relay nothing, and still serve their own viewers.
    drained_trunks: frozenset[tuple[int, int]] = frozenset()  # (source_site, target_site)
    drained_sites: frozenset[int] = frozenset()  # A node that is added to one of these joins `drained_nodes`.
    events: tuple[AudienceEvent, ...] = ()
    capacity_change: CapacityChange | None = None  # Set by the planner; see planning.topology_transition.
    # Set by the planner: a move of these channels may exceed its link's limit; see planning.moves.transfers.
    transferred_channels: tuple[int, ...] = msgspec.field(default=(), name="cutover_channels")  # The stored name.
    are_events_early: bool = False  # Set by the planner; see planning.event_capacity.
    # Set by the planner: the (channel, edge) pairs of events that lack a branch since a higher priority has taken it.
    preempted_event_pairs: frozenset[tuple[int, int]] = frozenset()
    # Set by the planner: the drained origins that `drain` has called safe to stop. They publish nothing.
    closed_origins: frozenset[int] = frozenset()
    credentials: tuple[Credential, ...] = ()  # Empty: the tokens of config.json.

    def select_drained_nodes(self, topology: Topology) -> frozenset[int]:
        """Return the drained nodes that `topology` has not removed."""
        return frozenset(node for node in self.drained_nodes if not topology.nodes[node].is_removed)

    def add_credentials(self, credentials: tuple[Credential, ...]) -> "Directives":
        return msgspec.structs.replace(self, credentials=merge_credentials(self.credentials, credentials))
