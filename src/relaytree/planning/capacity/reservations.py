"""From each link's requirement and headroom to its limit and reservation in the next epoch.

A reservation falls in two phases: one epoch lowers the limit, and a later one releases what the sender no longer uses.
A raise waits until the trunk and the sender's egress have capacity beside all unreleased reservations.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import LINK_DTYPE, Table, compute_pair_keys
from relaytree.model.plan_delta import select_rows
from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES
from relaytree.planning.capacity.lease_rises import LeaseRequirements
from relaytree.planning.capacity.leases import Leases
from relaytree.planning.capacity.link_rates import (
    COLUMN_COUNT,
    MIN_FULL_UTILIZATION,
    RESOURCE_DTYPE,
    ROW_BITS,
    RateInputs,
    divide_limits,
    divide_raises,
    request_rates,
    select_full_links,
    sum_promised_kbps,
    sum_requested_kbps,
    sum_served_kbps,
    write_rates,
    write_sort_keys,
)
from relaytree.planning.jit.parallel import map_blocks
from relaytree.planning.protection.growth_headroom import GrowthHeadroom
from relaytree.planning.result import RESERVATION_COMPONENTS
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.links import set_queue_delay
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    NO_INDEX,
    NO_LINK,
    UNUSABLE,
    Indexes,
    Positions,
    State,
    entry_kernel,
    to_float,
)

_MIN_LINKS_PER_THREAD = 50_000
# This long after its verdict, a paused node has stalled for so long that it closes its incoming links when it resumes.
_ABANDONED_LINK_DELAY_S = 0.5
# A raise that a larger lease would allow does not wait for a release that is older than this many epochs.
_MAX_RELEASE_EPOCH_COUNT = 8
# At this multiple of a channel's rate, beside its live frames, a whole replay buffer passes in time for a resume.
_LEASED_REPLAY_FACTOR = 3.0

ReportedRates = dict[int, dict[int, int]]  # In kbit/s, by source and then by target.


@dataclass
class Acknowledgements:
    """What the nodes' latest reports promise about their links."""

    epochs: dict[int, int] = field(default_factory=dict)  # By node.
    excess_kbps: dict[int, dict[int, int]] = field(default_factory=dict)  # By source, then by target.
    closed_sources: dict[int, list[int]] = field(default_factory=dict)  # By target.
    crashed_nodes: frozenset[int] = frozenset()

    def record_report(self, node: int, epoch: int, excess_kbps: dict[int, int], closed_sources: list[int]) -> bool:
        """Replace the promises of `node`, and return whether they changed."""
        old_values = (self.epochs.get(node), self.excess_kbps.pop(node, {}), self.closed_sources.pop(node, []))
        self.epochs[node] = epoch
        if excess_kbps:
            self.excess_kbps[node] = excess_kbps
        if closed_sources:
            self.closed_sources[node] = closed_sources
        return old_values != (epoch, excess_kbps, closed_sources)

    def tabulate_epochs(self, node_count: int) -> Positions:
        epochs = np.zeros(node_count, np.int64)
        epochs[list(self.epochs)] = list(self.epochs.values())
        return epochs


def find_short_links(network: Network, is_lease_limit: NDArray[np.bool_] | None = None) -> NDArray[np.bool_]:
    """Return whether each link's failure spare exceeds what the capacities leave.

    `is_lease_limit` selects the trunks whose lease counts as their capacity.
    """
    state, links, hop_kbps = network.state, network.links, network.state.hops["capacity_kbps"].copy()
    if is_lease_limit is not None:
        trunks = np.flatnonzero(is_lease_limit)
        hop_kbps[trunks] = np.minimum(hop_kbps[trunks], network.lease_targets_kbps[trunks])
    spare_kbps = state.headrooms["protection_kbps"][: len(links)].astype(np.float64)
    rates_kbps = links["required_kbps"] + spare_kbps
    is_node_full = np.bincount(links["source"], rates_kbps, len(state.nodes)) > state.nodes["egress_kbps"]
    is_hop_full = np.bincount(links["hop"], rates_kbps, len(state.hops)) > hop_kbps
    return np.asarray((spare_kbps > 0) & (is_node_full[links["source"]] | is_hop_full[links["hop"]]))


