"""Estimates the bill of a layout from mean rates, by the sizing rule for channels of average variability."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import LOAD_FIELDS, Load, compute_required_kbps
from relaytree.planning.lanes.demand import LaneDemand
from relaytree.planning.lanes.relays import TARGET_UTILIZATION
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import MAX_LANE_COUNT, RESERVE_RELAY, STANDBY

# A typical link's queue delay, as a share of the delay bound.
_QUEUE_BOUND_FRACTION = 0.3
# Without lanes, a typical link between sites has this many channels.
_UNLANED_CHANNEL_COUNT = 6
_SAMPLED_CHANNEL_COUNTS = np.geomspace(1, 1e6, 81)
# The spare is for the most loaded lane, which exceeds the mean by about this many Poisson deviations, and for replay.
_IMBALANCE_DEVIATION_COUNT, _MIN_SPARE_FACTOR = 1.0, 1.15
# The standby plane spans all sites, so a kbit/s into a site costs this much more on it than on the primary trees.
_STANDBY_PRICE_FACTOR = 1.5
# A further relay adds its egress less its own feed. The weight keeps lanes narrow enough to be sent to several sites.
_FEED_WEIGHT, _MIN_GAIN_SHARE = 3.0, 0.05
# Lanes are narrow enough for the trunk spare that no other site could send to take this share of a usable egress.
_MAX_HUB_SHARE = 0.7
# A standby has spare for all of its site's steered traffic. Above this share of its egress, that and its trunks are
# likely to require a further standby, which is one relay less. A site keeps this many relays.
_MAX_STEERED_SHARE, _MIN_RELAY_COUNT = 0.25, 3
# Factors for the spare on a trunk, and for the bursts and the further relays in a site.
_TRUNK_HEADROOM, _RELAY_HEADROOM = 1.2, 1.5
# Join headroom is about this share of the traffic, and this many channels.
_JOIN_SHARE, _JOIN_CHANNEL_COUNT = 0.01, 6
# The repair of each interrupted pair takes CPU time. A layout costs this many times more for each share of all
# pairs by which one relay's failure exceeds the following share, unless that is fewer than this many pairs.
_INTERRUPTION_WEIGHT, _MAX_INTERRUPTED_SHARE, _TOLERATED_PAIR_COUNT = 5.0, 0.16, 300
# An origin uses at least this multiple of its share of the lanes, so that the lanes can have equal loads.
_MIN_ORIGIN_COVERAGE = 4.0


class SiteTraffic(NamedTuple):
    """The mean rates of all site trees."""

    trunk_kbps: Floats
    # [site, other site]: the share of the site's traffic that an edge of the other relays. The diagonal is 1.
    transit_shares: Floats
    # [origin site, trunk], with the origin sites in ascending order: the share of what the trunk's target receives.
    trunk_shares: Floats


class LinkModel:
    """The requirement of a link as a function of its mean rate."""

    def __init__(self, network: Network, weights: NDArray[Any]) -> None:
        """`weights` says how often each channel occurs on links."""
        # A channel that has had no publisher looks periodic, so it counts only if no other is watched or measured.
        channels = network.state.channels
        weights = weights + (channels["variance"] > 0) + 1e-9
        load = np.array([channels[field] @ weights for field in LOAD_FIELDS]) / weights.sum().clip(1e-9)
        queue_delay_ms = _QUEUE_BOUND_FRACTION * channels["delay_bound_ms"] @ weights / weights.sum().clip(1e-9)
        self.channel_kbps = max(float(load[0]), 1.0)
        self._mean_kbps = np.append(0, self.channel_kbps * _SAMPLED_CHANNEL_COUNTS)
        loads: list[Load] = np.outer(_SAMPLED_CHANNEL_COUNTS, load).tolist()
        self._required_kbps = np.array([0, *(compute_required_kbps(*row, queue_delay_ms) for row in loads)])

    def size_links(self, mean_kbps: Any) -> Floats:
        """Return the requirements. A mean below one channel's stands for the probability of one channel."""
        return np.asarray(np.interp(mean_kbps, self._mean_kbps, self._required_kbps))

    def size_primary_links(self, mean_kbps: Any) -> Floats:
        """Return the reservations of links with traffic. Scene headroom is about one channel's burst headroom."""
        scene_share = self.size_links(self.channel_kbps) / self.channel_kbps - 1
        return np.asarray(self.size_links(mean_kbps) + scene_share * np.minimum(mean_kbps, self.channel_kbps))

    def size_spare(self, mean_kbps: Any, lane_counts: Any) -> Floats:
        """Return the failure spare for traffic that `lane_counts` relays share."""
        lane_kbps = mean_kbps / lane_counts
        deviation_kbps = np.sqrt(self.channel_kbps * lane_kbps * np.maximum(1 - 1 / lane_counts, 0))
        lane_kbps = np.minimum(lane_kbps + _IMBALANCE_DEVIATION_COUNT * deviation_kbps, mean_kbps)
        return np.asarray(np.maximum(self.size_links(lane_kbps), _MIN_SPARE_FACTOR * lane_kbps))

    def estimate_joins(self, lane_kbps: Floats) -> Floats:
        """Return the summed mean rate of the joins that headroom admits, for each column's mean rates."""
        return np.asarray(_JOIN_SHARE * lane_kbps.sum(axis=0) + _JOIN_CHANNEL_COUNT * self.channel_kbps)

    def size_standby_links(self, lane_kbps: Floats) -> Floats:
        """Return the headroom of standby links, for the largest of each column's mean rates and for joins."""
        max_kbps = lane_kbps.max(axis=0)
        join_kbps = self.estimate_joins(lane_kbps)
        return np.asarray(
            np.maximum(self.size_links(max_kbps + join_kbps), _MIN_SPARE_FACTOR * max_kbps) * (max_kbps > 0)
        )

    def compute_unlaned_overhead(self) -> float:
        """Return the burst headroom of a typical link without lanes, as a share of its mean rate."""
        mean_kbps = _UNLANED_CHANNEL_COUNT * self.channel_kbps
        return float(self.size_links(mean_kbps)) / mean_kbps - 1


