"""From each link's requirement and headroom to its limit and reservation in the next epoch.

A reservation falls in two phases: one epoch lowers the limit, and a later one releases what the sender no longer uses.
A raise waits until the trunk and the sender's egress have capacity beside all unreleased reservations.
"""

import math
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import LINK_DTYPE, Table, compute_pair_keys
from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES
from relaytree.planning.aligned_keyframes import compute_aligned_rates_kbps
from relaytree.planning.network import Network
from relaytree.planning.state import UNUSABLE
from relaytree.planning.steiner_graph import Floats

_BURST_DURATION_MS = 1000 * BURST_DURATION_S


@dataclass
class Acknowledgements:
    """What the nodes' latest reports promise about their links."""

    epochs: dict[int, int] = field(default_factory=dict)  # By node.
    excess_kbps: dict[int, dict[int, int]] = field(default_factory=dict)  # By source, then by target.
    closed_sources: dict[int, list[int]] = field(default_factory=dict)  # By target.

    def record_report(self, node: int, epoch: int, excess_kbps: dict[int, int], closed_sources: list[int]) -> bool:
        """Replace the promises of `node`, and return whether they changed."""
        old_values = (self.epochs.get(node), self.excess_kbps.pop(node, {}), self.closed_sources.pop(node, []))
        self.epochs[node] = epoch
        if excess_kbps:
            self.excess_kbps[node] = excess_kbps
        if closed_sources:
            self.closed_sources[node] = closed_sources
        return old_values != (epoch, excess_kbps, closed_sources)


class _Capacities:
    """Grants rate to links within the trunks' capacities and the senders' egress."""

    def __init__(self, network: Network, sources: NDArray[Any], hops: NDArray[Any], used_kbps: Floats) -> None:
        self._resources = [
            (indexes, capacities_kbps - np.bincount(indexes, used_kbps, len(capacities_kbps)))
            for indexes, capacities_kbps in (
                (sources, network.state.nodes["egress_kbps"]),
                (hops, network.state.hops["capacity_kbps"]),
            )
        ]

    def grant_rates(self, requests_kbps: Floats) -> Floats:
        """Return each positive request, reduced in proportion on a resource that cannot hold them all."""
        rows = np.flatnonzero(requests_kbps > 0)
        granted_kbps, amounts_kbps, shares = np.zeros(len(requests_kbps)), requests_kbps[rows], np.ones(len(rows))
        resources = [(indexes[rows], free_kbps) for indexes, free_kbps in self._resources]
        for indexes, free_kbps in resources:
            requested_kbps = np.bincount(indexes, amounts_kbps, len(free_kbps))
            shares = np.minimum(shares, (free_kbps.clip(0) / requested_kbps.clip(1))[indexes])
        granted_kbps[rows] = amounts_kbps = np.floor(amounts_kbps * shares)
        for indexes, free_kbps in resources:
            free_kbps -= np.bincount(indexes, amounts_kbps, len(free_kbps))
        return granted_kbps


def find_short_links(network: Network) -> NDArray[np.bool_]:
    """Return whether each link's failure spare exceeds what the capacities leave."""
    requests_kbps = network.state.headrooms["protection_kbps"][: network.link_count].astype(np.float64)
    links = network.links
    used_kbps = np.maximum(links["required_kbps"], compute_aligned_rates_kbps(network))
    return _Capacities(network, links["source"], links["hop"], used_kbps).grant_rates(requests_kbps) < requests_kbps


def restore_reservations(network: Network, links: Table, epoch: int) -> None:
    """Load the links of the saved `epoch` into an empty network."""
    rows = network.add_links(links["source"], links["target"])
    ledger = network.state.ledger[rows]
    ledger["reserved_kbps"], ledger["lowered_epoch"] = links["reserved_kbps"], epoch
    ledger["limit_kbps"] = ledger["lease_kbps"] = links["limit_kbps"]
    ledger["queue_delay_ms"] = network.state.links["queue_delay_ms"][rows] = links["queue_delay_ms"]