def restore_reservations(network: Network, links: Table, epoch: int) -> None:
    """Set the ledger rows and queue delays of these links of the saved `epoch`. A deleted link has a row of zeros."""
    sources, targets = links["source"], links["target"]
    is_new = network.state.link_indexes[sources, targets] == NO_LINK
    network.add_links(sources[is_new], targets[is_new])
    _restore_links(network.state, links.copy(), epoch)  # A read-only table would be compiled separately.


@entry_kernel
def _restore_links(state: State, saved_links: Table, epoch: int) -> None:
    for saved_link in saved_links:
        index = state.link_indexes[saved_link.source, saved_link.target]
        row = state.ledger[index]
        row.reserved_kbps, row.lowered_epoch, row.queue_delay_ms = (
            saved_link.reserved_kbps,
            epoch,
            saved_link.queue_delay_ms,
        )
        row.limit_kbps = row.lease_kbps = saved_link.limit_kbps
        if saved_link.reserved_kbps > 0:
            set_queue_delay(state, state.links[index], to_float(saved_link.queue_delay_ms))


def release_reservations(
    network: Network, acknowledgements: Acknowledgements, now_s: float, is_raise_waiting: bool
) -> float:
    """Lower each reservation to what its sender has promised, or to its limit if the target has closed the link.

    A link is deleted only after the time that refills its token bucket, because a restarted sender that gets the link
    again starts with a full one. Returns the earliest such time that is still to come.

    Neither end of an *abandoned* link can confirm anything: both are lost, although their trunk and sites work. It is
    released if a raise waits. The nodes of a lost site may still reach each other, so their links stay reserved.
    So do the links of lost nodes that an origin may still supply, because it can be in the same partition.
    """
    state, links = network.state, network.links
    ledger = state.ledger[: len(links)]
    ledger["excess_kbps"] = excess_kbps = tabulate_rates(network, acknowledgements.excess_kbps)
    rows = np.flatnonzero(ledger["reserved_kbps"] > ledger["limit_kbps"])
    if len(rows) == 0:
        return math.inf
    epochs = acknowledgements.tabulate_epochs(len(state.nodes))
    is_closed = np.zeros(len(links), np.bool_)
    for target, closed_sources in acknowledgements.closed_sources.items():
        is_closed[state.link_indexes[closed_sources, target]] = True
    sources, targets, lowered_epochs = links["source"][rows], links["target"][rows], ledger["lowered_epoch"][rows]
    promised_kbps = np.where(epochs[sources] >= lowered_epochs, excess_kbps[rows], np.inf)
    promised_kbps[is_closed[rows] & (epochs[targets] >= lowered_epochs)] = 0
    is_silent = (state.nodes["rank"][sources] == UNUSABLE) & (state.nodes["rank"][targets] == UNUSABLE)
    promised_kbps[is_silent & network.is_node_removed[sources]] = 0
    is_abandoned = is_silent & is_raise_waiting & (promised_kbps > 0) & _select_working_trunk_links(network, rows)
    is_abandoned &= ledger["limit_kbps"][rows] == 0
    if is_abandoned.any():
        is_supplied = _select_supplied_nodes(network, acknowledgements.crashed_nodes)
        is_abandoned &= ~(is_supplied[sources] & is_supplied[targets])
    promised_kbps[is_abandoned] = 0
    reserved_kbps, refill_times_s = ledger["reserved_kbps"][rows], ledger["refill_time_s"][rows]
    promised_kbps = promised_kbps.clip(ledger["limit_kbps"][rows], reserved_kbps)
    is_starting = (promised_kbps == 0) & (refill_times_s == 0)
    refill_times_s[is_starting] = now_s + BURST_DURATION_S + BURST_SIZE_BYTES / (125 * reserved_kbps[is_starting])
    refill_times_s[is_starting & is_abandoned] += _ABANDONED_LINK_DELAY_S
    is_refilling = (promised_kbps == 0) & (refill_times_s > now_s)
    # A running sender keeps the bucket of a deleted link, and a link without any capacity cannot be planned again.
    hops = state.hops[links["hop"][rows]]
    can_return = (
        (hops["target_site"] != NO_INDEX) & (hops["capacity_kbps"] > 0) & (state.nodes["egress_kbps"][sources] > 0)
    )
    is_refilling &= (epochs[sources] < lowered_epochs) | (can_return & (not is_raise_waiting))
    ledger["reserved_kbps"][rows] = np.where(is_refilling, reserved_kbps, promised_kbps)
    ledger["refill_time_s"][rows] = refill_times_s * is_refilling
    return float(refill_times_s[is_refilling].min(initial=math.inf))