class LaneCosts:
    def __init__(
        self, network: Network, demand: LaneDemand, is_protected: bool, steered_shares: Floats | float = 0.0
    ) -> None:
        state, trunks = network.state, network.trunks
        self._network, self._is_protected = network, is_protected
        self.model = LinkModel(network, np.count_nonzero(demand.edge_shares, axis=1))
        self._relay_counts = network.sum_by_site(state.nodes["is_edge"] & (state.nodes["rank"] <= RESERVE_RELAY))
        self._edge_kbps = demand.edge_kbps.sum(axis=0)
        # A steered viewer is at its gateway, whose own spare does not depend on the number of lanes.
        self._direct_kbps = self._edge_kbps * (1 - steered_shares)
        self._site_kbps = demand.channel_kbps.astype(np.float32) @ demand.site_probabilities
        edge_egress_kbps = network.sum_by_site(state.nodes["egress_kbps"] * state.nodes["is_edge"])
        self._egress_kbps = TARGET_UTILIZATION * edge_egress_kbps / np.diff(state.site_offsets).clip(1)
        steered_kbps = network.sum_by_site(self._edge_kbps - self._direct_kbps)
        is_divided = (steered_kbps > _MAX_STEERED_SHARE * self._egress_kbps) & (self._relay_counts > _MIN_RELAY_COUNT)
        self._relay_counts -= is_divided & (network.sum_by_site(state.nodes["rank"] == STANDBY) == 1)
        self.is_origin_trunk = np.diff(state.site_offsets)[trunks["source_site"]] == 0
        sent_kbps = demand.channel_kbps * demand.site_probabilities.sum(axis=1).clip(max=1)
        self._origin_lane_kbps = np.zeros((len(network.origins), MAX_LANE_COUNT))
        np.add.at(self._origin_lane_kbps, (state.channels["origin_slot"], state.channels["lane"]), sent_kbps)
        self._origin_kbps = self._origin_lane_kbps.sum(axis=1)

    def count_origin_lanes(self, lane_count: int) -> NDArray[np.int64]:
        """Return the cheapest number of lanes for each origin, whose channels alone fill its links."""
        counts, rates_kbps = np.arange(1, lane_count + 1)[:, None], self._origin_kbps
        costs = counts * self.model.size_primary_links(rates_kbps / counts)
        costs += self._is_protected * self.model.size_spare(rates_kbps, counts)
        min_counts = np.ceil(_MIN_ORIGIN_COVERAGE * lane_count * rates_kbps / max(rates_kbps.sum(), 1) - 0.25)
        return np.asarray(np.maximum(costs.argmin(axis=0) + 1, min_counts.clip(max=lane_count)), np.int64)

    def count_trunk_links(self, lane_count: int) -> Floats:
        """Return the number of links that share each trunk's traffic."""
        network, trunks = self._network, self._network.trunks
        source_counts, target_counts = (self._relay_counts[trunks[end]] for end in ("source_site", "target_site"))
        origin_sites = network.state.nodes["site"][network.origins]
        origin_counts = np.bincount(origin_sites, self.count_origin_lanes(lane_count), len(self._relay_counts))
        counts = np.minimum(source_counts * target_counts, lane_count)
        return np.asarray(np.where(self.is_origin_trunk, origin_counts[trunks["source_site"]], counts).clip(1))

    def estimate_utilizations(self, trunk_kbps: Floats) -> Floats:
        """Return the utilization of each trunk at these mean rates, or that of its source's relays if it is higher."""
        network, trunks = self._network, self._network.trunks
        output_kbps = np.bincount(trunks["source_site"], trunk_kbps, len(self._site_kbps)) + network.sum_by_site(
            self._edge_kbps
        )
        site_utilizations = output_kbps * (self._relay_counts > 0) / (self._relay_counts * self._egress_kbps + 1)
        utilizations = (self.model.size_links(trunk_kbps) + 1) / (trunks["capacity_kbps"] + 1)
        return np.asarray(
            np.maximum(_TRUNK_HEADROOM * utilizations, _RELAY_HEADROOM * site_utilizations[trunks["source_site"]])
        )

    def compute_failure_shares(self, lane_count: int) -> Floats:
        """Return the share of the lanes that each site loses with its busiest gateway."""
        return np.asarray(np.ceil(lane_count / self._relay_counts.clip(1)) / lane_count)

    def compute_cost(self, lane_count: int, traffic: SiteTraffic, is_assigned: bool = False) -> float:
        """Return the price of all links and their failure spare.

        With `is_assigned`, the origins' links are those of the channels' current lanes instead of the cheapest ones.
        """
        # By site: its traffic, divided by what the worst failure interrupts.
        divisors = 1 / (traffic.transit_shares * self.compute_failure_shares(lane_count)).max(axis=1)
        origin_cost = self._network.trunks["price"] @ (traffic.trunk_kbps * self.is_origin_trunk)
        spare_kbps, excess_kbps = self._size_origin_links(lane_count, is_assigned)
        return (1 + _INTERRUPTION_WEIGHT * self._compute_excess_interruption(lane_count, traffic)) * float(
            self._compute_local_cost(lane_count, divisors)
            + self._compute_trunk_cost(lane_count, traffic.trunk_kbps, divisors)
            + origin_cost * (spare_kbps + excess_kbps) / max(self._origin_kbps.sum(), 1)
        )

    def _compute_excess_interruption(self, lane_count: int, traffic: SiteTraffic) -> float:
        """Return the share of all pairs by which the worst failure of one relay exceeds its limit."""
        pair_counts = self._network.sum_by_site(self._edge_kbps) / self.model.channel_kbps
        worst_count = (pair_counts @ traffic.transit_shares * self.compute_failure_shares(lane_count)).max(initial=0)
        max_count = max(_MAX_INTERRUPTED_SHARE * pair_counts.sum(), _TOLERATED_PAIR_COUNT)
        return float(max(worst_count - max_count, 0) / max(pair_counts.sum(), 1))

    def _size_origin_links(self, lane_count: int, is_assigned: bool) -> tuple[float, float]:
        """Return the origins' summed spare, and what their links require above those of `count_origin_lanes`."""
        counts, model, lane_kbps = self.count_origin_lanes(lane_count), self.model, self._origin_lane_kbps
        if not is_assigned:
            return self._is_protected * model.size_spare(self._origin_kbps / counts + model.channel_kbps, 1).sum(), 0.0
        excess_kbps = model.size_primary_links(lane_kbps).sum() - counts @ model.size_primary_links(
            self._origin_kbps / counts
        )
        return self._is_protected * model.size_spare(lane_kbps.max(axis=1), 1).sum(), excess_kbps

    def _compute_trunk_cost(self, lane_count: int, trunk_kbps: Floats, divisors: Floats) -> float:
        trunks, model, link_counts = self._network.trunks, self.model, self.count_trunk_links(lane_count)
        cost = trunks["price"] @ (link_counts * model.size_primary_links(trunk_kbps / link_counts))
        if self._is_protected:
            # The standby plane pools the spare of all trunks into a site.
            site_costs = np.bincount(
                trunks["target_site"], trunks["price"] * trunk_kbps * ~self.is_origin_trunk, len(divisors)
            )
            spare_kbps = model.size_spare(self._site_kbps, divisors)
            cost += _STANDBY_PRICE_FACTOR * site_costs @ (spare_kbps / self._site_kbps.clip(1))
            # A site with few trunks has little choice of the standby that sends its spare.
            spare_kbps /= np.bincount(trunks["target_site"], ~self.is_origin_trunk, len(divisors)).clip(1)
            hub_kbps = np.bincount(trunks["source_site"], spare_kbps[trunks["target_site"]], len(divisors))
            overloads = (hub_kbps / self._egress_kbps.clip(1) - _MAX_HUB_SHARE).clip(0, 1) * (self._relay_counts > 1)
            cost *= 1 + overloads.max(initial=0)
        return float(cost)

    def _compute_local_cost(self, lane_count: int, divisors: Floats) -> float:
        network, sites = self._network, self._network.state.nodes["site"]
        gateway_counts = self._relay_counts.clip(1, lane_count)
        link_kbps = self.model.size_primary_links(self._direct_kbps / gateway_counts[sites])
        site_kbps = gateway_counts * self._add_feeds(network.sum_by_site(link_kbps), gateway_counts)
        if self._is_protected:
            spare_kbps = self.model.size_spare(self._direct_kbps, divisors[sites])
            spare_kbps += self.model.size_spare(self._edge_kbps - self._direct_kbps, 1)
            site_kbps += self._add_feeds(network.sum_by_site(spare_kbps), divisors)
        return float(network.state.hops["price"][len(network.trunks) : -1] @ site_kbps)

    def _add_feeds(self, output_kbps: Floats, lane_counts: Floats) -> Floats:
        """Return, by site, one lane's `output_kbps` and the links into the further relays that it requires."""
        feed_kbps, egress_kbps = self.model.size_links(self._site_kbps / lane_counts), self._egress_kbps
        # On average a site also feeds one other site.
        excess_kbps = (output_kbps + feed_kbps - egress_kbps).clip(0) * (self._relay_counts > 0)
        gain_kbps = np.maximum(egress_kbps - _FEED_WEIGHT * feed_kbps, _MIN_GAIN_SHARE * egress_kbps + 1)
        return np.asarray(output_kbps + feed_kbps * excess_kbps / gain_kbps)

    def select_lane_count(self, traffic: SiteTraffic, min_count: int, max_count: int) -> int:
        """Return the cheapest number of lanes in this range. No site could use more than it has relays."""
        max_count = max(min(max_count, MAX_LANE_COUNT, int(self._relay_counts.max(initial=0))), 1)
        counts = range(min(max(min_count, 1), max_count), max_count + 1)
        return min(counts, key=lambda count: self.compute_cost(count, traffic))