def release_reservations(
    network: Network, acknowledgements: Acknowledgements, now_s: float, is_raise_waiting: bool
) -> float:
    """Lower each reservation to what its sender has promised, or to its limit if the target has closed the link.

    A link is deleted only after the time that refills its token bucket, because a restarted sender that gets the link
    again starts with a full one. Returns the earliest such time that is still to come.
    """
    state, links = network.state, network.links
    ledger = state.ledger[: len(links)]
    rows = np.flatnonzero(ledger["reserved_kbps"] > ledger["limit_kbps"])
    if len(rows) == 0:
        return math.inf
    epochs = np.zeros(len(state.nodes), np.int64)
    epochs[list(acknowledgements.epochs)] = list(acknowledgements.epochs.values())
    excess_kbps, is_closed = np.zeros(len(links)), np.zeros(len(links), np.bool_)
    for source, rates_kbps in acknowledgements.excess_kbps.items():
        excess_kbps[state.link_indexes[source, list(rates_kbps)]] = list(rates_kbps.values())
    for target, closed_sources in acknowledgements.closed_sources.items():
        is_closed[state.link_indexes[closed_sources, target]] = True
    sources, targets, lowered_epochs = links["source"][rows], links["target"][rows], ledger["lowered_epoch"][rows]
    promised_kbps = np.where(epochs[sources] >= lowered_epochs, excess_kbps[rows], np.inf)
    promised_kbps[is_closed[rows] & (epochs[targets] >= lowered_epochs)] = 0
    is_silent = (state.nodes["rank"][sources] == UNUSABLE) & (state.nodes["rank"][targets] == UNUSABLE)
    promised_kbps[is_silent & network.is_node_removed[sources]] = 0
    reserved_kbps, refill_times_s = ledger["reserved_kbps"][rows], ledger["refill_time_s"][rows]
    promised_kbps = promised_kbps.clip(ledger["limit_kbps"][rows], reserved_kbps)
    is_starting = (promised_kbps == 0) & (refill_times_s == 0)
    refill_times_s[is_starting] = now_s + BURST_DURATION_S + BURST_SIZE_BYTES / (125 * reserved_kbps[is_starting])
    is_refilling = (promised_kbps == 0) & (refill_times_s > now_s)
    if is_raise_waiting:  # A running sender keeps the bucket of a deleted link.
        is_refilling &= epochs[sources] < lowered_epochs
    ledger["reserved_kbps"][rows] = np.where(is_refilling, reserved_kbps, promised_kbps)
    ledger["refill_time_s"][rows] = refill_times_s * is_refilling
    return float(refill_times_s[is_refilling].min(initial=math.inf))