def _select_supplied_nodes(network: Network, crashed_nodes: frozenset[int]) -> NDArray[np.bool_]:
    """Return whether each node is an origin, or has a path of reserved links from one through lost nodes only."""
    nodes, links = network.state.nodes, network.links
    is_reserved = network.state.ledger["reserved_kbps"][: len(links)] > 0
    may_run = ~np.isin(np.arange(len(nodes)), list(crashed_nodes))
    rows = np.flatnonzero(is_reserved & (may_run & (nodes["rank"] == UNUSABLE))[links["target"]])
    sources, targets, is_supplied = links["source"][rows], links["target"][rows], may_run & ~nodes["is_edge"]
    while (is_new := is_supplied[sources] & ~is_supplied[targets]).any():
        is_supplied[targets[is_new]] = True
    return np.asarray(is_supplied)


def _select_working_trunk_links(network: Network, rows: Positions) -> NDArray[np.bool_]:
    """Return whether each link of `rows` is on a usable trunk whose two sites have a usable node."""
    nodes, links = network.state.nodes, network.links
    source_sites, target_sites = nodes["site"][links["source"][rows]], nodes["site"][links["target"][rows]]
    is_site_usable = network.sum_by_site(nodes["rank"] < UNUSABLE) > 0
    is_trunk_usable = (source_sites != target_sites) & network.state.hops["is_usable"][links["hop"][rows]]
    return np.asarray(is_trunk_usable & is_site_usable[source_sites] & is_site_usable[target_sites])


def release_earlier_limits(
    network: Network, acknowledgements: Acknowledgements, latest_epoch: int, recent_links: Iterable[Table]
) -> None:
    """Lower each reservation to the highest limit since its sender's epoch. Follows `release_reservations`.

    That function waits for the latest fall of a limit, and on a full resource some limits fall in every epoch.
    `recent_links` has `Plan.links` of `latest_epoch` and of the epochs before it, in descending order.
    """
    links, ledger = network.links, network.state.ledger[: network.link_count]
    rows = np.flatnonzero((ledger["reserved_kbps"] > ledger["limit_kbps"]) & (ledger["limit_kbps"] > 0))
    keys, promised_kbps = compute_pair_keys(links["source"][rows], links["target"][rows]), ledger["excess_kbps"][rows]
    ages = latest_epoch - acknowledgements.tabulate_epochs(len(network.state.nodes))[links["source"][rows]]
    for age, table in enumerate(recent_links):
        saved_links = select_rows(table, keys)[0]
        promised_kbps = np.maximum(promised_kbps, saved_links["limit_kbps"])
        promised_kbps[saved_links["queue_delay_ms"] != ledger["queue_delay_ms"][rows]] = np.inf
        np.minimum.at(ledger["reserved_kbps"], rows[ages == age], promised_kbps[ages == age])


