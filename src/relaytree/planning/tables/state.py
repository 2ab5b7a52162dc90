"""The arrays on which the planner's kernels work.

Rates are in kbit/s and prices per Mbit/s, so a cost is 1,000 times a monthly bill. A *branch* is one channel on one
link. A *hop* is what a link runs along: a trunk, or the local network of a site.
"""

from collections.abc import Callable
from typing import Any, NamedTuple, Protocol, TypeVar, cast

import numpy as np
from numba.extending import register_jitable
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model.sizing import LOAD_FIELDS, compute_queue_allowance_ms, compute_required_kbps

_Function = TypeVar("_Function", bound=Callable[..., Any])


class _Decorator(Protocol):
    def __call__(self, function: _Function, /) -> _Function: ...


# Kernels allocate nothing, so they need no reference counting, which would double their run and compilation time.
_OPTIONS: dict[str, Any] = {"_nrt": False, "error_model": "numpy", "no_cfunc_wrapper": True}
# Python calls an entry kernel. The others are compiled into it.
entry_kernel: _Decorator = njit(cache=True, nogil=True, **_OPTIONS)
kernel: _Decorator = register_jitable(**_OPTIONS)
# A call copies every array descriptor of `State`, which costs more than these small kernels' own work.
inline_kernel: _Decorator = register_jitable(forceinline=True, **_OPTIONS)
# In numba, int() and float() keep their argument's width. These widen it, so each kernel is compiled only once.
to_int = cast(Callable[[Any], int], np.int64)
to_float = cast(Callable[[Any], float], np.float64)
allow_queue_delay = inline_kernel(compute_queue_allowance_ms)
size_link = inline_kernel(compute_required_kbps)

Records = NDArray[Any]
Record = Any
Indexes = NDArray[np.int32]
Positions = NDArray[np.int64]
Rates = NDArray[np.float32]

NO_INDEX = -1
NO_LINK = 0  # Row 0 of the link table is unused, so a zeroed index matrix is empty.

FLAGS_PER_WORD = 8
# The bits of State.flags.
WATCHED = 1  # The edge has viewers.
EXPECTED = 2  # An audience event lists the edge.
PINNED = 16  # The edge keeps its branch while the demand is unknown: for a new leader, or without the origin.
UNADMITTED = 32  # The pair's parent has refused it, although the plan has its branch.
REQUESTED = WATCHED | EXPECTED | PINNED
ACTIVE = 4  # The branch into the node is part of its link's load.
TOGGLED = 64  # The edge gained its first viewer or lost its last one since the pair was last admitted or pruned.
ADMITTED = 8  # The pair was served when its channel was last planned, so it precedes new pairs.
WAITING = 128  # The pair has no stream that a loss of its branch would end; see `routing.precedence`.

# The values of NODE_DTYPE's `rank`, in descending order of preference as a relay.
PREFERRED_RELAY, RESERVE_RELAY, STANDBY, DRAINED, UNUSABLE = range(5)
# The values of `drain_level` of an avoided edge or trunk, in descending order of preference; 0 is in service.
# DRAINING still has routes, EVACUATED has none, and IMPAIRED is slow or stopping. See `drained_resources`.
DRAINING, EVACUATED, IMPAIRED = range(1, 4)

# The values of State.route_states. STALE: the default routes are outdated. UNENCODED: the last epoch's routes are.
STALE, UNENCODED, ENCODED = range(3)

# The fields of State.counters.
LINK_COUNT, OVERLAP_COUNT, QUEUE_CHANGE_COUNT, STAMP = range(4)
# One channel's change adds at most this many links, overlaps or queue changes for each node.
ROWS_PER_NODE = 3
MAX_LANE_COUNT = 32
DEPUTY_LANE = 0  # Its relays stand in for a failed standby.


def create_dtype(**fields: str) -> np.dtype[Any]:
    return np.dtype(list(fields.items()), align=True)