def issue_reservations(
    network: Network, epoch: int, is_renewing: bool, replay_kbps: dict[int, dict[int, int]]
) -> tuple[Table, NDArray[np.float32], bool]:
    """Set the limits of `epoch`. Returns its links, their components, and whether a raise waits for a release.

    A limit falls only if `is_renewing`, if the overlap of a move ends, or if other links require the capacity.
    `replay_kbps` has `NodeReport.replay_kbps` by source. It is never leased, so it ends when the report does.
    """
    state, links = network.state, network.links
    ledger, headrooms = state.ledger[: len(links)], state.headrooms[: len(links)]
    is_node_usable = state.nodes["rank"] < UNUSABLE
    # Each read of a field passes over the whole table, so the frequent ones are copied.
    sources, targets, hops = (links[field].astype(np.intp) for field in ("source", "target", "hop"))
    rates_kbps, old_queue_delays_ms = links["rate_kbps"].copy(), ledger["queue_delay_ms"].copy()
    is_usable = is_node_usable[sources] & is_node_usable[targets] & state.hops["is_usable"].copy()[hops]
    required_kbps, old_limits_kbps = links["required_kbps"] * is_usable, ledger["limit_kbps"].copy()
    overlap_kbps = np.bincount(network.overlaps["link"], network.overlaps["rate_kbps"], len(links))
    is_only_overlap = np.bincount(network.overlaps["link"], minlength=len(links)) == links["branch_count"]
    overlap_kbps = np.where(is_only_overlap, required_kbps, overlap_kbps)
    capacities = _Capacities(network, sources, hops, required_kbps)
    aligned_kbps = capacities.grant_rates(compute_aligned_rates_kbps(network) * is_usable - required_kbps)
    protection_kbps = capacities.grant_rates(np.ceil(headrooms["protection_kbps"] * is_usable, dtype=np.float64))
    join_kbps = capacities.grant_rates(np.ceil(headrooms["join_kbps"] * is_usable, dtype=np.float64))
    join_share = (join_kbps + 1) / (np.ceil(headrooms["join_kbps"]) + 1)
    join_limits_kbps = np.ceil(rates_kbps + join_share * headrooms["join_rate_kbps"])
    target_kbps = required_kbps + aligned_kbps + protection_kbps + join_kbps
    steady_kbps = np.floor(target_kbps - overlap_kbps).clip(0)
    ledger["lease_kbps"] = steady_kbps if is_renewing else np.maximum(ledger["lease_kbps"] * is_usable, steady_kbps)
    target_kbps += capacities.grant_rates(ledger["lease_kbps"] - target_kbps)
    # Without failure spare, joins may use all but the temporary rate for replay.
    join_limits_kbps = np.where(protection_kbps > 0, join_limits_kbps, target_kbps)
    if replay_kbps:
        requested_kbps = np.zeros(len(links))
        for source, by_target in replay_kbps.items():
            requested_kbps[state.link_indexes[source, list(by_target)]] = list(by_target.values())
        target_kbps += capacities.grant_rates(requested_kbps * is_usable * (old_limits_kbps > 0) - target_kbps)

    reserved_kbps = ledger["reserved_kbps"].copy()
    capacities = _Capacities(network, sources, hops, reserved_kbps)
    reserved_kbps += capacities.grant_rates(required_kbps - reserved_kbps)
    is_waiting = reserved_kbps < required_kbps
    reserved_kbps += capacities.grant_rates(target_kbps - reserved_kbps)
    limits_kbps = np.minimum(target_kbps, reserved_kbps)
    # A new queue delay changes the sender's requirement, so its earlier promise no longer holds either.
    # A shorter one waits for the rate that it requires.
    queue_delays_ms = np.maximum(links["queue_delay_ms"], old_queue_delays_ms * is_waiting)
    # Joins and detours that the plan does not know may fill the old limit, and a shorter queue raises their
    # requirement. The reservation allows for that until the sender reports what it needs.
    rows = np.flatnonzero((queue_delays_ms < old_queue_delays_ms) & (old_limits_kbps > 0))
    growth = (_BURST_DURATION_MS + old_queue_delays_ms[rows]) / (_BURST_DURATION_MS + queue_delays_ms[rows])
    requests_kbps = np.zeros(len(links))
    requests_kbps[rows] = np.ceil(growth * old_limits_kbps[rows] - reserved_kbps[rows]).clip(0)
    reserved_kbps += capacities.grant_rates(requests_kbps)
    is_lowered = (limits_kbps < old_limits_kbps) | (queue_delays_ms != old_queue_delays_ms)
    ledger["lowered_epoch"][is_lowered], ledger["queue_delay_ms"] = epoch, queue_delays_ms
    ledger["refill_time_s"][is_lowered] = 0
    ledger["reserved_kbps"], ledger["limit_kbps"] = reserved_kbps, limits_kbps

    traffic_kbps = (rates_kbps - overlap_kbps).clip(0)
    steady_required_kbps = np.maximum(required_kbps + aligned_kbps - overlap_kbps, traffic_kbps)
    # A lease above the current requirement is headroom for joins. The remainder waits for a move or a release.
    levels = (traffic_kbps, steady_required_kbps, steady_required_kbps + protection_kbps, target_kbps - overlap_kbps)
    components_kbps, lower_kbps = np.empty((len(links), len(levels) + 1), np.float32), np.zeros(len(links))
    for column, level_kbps in enumerate((*levels, reserved_kbps)):
        level_kbps = np.minimum(np.maximum(level_kbps, lower_kbps), reserved_kbps)
        components_kbps[:, column], lower_kbps = level_kbps - lower_kbps, level_kbps
    table = np.empty(len(links), LINK_DTYPE)
    table["source"], table["target"], table["queue_delay_ms"] = sources, targets, queue_delays_ms
    table["reserved_kbps"], table["limit_kbps"] = reserved_kbps, limits_kbps
    table["join_limit_kbps"] = np.minimum(join_limits_kbps, limits_kbps)
    table["hop_delay_ms"] = network.compute_hop_delays_ms(links) + (queue_delays_ms - links["queue_delay_ms"])
    # One sort of (key, row) words is several times faster than an argsort of the keys.
    rows = np.flatnonzero(reserved_kbps > 0)
    rows = np.sort(compute_pair_keys(sources[rows], targets[rows]).astype(np.int64) << 31 | rows) & (1 << 31) - 1
    return table.take(rows), components_kbps.take(rows, axis=0), bool(is_waiting.any())
