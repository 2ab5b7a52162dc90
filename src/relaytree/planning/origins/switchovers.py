"""Begins planned changes of origin, and tells the successors when their trees are ready.

The epoch of a switchover moves the channel's routes. The former tree keeps its limits as leases, which are not renewed
until the predecessor's frames have expired. See journal/origin-switchover.md.
"""

import math
from collections.abc import Mapping, Sequence, Set
from itertools import islice

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from relaytree.model.origin_assignment import OriginAssignment, Switchover, create_assignment
from relaytree.model.plan import Plan
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.planning.origins.tree_moves import (
    MoveCondition,
    compute_tree_delay_ms,
    find_tree_links,
    find_tree_trunks,
    try_moves,
)
from relaytree.planning.planner import Planner
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import NO_LINK

# For the jitter of the successor's keyframes, and the nodes' scheduling.
_LEAD_MARGIN_MS = 100.0
# A longer pause would end the streams.
_MAX_LEAD_MS = 1000
# For the epoch that passes the former tree's reservations to the new one, where both do not fit.
_RELEASE_DURATION_MS = 400
# Nodes adopt an epoch within this time of each other. A new link then takes five times its delay until it can grant.
_ADOPTION_SPREAD_MS, _HANDSHAKE_DELAY_FACTOR = 200.0, 5
# After this long, a switchover no longer waits for its reservations, and is canceled if its probes still fail.
_READINESS_TIMEOUT_S = 3.0

Assignments = Mapping[int, OriginAssignment]  # By channel.


def list_running_switchovers(assignments: Assignments) -> dict[int, Switchover]:
    return {index: assignment.switchover for index, assignment in assignments.items() if assignment.switchover}


def add_missing_links(network: Network, pairs: Sequence[tuple[int, int]]) -> NDArray[np.int32]:
    """Return the link indexes of `pairs`, which have a source and a target node."""
    sources, targets = np.array(pairs, np.uint16).reshape(-1, 2).T
    if (is_new := network.state.link_indexes[sources, targets] == NO_LINK).any():
        network.add_links(sources[is_new], targets[is_new])
    return np.asarray(network.state.link_indexes[sources, targets])