_LOAD_COLUMNS = dict.fromkeys(LOAD_FIELDS, "f8")
NODE_DTYPE = create_dtype(
    egress_kbps="f8",
    used_kbps="f8",  # The summed required_kbps of outgoing links, and `floor_kbps`.
    floor_kbps="f8",  # What the floors of those links hold.
    scheduling_ms="f8",
    preferred_kbps="f8",  # The output that its CPUs can relay beside its input.
    ingress_norm="f8",  # The summed NORM_POWER-th power of the rates of incoming local links.
    arrival_share="f4",  # Of the site's new viewers.
    max_copy_count="i4",  # Origins: the children per channel that the egress allows if all have that many.
    local_row="i8",  # The start of the edge's row in State.local_rates_kbps.
    edge_offset="i4",  # The edge's index in State.site_edges.
    site="i4",
    local_backup="i4",  # The backup parent, INGRESS for a site's main standby, or NO_NODE.
    join_relay="i4",  # Origins: the gateway through which idle channels join, or NO_NODE; see `join_sources`.
    rank="i1",
    drain_level="i1",
    is_closed="?",  # It is safe to stop, so it gets no child.
    is_edge="?",
    has_slow_link="?",
    is_partitioned="?",  # It cannot reach a parent in its own site.
    is_rerouted="?",  # A branch from it or into it has changed since the last epoch.
)
HOP_DTYPE = create_dtype(
    price="f8",
    cost="f8",  # The price, raised by congestion.
    delay_ms="f8",
    capacity_kbps="f8",
    used_kbps="f8",
    floor_kbps="f8",
    standby_queue_ms="f8",  # The queue delay of a link that has headroom only.
    source_site="i4",
    target_site="i4",
    is_usable="?",
    drain_level="i1",
    is_closed="?",  # It is safe to stop, so it gets no branch.
    is_partitioned="?",  # The local hop of a site that has a partitioned edge.
)
LINK_DTYPE = create_dtype(
    **_LOAD_COLUMNS,
    required_kbps="f8",
    keyframe_kbit="f8",  # The summed bursts of its periodic channels, without overlaps.
    queue_delay_ms="f4",
    allowance_ms="f4",  # The smallest queue allowance of its branches. `queue_delay_ms` is at most twice as long.
    allowed_queue_ms="f4",  # The smallest allowance of the branches that the current full plan has visited.
    extra_delay_ms="f4",  # Measured delay above the model's.
    branch_count="i4",
    source="i4",
    target="i4",
    hop="i4",
)
# By link: the parts of a reservation above required_kbps, and the loads from which they follow.
FAILURE_FIELDS = tuple(f"worst_{field}" for field in LOAD_FIELDS)  # The largest of each under any failure.
JOIN_SUM_FIELDS = ("join_mean_kbps", "join_variance", "join_total_kbps")  # The total is of every possible join.
JOIN_MAX_FIELDS = (
    "join_max_rate_kbps",
    "join_max_burst_density",
    "join_max_variance_density",
)  # Density: per kbit/s.
HEAL_FIELDS = tuple(f"heal_{field}" for field in LOAD_FIELDS)  # Of the channels of disconnected edges.
HEADROOM_DTYPE = create_dtype(
    **dict.fromkeys(FAILURE_FIELDS + JOIN_SUM_FIELDS + JOIN_MAX_FIELDS + HEAL_FIELDS, "f4"),
    join_rate_kbps="f4",  # This and the next two fields are the load of the joins that join_kbps admits.
    join_burst_power="f4",
    join_load_variance="f4",
    protection_kbps="f4",
    join_kbps="f4",
    deputy_kbps="f4",  # Further failure spare, for the joins that a failed standby relayed.
    heal_kbps="f4",
    worst_lane_count="i4",  # The most lanes whose channels one failure moves to the link.
    backup_index="i4",  # Among the links of the backup plane, from 1.
)
# By link: what the epochs have promised.
LEDGER_DTYPE = create_dtype(
    reserved_kbps="f8",
    limit_kbps="f8",
    scene_limit_kbps="f8",  # The highest limit for a busy scene since the last renewal.
    lease_kbps="f8",  # The highest limit, without overlap, since the last full plan.
    excess_kbps="f8",  # The sender's `NodeReport.excess_kbps`.
    refill_time_s="f8",  # When the token bucket of a link that has ended is full again; 0 until it has ended.
    lowered_epoch="i8",  # The latest epoch that the source must adopt before a release.
    queue_delay_ms="f4",
)
CHANNEL_DTYPE = create_dtype(
    **_LOAD_COLUMNS,
    burst_kbit="f8",
    delay_bound_ms="f8",
    origin="i4",
    origin_slot="i4",  # The origin's row in State.standby_sources.
    lane="i4",
    branch_count="i4",
    trunk_branch_count="i4",
    served_count="i4",  # This and the next field are as of the channel's last admission.
    unserved_count="i4",
    follows_lane="?",  # Otherwise each site's relay is chosen by marginal cost.
    has_late_edge="?",  # At its last admission, the route of a requested edge exceeded the bound.
    is_live="?",  # An epoch has carried its branches, so moving one requires overlap.
    is_changed="?",  # Its routes may differ from the last epoch's.
)
# The old branch of a move, which stays in its link's load until the move is complete; see `moves.overlaps`.
# Until a move has its `epoch`, `expiry_s` is infinite. A row that keeps `epoch` 0 is headroom for a blocked join.
OVERLAP_DTYPE = create_dtype(expiry_s="f8", epoch="i8", **_LOAD_COLUMNS, link="i4", channel="i4")
# The undo log of one channel's change: the queue delay that a link had before.
QUEUE_CHANGE_DTYPE = create_dtype(link="i4", queue_delay_ms="f4")
# Scratch space by node. `stamp` equals the STAMP counter if the current traversal has visited the node.
NODE_WORK_DTYPE = create_dtype(
    stamp="i8",
    delay_ms="f8",
    old_delay_ms="f8",
    weight="f8",
    scale="f8",
    margin_ms="f8",
    max_scale="f4",
    order="i4",  # Indexed by position, not by node, as are `path`, `old_node` and `member`.
    path="i4",
    old_node="i4",
    member="i4",
    old_parent="i4",
    hop="i4",
    slot_count="i4",
    is_needed="?",
    was_active="?",
    is_member="?",
)
SITE_WORK_DTYPE = create_dtype(
    arrival_ms="f8",
    order="i4",
    parent="i4",
    first_child="i4",
    next_sibling="i4",
    child_count="i4",
    edge_count="i4",  # Requested edges.
    sender="i4",  # The node outside the site that feeds it.
    relay="i4",
    next_site="i4",
    old_backup_source="i4",
    join_source="i4",  # The primary parent of the main standby while the site lacks the channel.
    distance="f8",
    arrival_count="f8",
    is_fixed="?",
    is_affected="?",
    is_settled="?",
)


