"""Moves channels off trunks that exceed a lower lease by little, into the free part of other leases."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.availability.site_graph import MAX_LEASE_UTILIZATION, SiteGraph
from relaytree.planning.routing.congestion import FULL_COST_FACTOR
from relaytree.planning.routing.tree_editor import Batch, TreeEditor
from relaytree.planning.steiner.graph import NO_ARC, Floats, Tree
from relaytree.planning.tables.network import Network

# A channel adds at most this multiple of its mean rate to a trunk, and removes at least its mean rate.
_ADDED_RATE_FACTOR = 1.3
# A trunk is trimmed by at most this share of its traffic. The channels that are tried have this multiple of that rate.
_MAX_TRIMMED_SHARE, _CANDIDATE_RATE_FACTOR = 0.6, 6.0
# A trunk below this multiple of its next lower lease is trimmed too, so the rest of its current size is not free.
_SMALL_EXCESS_FACTOR = 1.15
_MAX_TRUNK_COUNT, _MAX_PASS_COUNT = 100, 6
# A first plan also tries this many parallel trunks, if their further lease costs at most this share of the saving.
# Few sites can pass an origin's channels on in time, so more of its trunks are tried.
_MAX_PURCHASE_COUNT, _MAX_ORIGIN_PURCHASE_COUNT, _MAX_PURCHASE_SHARE = 4, 40, 0.8
_SEED = 1


def trim_leases(
    network: Network, graph: SiteGraph, editor: TreeEditor, max_moved_count: float, can_buy: bool = False
) -> bool:
    """Move at most `max_moved_count` trunk branches, where each saves the most. Return whether any did move.

    With `can_buy`, the channels of an exceeded lease may also take a further lease that costs less than they save.
    """
    tariffs, rng, has_moved = network.tariffs, np.random.default_rng(_SEED), False
    promised_kbps = graph.estimate_promised_kbps()
    leased_kbps = tariffs.round_up(promised_kbps / MAX_LEASE_UTILIZATION)
    goals_kbps = np.maximum(tariffs.find_lower_leases(leased_kbps), graph.prepaid_kbps)
    savings = network.trunks["price"] * (leased_kbps - goals_kbps) * (goals_kbps > 0)
    excess_kbps = promised_kbps - MAX_LEASE_UTILIZATION * goals_kbps
    is_trimmed = (savings > 0) & (excess_kbps < _MAX_TRIMMED_SHARE * network.sum_by_trunk(network.links["rate_kbps"]))
    # A lease that is not exceeded yet must not rise, so it comes first.
    is_exceeded, trunks = promised_kbps > goals_kbps, np.flatnonzero(is_trimmed)
    for trunk in trunks[np.lexsort((excess_kbps[trunks] / savings[trunks], is_exceeded[trunks]))][:_MAX_TRUNK_COUNT]:
        trunk_kbps = graph.estimate_promised_kbps()[trunk]
        rate_kbps = trunk_kbps - MAX_LEASE_UTILIZATION * goals_kbps[trunk]
        saving = savings[trunk] * (can_buy and trunk_kbps > goals_kbps[trunk])
        # Every move toward a prepaid rate helps. A purchase, or the fall of another lease, requires the whole rate.
        min_kbps = rate_kbps if saving or goals_kbps[trunk] > graph.prepaid_kbps[trunk] else 0.0
        channels = rng.permutation(network.find_channels_on(np.empty(0, np.intp), np.array([trunk])))
        sums_kbps = np.cumsum(network.state.channels["rate_kbps"][channels])
        batch = editor.describe_channels(channels[: np.searchsorted(sums_kbps, _CANDIDATE_RATE_FACTOR * rate_kbps) + 1])
        for free_kbps in _iterate_free_rates(network, graph, trunk, rate_kbps, saving):
            trees, rows = _find_detours(network, graph, editor, batch, trunk, rate_kbps, free_kbps)
            if network.state.channels["rate_kbps"][batch.channels[rows]].sum() < min_kbps:
                continue
            moved_count = np.count_nonzero((trees != batch.trees)[rows] & (trees[rows] != NO_ARC))
            if 0 < moved_count <= max_moved_count:
                editor.apply_trees(batch.channels[rows], trees[rows])
                max_moved_count, has_moved = max_moved_count - moved_count, True
                break
    return has_moved


def _iterate_free_rates(
    network: Network, graph: SiteGraph, trunk: int, excess_kbps: float, saving: float
) -> Iterator[Floats]:
    """Yield the free rates of the current leases, and then those with each purchase beside `trunk`, by its cost."""
    tariffs, promised_kbps, trunks = network.tariffs, graph.estimate_promised_kbps(), network.trunks
    lower_kbps = tariffs.find_lower_leases(tariffs.round_up(promised_kbps))
    is_exceeded = promised_kbps > np.maximum(lower_kbps, graph.prepaid_kbps)
    is_exceeded &= promised_kbps < _SMALL_EXCESS_FACTOR * lower_kbps
    current_kbps = np.where(is_exceeded & tariffs.has_sizes, 0, graph.estimate_free_lease_kbps())
    yield current_kbps.copy()
    leased_kbps = tariffs.round_up((promised_kbps + _ADDED_RATE_FACTOR * excess_kbps) / MAX_LEASE_UTILIZATION)
    costs = trunks["price"] * (leased_kbps - tariffs.round_up(promised_kbps))
    # The trunks out of a site without edges are alternatives too, because all carry its origins' channels.
    has_edges = np.diff(network.state.site_offsets)[graph.sources[trunk]] > 0
    sites, count = (graph.targets, _MAX_PURCHASE_COUNT) if has_edges else (graph.sources, _MAX_ORIGIN_PURCHASE_COUNT)
    candidates = np.flatnonzero((sites == sites[trunk]) & (costs > 0) & (costs < _MAX_PURCHASE_SHARE * saving))
    purchases = [[candidate] for candidate in candidates[np.argsort(costs[candidates], kind="stable")][:count]]
    if not has_edges:
        # Few leased trunks leave a further entry site, so it may also lease one to the entry site that it relieves.
        hops = network.state.hop_indexes[graph.targets[candidates], graph.targets[trunk]]
        pairs = [[first, second] for first, second in zip(candidates, hops, strict=True) if second < len(trunks)]
        purchases += sorted(pairs, key=lambda pair: costs[pair].sum())[:_MAX_PURCHASE_COUNT]
    bought_kbps = MAX_LEASE_UTILIZATION * np.minimum(leased_kbps, trunks["capacity_kbps"]) - promised_kbps
    for purchase in sorted(purchases, key=lambda purchase: costs[purchase].sum()):
        if costs[purchase].sum() < _MAX_PURCHASE_SHARE * saving:
            free_kbps = current_kbps.copy()
            free_kbps[purchase] = bought_kbps[purchase]
            yield free_kbps


def _find_detours(
    network: Network,
    graph: SiteGraph,
    editor: TreeEditor,
    batch: Batch,
    trunk: int,
    excess_kbps: float,
    free_kbps: Floats,
) -> tuple[Tree, list[int]]:
    """Return trees without `trunk`, and the rows of them that fit `free_kbps` and remove up to `excess_kbps`.

    Each pass avoids the trunks that the earlier ones have filled. The first pass without a move allows deeper trees.
    """
    rates_kbps, trees, rows = network.state.channels["rate_kbps"][batch.channels], batch.trees.copy(), list[int]()
    plain_costs, is_pending, has_detour = graph.update_costs(), np.ones(len(trees), np.bool_), False
    for _ in range(_MAX_PASS_COUNT):
        if excess_kbps <= 0 or not is_pending.any():
            break
        is_full = free_kbps < _ADDED_RATE_FACTOR * min(excess_kbps, rates_kbps.max())
        # A finite cost keeps the branches that the trees have on full trunks.
        costs = plain_costs + is_full * FULL_COST_FACTOR * graph.price_scale
        is_used = np.isin(np.arange(len(costs)), batch.trees[is_pending])
        costs[(is_full & ~is_used) | graph.is_avoided], costs[trunk] = np.inf, np.inf
        pending, old_count = batch.select_rows(is_pending), len(rows)
        if has_detour:
            detours_ms = graph.compute_lease_detours_ms(pending.channels, pending.bounds_ms)
            pending.bounds_ms[:] += detours_ms * (pending.hop_margins_ms > 0)
        trees[is_pending] = editor.solve_unrestricted_trees(costs, pending, 0)[0]
        is_complete = ~(batch.is_terminal & (batch.trees != NO_ARC) & (trees == NO_ARC)).any(axis=1)
        order = np.argsort(np.count_nonzero(trees != batch.trees, axis=1) / rates_kbps, kind="stable")
        for row in order[(is_pending & is_complete)[order]].tolist():
            if excess_kbps > 0 and _claim_rate(free_kbps, batch.trees[row], trees[row], rates_kbps[row]):
                rows.append(row)
                excess_kbps, is_pending[row] = excess_kbps - rates_kbps[row], False
        if len(rows) == old_count:
            if has_detour:
                break
            has_detour = True
    return trees, rows


def _claim_rate(free_kbps: Floats, old_tree: Tree, tree: Tree, rate_kbps: float) -> bool:
    """Subtract a channel from `free_kbps` of the trunks that `tree` adds, if it fits all. Return whether it does."""
    added_trunks = tree[(tree != old_tree) & (tree != NO_ARC)]
    if (free_kbps[added_trunks] < _ADDED_RATE_FACTOR * rate_kbps).any():
        return False
    free_kbps[added_trunks] -= _ADDED_RATE_FACTOR * rate_kbps
    return True


def find_raising_moves(network: Network, graph: SiteGraph, batch: Batch, trees: Tree) -> NDArray[np.intp]:
    """Return the rows of `trees` that would raise a lease, beside the others."""
    rates_kbps, free_kbps = network.state.channels["rate_kbps"][batch.channels], graph.estimate_free_lease_kbps()
    rows = np.flatnonzero((trees != batch.trees).any(axis=1)).tolist()
    return np.array(
        [row for row in rows if not _claim_rate(free_kbps, batch.trees[row], trees[row], rates_kbps[row])], np.intp
    )