def _select_join_resources(network: Network) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Lost edges, sites and trunks keep their join headroom, because they may heal while no epoch can be saved."""
    nodes, is_present, hop_count = network.state.nodes, ~network.is_node_removed, len(network.state.hops)
    is_usable = nodes["rank"] < UNUSABLE
    is_site_lost = network.sum_by_site(is_usable & nodes["is_edge"]) == 0
    can_send = is_usable | (is_present & nodes["is_edge"] & is_site_lost[nodes["site"]])
    has_hop = np.arange(hop_count) < hop_count - 1  # The last row stands for a missing trunk.
    return np.append(can_send, has_hop), np.append(is_present, has_hop)


def tabulate_rates(network: Network, rates_kbps: ReportedRates) -> Floats:
    link_rates_kbps = np.zeros(network.link_count)
    sources = np.repeat(np.fromiter(rates_kbps, np.intp), [len(by_target) for by_target in rates_kbps.values()])
    rows = network.state.link_indexes[sources, np.fromiter(chain(*rates_kbps.values()), np.intp)]
    link_rates_kbps[rows] = np.fromiter(chain(*map(dict.values, rates_kbps.values())), np.float64)
    return link_rates_kbps


def _create_rate_inputs(
    network: Network,
    is_renewing: bool,
    replay_kbps: ReportedRates,
    resume_kbps: Floats,
    early_kbps: Floats,
    floor_kbps: Floats,
) -> RateInputs:
    state, link_count, overlaps = network.state, network.link_count, network.overlaps
    resources = np.zeros(len(state.nodes) + len(state.hops), RESOURCE_DTYPE)
    resources["is_usable"] = np.append(state.nodes["rank"] < UNUSABLE, state.hops["is_usable"])
    resources["can_send_joins"], resources["can_receive_joins"] = _select_join_resources(network)
    return RateInputs(
        nodes=state.nodes,
        hops=state.hops,
        links=network.links,
        headrooms=state.headrooms,
        ledger=state.ledger,
        floor_kbps=floor_kbps,
        replay_kbps=tabulate_rates(network, replay_kbps),
        resume_kbps=resume_kbps,
        early_kbps=early_kbps,
        overlap_kbps=np.asarray(np.bincount(overlaps["link"], overlaps["rate_kbps"], link_count), np.float64),
        overlap_counts=np.bincount(overlaps["link"], minlength=link_count),
        resources=resources,
        is_renewing=bool(is_renewing),
    )


@entry_kernel
def _copy_rows(table: Indexes, rows: Positions, selection: Indexes, is_scatter: bool, positions: Positions) -> None:
    """Copy `table[rows]` to `selection` at `positions`, or back. Unlike numpy's indexing, it runs in parallel."""
    for position in positions:
        source, target = table[rows[position]], selection[position]
        if is_scatter:
            source, target = target, source
        for column in range(COLUMN_COUNT):
            target[column] = source[column]


def _sum_lease_requirements(network: Network, epoch: int, rows: Positions, requests: Indexes) -> LeaseRequirements:
    """`requests` has the lasting classes of the links `rows`."""
    state, links, ledger = network.state, network.links, network.state.ledger[: network.link_count]
    is_lost = state.nodes["rank"] == UNUSABLE
    is_unusable = is_lost[links["source"]] | is_lost[links["target"]] | ~state.hops["is_usable"][links["hop"]]
    is_overdue = is_unusable | (ledger["lowered_epoch"] < epoch - _MAX_RELEASE_EPOCH_COUNT)
    is_overdue &= ledger["reserved_kbps"] > ledger["limit_kbps"]
    unreleased_kbps = np.where(
        is_overdue, ledger["reserved_kbps"], ledger["excess_kbps"].clip(0, ledger["reserved_kbps"])
    )
    served_kbps, promised_kbps, requested_kbps = np.zeros((3, len(links)))
    served_kbps[rows], promised_kbps[rows] = sum_served_kbps(requests), sum_promised_kbps(requests)
    overlap_kbps = np.bincount(network.overlaps["link"], network.overlaps["rate_kbps"], len(links))
    overlap_kbps = served_kbps * (overlap_kbps / links["rate_kbps"].clip(1)).clip(max=1)
    has_term_only = network.tariffs.has_history & ~network.tariffs.has_sizes
    if has_term_only.any():
        requested_kbps[rows] = sum_requested_kbps(requests, ledger["reserved_kbps"][rows])

    def sum_with_headroom(min_kbps: Floats | float, omitted_kbps: Floats | float) -> Floats:
        required_kbps = network.sum_by_trunk(np.maximum(promised_kbps - omitted_kbps, min_kbps))
        if not has_term_only.any():
            return required_kbps
        # No rounding leaves such a lease a free part, so it has the optional headroom, and room for one replay.
        whole_kbps = network.sum_by_trunk(
            np.maximum(np.maximum(promised_kbps, requested_kbps) - omitted_kbps, min_kbps)
        )
        whole_kbps = np.maximum(whole_kbps, required_kbps + _compute_replay_room_kbps(network, required_kbps))
        return np.where(has_term_only, whole_kbps, required_kbps)

    sums_kbps = (
        network.sum_by_trunk(served_kbps - overlap_kbps),
        network.sum_by_trunk(np.maximum(served_kbps, np.where(is_unusable, ledger["reserved_kbps"], unreleased_kbps))),
        sum_with_headroom(0.0, overlap_kbps),
        sum_with_headroom(unreleased_kbps, 0.0),
    )
    # Unreleased reservations and their successors can sum to more than the capacity, which is never reserved.
    return LeaseRequirements._make(np.minimum(each, network.trunks["capacity_kbps"]) for each in sums_kbps)