class State(NamedTuple):
    nodes: Records
    hops: Records  # Topology.trunks, then each site's local network, then an unusable hop for all other pairs.
    links: Records
    headrooms: Records
    ledger: Records
    channels: Records
    overlaps: Records
    queue_changes: Records
    counters: NDArray[np.int64]
    site_offsets: Indexes  # The edges of site s are site_edges[site_offsets[s] : site_offsets[s + 1]].
    site_edges: Indexes
    hop_indexes: Indexes  # [source site, target site]
    link_indexes: Indexes  # [source, target]
    parents: NDArray[np.uint16]  # [channel, node]: the primary parent, also of inactive nodes.
    flags: NDArray[np.uint8]  # [channel, node], with columns of zeros up to a whole word.
    flag_words: NDArray[np.int64]  # The same memory, to skip nodes without flags quickly.
    viewer_counts: NDArray[np.uint16]  # [channel, node], saturating.
    standby_sources: NDArray[np.uint16]  # [origin slot, site]: the standby plane's source for the site.
    entry_sites: Indexes  # [origin slot, site]: the site that may join at this one, or NO_INDEX; see `join_sources`.
    backup_sources: NDArray[np.uint16]  # [channel, site]: `standby_sources`, with detours around relaying ones.
    route_states: NDArray[np.uint8]  # [channel, site]
    heal_offsets: Indexes  # [channel, site]: the start of the retained routes in `heal_parents`, or NO_INDEX.
    heal_parents: NDArray[np.uint16]
    main_standbys: Indexes  # [site]
    lane_gateways: NDArray[np.uint16]  # [lane, site]; NO_NODE if no edge of the site may relay.
    lane_parents: NDArray[np.uint16]  # [lane, node]: the parent in the lane's local tree, or INGRESS for the gateway.
    lane_senders: NDArray[np.uint16]  # [lane, hop]: the member of that tree that sends along a trunk.
    # An exposure is the rate that the failure of one node would put on one trunk link of the standby plane.
    exposure_rows: Indexes  # [origin slot, site]: the row of the link that enters the site.
    exposures_kbps: Rates  # [row, edge offset]
    exposure_norms: NDArray[np.float64]  # [row]: the summed NORM_POWER-th power of the row.
    local_rates_kbps: Rates  # One row for each edge: its incoming rate from each edge of its site.
    edge_costs: Rates  # Scratch space by position in a site.
    flagged_nodes: Indexes  # Scratch space by position.
    node_work: Records
    site_work: Records


# The fields of `State` of which each thread has its own copy. A thread uses only `STAMP` of its counters.
SCRATCH_FIELDS = ("counters", "edge_costs", "flagged_nodes", "node_work", "site_work")