def _find_contended_links(network: Network, former_kbps: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return by link whether its egress or trunk cannot hold the larger of each requirement and its `former_kbps`."""
    links, nodes, hops = network.links, network.state.nodes, network.state.hops
    retained_kbps = (np.pad(former_kbps, (0, len(links) - len(former_kbps))) - links["required_kbps"]).clip(0)
    is_contended = np.zeros(len(links), np.bool_)
    for indexes, table, field in ((links["source"], nodes, "egress_kbps"), (links["hop"], hops, "capacity_kbps")):
        free_kbps = (table[field] - table["used_kbps"]).clip(0)
        is_contended |= (np.bincount(indexes, retained_kbps, len(table)) > free_kbps)[indexes]
    return is_contended


def _is_tree_reserved(network: Network, channel: int) -> bool:
    links = find_tree_links(network, channel)
    return bool((network.state.ledger["limit_kbps"][links] >= network.links["required_kbps"][links]).all())


def _move_beside_former_trees(planner: Planner, successors: Mapping[int, int], condition: MoveCondition) -> set[int]:
    """Move the channels of `successors` if all of their former trees fit beside the new ones. Return those moved."""
    former_kbps, is_fitting = planner.network.links["required_kbps"].astype(np.float64), None

    def check_move(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
        nonlocal is_fitting
        if is_fitting is None:
            is_fitting = not _find_contended_links(planner.network, former_kbps).any()
        return is_fitting and condition(channel, was_served, is_served)

    return try_moves(planner, successors, check_move, is_kept=True)


def _move_into_released_rate(planner: Planner, successors: Mapping[int, int], condition: MoveCondition) -> set[int]:
    """Move those channels of `successors` that use the same contended links as the first. Return those moved.

    Each channel stops at its own keyframe, and the rate that it releases is shared among all links that wait for rate.
    """
    network, first_channel = planner.network, next(iter(successors))
    former_kbps, is_contended = network.links["required_kbps"].astype(np.float64), np.zeros(0, np.bool_)
    first_links = set[int]()

    def check_move(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
        nonlocal is_contended, first_links
        if channel == first_channel:  # A trial with fewer channels can select other gateways.
            is_contended = _find_contended_links(network, former_kbps)
        links = find_tree_links(network, channel)
        contended_links = set(links[is_contended[links]].tolist())
        if channel == first_channel:
            first_links = contended_links if condition(channel, was_served, is_served) else {NO_LINK}
        return contended_links == first_links and condition(channel, was_served, is_served)

    return (
        try_moves(planner, successors, check_move, is_kept=True)
        or try_moves(planner, {first_channel: successors[first_channel]}, condition, is_kept=True)
        or try_moves(planner, successors, condition, is_kept=True)  # A split link can require more rate.
    )


class SwitchoverPlanner:
    def __init__(self) -> None:
        self.verified_trunks: frozenset[tuple[int, int]] | None = None  # Of `SuccessorStatus`.
        # By channel with an offered or running switchover: the idle trunks that the successor's routes use.
        self.idle_trunks: dict[int, set[tuple[int, int]]] = {}
        self._readiness_deadlines_s: dict[int, float] = {}  # By channel whose running switchover is not ready.
        self._update_time_s = -math.inf
        # Until this time, resumes may fetch frames over a former tree. It is infinite while a switchover runs.
        self.former_tree_end_s = -math.inf
        # By source and target: the limit of a link before its target was lost, and when its last frames expire.
        self._lost_links: dict[tuple[int, int], tuple[int, float]] = {}
        self._releasing_channels: set[int] = set()  # The latest batch, until its new trees are reserved.

    def is_release_pending(self, network: Network, now_s: float) -> bool:
        """Return whether the latest batch waits for the rate of its former trees, which another batch would share."""
        is_recent = now_s < self.former_tree_end_s
        if not is_recent or all(_is_tree_reserved(network, index) for index in self._releasing_channels):
            self._releasing_channels = set()
        return bool(self._releasing_channels)

    def has_unverified_trunks(self, index: int) -> bool:
        return self.verified_trunks is not None and not self.idle_trunks.get(index, set()) <= self.verified_trunks

    def get_deadline_s(self) -> float | None:
        times_s = [*self._readiness_deadlines_s.values(), *[self.former_tree_end_s] * bool(self._releasing_channels)]
        return min((time_s for time_s in times_s if self._update_time_s < time_s < math.inf), default=None)

    def is_overdue(self, index: int, now_s: float) -> bool:
        return now_s >= self._readiness_deadlines_s.get(index, math.inf)

    def try_offers(self, planner: Planner, successors: Mapping[int, int], condition: MoveCondition) -> Set[int]:
        """Record the `idle_trunks` of the channels of `successors`. Return those that fail `condition`."""
        network = planner.network
        used_trunks = {trunk for index in successors for trunk in find_tree_trunks(network, index)}
        used_trunks |= {(target, source) for source, target in used_trunks}  # A child reports the cut of these.

        def check_move(channel: int, was_served: NDArray[np.bool_], is_served: NDArray[np.bool_]) -> bool:
            self.idle_trunks[channel] = find_tree_trunks(network, channel) - used_trunks
            return condition(channel, was_served, is_served)

        return successors.keys() - try_moves(planner, successors, check_move, is_kept=False)

    def begin_switchovers(
        self,
        planner: Planner,
        assignments: Assignments,
        successors: Mapping[int, int],
        condition: MoveCondition,
        epoch: int,
    ) -> dict[int, OriginAssignment]:
        """Move as many channels of `successors` as fit beside their former trees, or one batch if not even one does.

        Return their assignments for `epoch`.
        """
        network, count, moved_channels = planner.network, len(successors), set[int]()
        former_links = {index: find_tree_links(network, index) for index in successors}
        end_mark_delays_ms = {
            index: compute_tree_delay_ms(network, index) + network.links["queue_delay_ms"][links].max(initial=0)
            for index, links in former_links.items()
        }
        while count and not moved_channels:
            moved_channels = _move_beside_former_trees(planner, dict(islice(successors.items(), count)), condition)
            count //= 2
        is_release_required = not moved_channels
        if is_release_required:
            moved_channels = _move_into_released_rate(planner, successors, condition)
        # A batch that fits beside its former trees can also lack rate until they end, if failure spare has taken it.
        self._releasing_channels = moved_channels
        changes, ledger = {}, network.state.ledger
        for index in sorted(moved_channels):
            ledger["lease_kbps"][former_links[index]] = ledger["limit_kbps"][former_links[index]]
            delay_ms = compute_tree_delay_ms(network, index)
            lead_ms = end_mark_delays_ms[index] + delay_ms + _LEAD_MARGIN_MS
            switchover = Switchover(
                assignments[index].node,
                assignments[index].epoch,
                setup_ms=math.ceil(_ADOPTION_SPREAD_MS + _HANDSHAKE_DELAY_FACTOR * delay_ms),
                lead_ms=math.ceil(min(lead_ms + _RELEASE_DURATION_MS * is_release_required, _MAX_LEAD_MS)),
                is_ready=is_release_required,
            )
            channel = network.topology.channels[index]
            changes[index] = create_assignment(channel, assignments[index], epoch, successors[index], switchover)
        return changes

    def record_lost_edges(self, planner: Planner, plan: Plan, lost_nodes: Set[int]) -> None:
        """Remember the links of `plan` from other sites to the edges that have been lost since."""
        now_s, sites = planner.editor.now_s, planner.network.state.nodes["site"]
        self._expire_lost_links(now_s)
        if edges := list(lost_nodes - plan.lost_nodes):
            links = plan.links[np.isin(plan.links["target"], edges)]
            links = links[sites[links["source"]] != sites[links["target"]]]
            for source, target, limit_kbps in links[["source", "target", "limit_kbps"]].tolist():
                self._lost_links[source, target] = limit_kbps, now_s + REPLAY_DURATION_S

    def _expire_lost_links(self, now_s: float) -> None:
        self._lost_links = {pair: entry for pair, entry in self._lost_links.items() if now_s < entry[1]}

    def restore_lost_links(self, network: Network) -> None:
        """Lease those links again. After a restart, an edge has no other path to the frames of a former origin."""
        if self._lost_links and self._update_time_s < self.former_tree_end_s:
            rows = add_missing_links(network, list(self._lost_links))
            leases_kbps = network.state.ledger["lease_kbps"]
            leases_kbps[rows] = np.maximum(leases_kbps[rows], [entry[0] for entry in self._lost_links.values()])

    def update_readiness(self, planner: Planner, assignments: Assignments) -> dict[int, OriginAssignment]:
        """Return the assignments whose `Switchover.is_ready` differs from the latest limits and probes."""
        network, now_s, changes, deadlines_s = planner.network, planner.editor.now_s, {}, {}
        switchovers = list_running_switchovers(assignments)
        self._expire_lost_links(now_s)
        self.former_tree_end_s = math.inf if switchovers else min(self.former_tree_end_s, now_s + REPLAY_DURATION_S)
        for index, switchover in switchovers.items():
            is_ready, lead_ms = not self.has_unverified_trunks(index), switchover.lead_ms
            if is_ready and not switchover.is_ready and not _is_tree_reserved(network, index):
                is_ready, lead_ms = self.is_overdue(index, now_s), min(lead_ms + _RELEASE_DURATION_MS, _MAX_LEAD_MS)
            if not is_ready:
                deadlines_s[index] = self._readiness_deadlines_s.get(index, now_s + _READINESS_TIMEOUT_S)
            if is_ready != switchover.is_ready:
                new_switchover = replace(switchover, is_ready=is_ready, lead_ms=lead_ms)
                changes[index] = replace(assignments[index], switchover=new_switchover)
        self._readiness_deadlines_s, self._update_time_s = deadlines_s, now_s
        return changes