def _compute_replay_room_kbps(network: Network, required_kbps: Floats) -> Floats:
    """Return the rate above `required_kbps` at which one backlog or resume passes each trunk in time."""
    rates_kbps = network.sum_by_trunk(network.links["rate_kbps"])
    rates_kbps = _LEASED_REPLAY_FACTOR * rates_kbps.clip(0, network.state.channels["rate_kbps"].max(initial=0))
    return np.asarray(rates_kbps.clip(max=network.trunks["capacity_kbps"] - required_kbps).round())


def _sum_promised_by_trunk(network: Network, rows: Positions, requests: Indexes) -> Floats:
    """`requests` has the links `rows`."""
    sums_kbps = np.bincount(network.links["hop"][rows], sum_promised_kbps(requests), len(network.state.hops))
    return sums_kbps[: len(network.trunks)].astype(np.float64)


def estimate_lease_requirements(network: Network, epoch: int, floor_kbps: Floats) -> LeaseRequirements:
    """Return the rates that each trunk would require in `epoch`."""
    no_rates_kbps, rows = np.zeros(network.link_count), np.flatnonzero(network.links["hop"] < len(network.trunks))
    inputs = _create_rate_inputs(network, False, {}, no_rates_kbps, no_rates_kbps, floor_kbps)
    return _sum_lease_requirements(network, epoch, rows, _request_lasting_rates(inputs, rows))


def _request_lasting_rates(inputs: RateInputs, rows: Positions) -> Indexes:
    """Return the requests of the links `rows` without temporary or retained rate, which must not start a term."""
    no_rates_kbps, ledger = np.zeros(len(inputs.links)), inputs.ledger[: len(inputs.links)].copy()
    inputs = inputs._replace(replay_kbps=no_rates_kbps, resume_kbps=no_rates_kbps, ledger=ledger, is_renewing=True)
    return _request_row_rates(inputs, rows)


def _request_row_rates(inputs: RateInputs, rows: Positions) -> Indexes:
    requests = np.empty((len(inputs.links), COLUMN_COUNT), np.int32)
    request_rates(inputs, rows, requests, np.zeros(len(inputs.resources)))
    return requests[rows]


def _grant_requests(
    network: Network, leases: Leases, growth: GrowthHeadroom, epoch: int, steady_inputs: RateInputs, all_rows: Positions
) -> tuple[Indexes, RateInputs]:
    """Return each link's row of requests within the capacities and the leases, and their inputs with `growth`."""
    inputs = steady_inputs._replace(headrooms=growth.add_growth(np.full(len(network.trunks), np.inf)))
    state, requests = network.state, np.empty((len(all_rows), COLUMN_COUNT), np.int32)
    capacities_kbps = np.append(state.nodes["egress_kbps"], state.hops["capacity_kbps"])
    capacities_kbps[-1] = 0  # The hop of a missing trunk: its links only wait for their release.

    def request_block(rows: Positions) -> Floats:
        request_rates(inputs, rows, requests, sums_kbps := np.zeros(len(capacities_kbps)))
        return sums_kbps

    is_full = sum(map_blocks(request_block, all_rows, _MIN_LINKS_PER_THREAD)) > MIN_FULL_UTILIZATION * capacities_kbps
    trunks = slice(len(state.nodes), len(state.nodes) + len(network.trunks))
    is_full[trunks] |= network.tariffs.has_history
    select_full_links(requests, is_full, is_selected := np.empty(len(requests), np.bool_))
    rows, rates_kbps = np.flatnonzero(is_selected), state.channels["rate_kbps"]
    min_channel_kbps = rates_kbps.min(initial=np.inf, where=rates_kbps > 0)
    full_requests = np.empty((len(rows), COLUMN_COUNT), np.int32)
    map_blocks(partial(_copy_rows, requests, rows, full_requests, False), all_rows[: len(rows)], _MIN_LINKS_PER_THREAD)
    capacities_kbps[~is_full] = np.inf
    leased_kbps, optional_kbps = capacities_kbps.copy(), capacities_kbps.copy()

    def divide_rows(table: Indexes) -> Indexes:
        sums = np.zeros((3, len(is_full)))
        divide_limits(table, capacities_kbps, optional_kbps, leased_kbps, float(min_channel_kbps), sums)
        return table

    if leases.has_leases():
        lasting_requests = _request_lasting_rates(steady_inputs, rows)
        temporary_kbps = _sum_promised_by_trunk(network, rows, full_requests)
        temporary_kbps -= _sum_promised_by_trunk(network, rows, lasting_requests)
        requirements = _sum_lease_requirements(network, epoch, rows, divide_rows(lasting_requests))
        required_kbps = leases.rises.select_covered_kbps(requirements)
        # Without a term, a rise is billed only for the hold time, so no stream ends for lack of room for its replay.
        temporary_kbps = np.minimum(temporary_kbps, _compute_replay_room_kbps(network, required_kbps)).clip(0)
        is_recurring = leases.rises.check_recurring_backlogs(requirements.steady_kbps + temporary_kbps)
        temporary_kbps *= (network.tariffs.terms_s == 0) | (is_recurring & network.tariffs.has_sizes)
        max_kbps = leases.limit_reservations(required_kbps + temporary_kbps)
        if network.tariffs.has_terms:
            leases.rises.record_requirements(requirements)
        leased_kbps[trunks] = np.minimum(leased_kbps[trunks], max_kbps)
        optional_kbps[trunks] = np.where(network.tariffs.has_sizes, leased_kbps[trunks], capacities_kbps[trunks])
        if inputs.headrooms is not steady_inputs.headrooms:
            free_kbps = max_kbps - _sum_promised_by_trunk(network, rows, _request_row_rates(steady_inputs, rows))
            inputs = inputs._replace(headrooms=growth.add_growth(free_kbps))
            full_requests = _request_row_rates(inputs, rows)
    divide_rows(full_requests)
    divide_raises(full_requests, state.ledger["reserved_kbps"][rows], leased_kbps, np.zeros((3, len(is_full))))
    map_blocks(partial(_copy_rows, requests, rows, full_requests, True), all_rows[: len(rows)], _MIN_LINKS_PER_THREAD)
    return requests, inputs


def issue_reservations(
    network: Network,
    leases: Leases,
    growth: GrowthHeadroom,
    epoch: int,
    is_renewing: bool,
    replay_kbps: ReportedRates,
    resume_kbps: Floats,
    early_kbps: Floats,
    floor_kbps: Floats,
) -> tuple[Table, NDArray[np.float32], bool]:
    """Set the limits of `epoch`. Returns its links, their components, and whether a raise waits for a release.

    A limit falls only if `is_renewing`, if the overlap of a move ends, or if other links require the capacity.
    `replay_kbps` has `NodeReport.replay_kbps` by source. It is never leased, so it ends when the report does.
    `floor_kbps` has each link's floor.
    """
    inputs = _create_rate_inputs(network, is_renewing, replay_kbps, resume_kbps, early_kbps, floor_kbps)
    all_rows = np.arange(network.link_count)
    requests, inputs = _grant_requests(network, leases, growth, epoch, inputs, all_rows)
    keys, positions = np.empty_like(all_rows), np.empty_like(all_rows)
    map_blocks(lambda rows: write_sort_keys(inputs.links, rows, requests, keys), all_rows, _MIN_LINKS_PER_THREAD)
    # One sort of (key, row) words is several times faster than an argsort of the keys.
    keys.sort()
    omitted_count = int(np.searchsorted(keys, 0))
    keys &= (1 << ROW_BITS) - 1
    positions[keys] = all_rows
    positions -= omitted_count
    table = np.empty(len(keys) - omitted_count, LINK_DTYPE)
    components_kbps = np.empty((len(table), len(RESERVATION_COMPONENTS)), np.float32)

    def write_block(rows: Positions) -> bool:
        return write_rates(inputs, rows, requests, epoch, positions, table, components_kbps)

    is_waiting = any(map_blocks(write_block, all_rows, _MIN_LINKS_PER_THREAD))
    if leases.has_leases():
        leases.record_reservations(network.sum_by_trunk(network.state.ledger["reserved_kbps"][: network.link_count]))
    return table, components_kbps, is_waiting
