"""The dashboard's panels."""

import time
from itertools import groupby
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.controller.admin.explanation import Explanation
from relaytree.controller.admin.problems import Health, ProblemKind
from relaytree.controller.admin.timeline.changes import list_drains
from relaytree.controller.admin.timeline.query import TimelineReport
from relaytree.controller.dashboard.history import History
from relaytree.controller.report_table import DemandRows
from relaytree.model.node_plan import NO_NODE, PRIMARY_SOURCE
from relaytree.model.plan import Plan
from relaytree.pages.panels import (
    BarChart,
    Figure,
    Figures,
    LineChart,
    MapSite,
    Panel,
    SiteMap,
    Table,
    format_number,
    project_coordinates,
)
from relaytree.planning.bill import format_leases, list_leases

_LISTED_ROW_COUNT = 12


class SiteTraffic:
    """What the primary routes of `plan` carry between sites for `demand`."""

    def __init__(self, plan: Plan, demand: DemandRows) -> None:
        topology, (site_count, channel_count) = plan.topology, plan.routes.shape[:2]
        self.plan, self.demand = plan, demand
        self.node_sites = np.array([node.site for node in topology.nodes])
        pair_keys = self.node_sites[demand.edges] * channel_count + demand.channels
        viewer_counts = np.bincount(pair_keys, demand.viewer_counts, site_count * channel_count)
        self.viewer_counts = viewer_counts.reshape(site_count, channel_count)
        self.branches = self._find_branches()
        rates_kbps = [plan.get_descriptor(channel).mean_kbps for channel in range(channel_count)]
        channels, source_sites, target_sites = self.branches.T
        self.traffic_mbps = self._sum_by_trunk(source_sites, target_sites, np.array(rates_kbps)[channels])
        link_sites = self.node_sites[plan.links["source"]], self.node_sites[plan.links["target"]]
        self.reserved_mbps = self._sum_by_trunk(*link_sites, plan.links["reserved_kbps"])

    def _find_branches(self) -> NDArray[np.intp]:
        """Return (channel, source site, target site) rows, by climbing from the sites that have viewers."""
        has_origin = [
            self.plan.get_active_origin(each) not in self.plan.lost_nodes for each in range(self.viewer_counts.shape[1])
        ]
        is_reached = (self.viewer_counts > 0) & np.array(has_origin, np.bool_)
        sites, channels = np.nonzero(is_reached)
        branches = [np.empty((0, 3), np.intp)]
        while len(sites):
            sources = self.plan.routes[sites, channels, PRIMARY_SOURCE]
            sites, channels, sources = (column[sources != NO_NODE] for column in (sites, channels, sources))
            branches.append(np.column_stack([channels, self.node_sites[sources], sites]))
            keys = np.unique(self.node_sites[sources] * is_reached.shape[1] + channels)
            sites, channels = np.divmod(keys[~is_reached.flat[keys]], is_reached.shape[1])
            is_reached[sites, channels] = True
        rows: NDArray[np.intp] = np.concatenate(branches)
        return np.compress(rows[:, 1] != rows[:, 2], rows, axis=0)

    def _sum_by_trunk(self, sources: NDArray[Any], targets: NDArray[Any], rates_kbps: NDArray[Any]) -> NDArray[Any]:
        site_count = len(self.viewer_counts)
        sums_kbps = np.bincount(sources * site_count + targets, rates_kbps * (sources != targets), site_count**2)
        return sums_kbps.reshape(site_count, site_count) / 1000


def create_drain_panels(plan: Plan) -> list[Panel]:
    """Return a panel if anything is drained."""
    groups = groupby(sorted(list_drains(plan)), lambda target: target.partition(":")[0])
    rows = [(f"{kind}s", ", ".join(targets)) for kind, targets in groups]
    return [Table("Drained", ["kind", "targets"], rows, is_wide=True)] if rows else []


def create_path_panel(explanation: Explanation, has_stalled: bool) -> Table:
    """`has_stalled` is whether the channel has the problem `stalled_publishers`, which outlasts the stall."""
    has_video = explanation.no_video_reason is None and explanation.viewer_count > 0
    if explanation.refusal is not None:
        summary = f"refused, {explanation.refusal.message}"
    elif not has_video:
        summary = f"no video, because {explanation.no_video_reason or 'it has no viewer'}"
    elif explanation.late_delay_ms:
        summary = f"late, {explanation.late_delay_ms} of {explanation.delay_bound_ms:g} ms"
    elif not explanation.path:
        summary = "no path is reserved"
    elif has_stalled:
        summary = f"{explanation.viewer_count:,} viewers, with video again after a stall of the publisher"
    else:
        summary = (
            f"{explanation.viewer_count:,} viewers, {explanation.delay_ms:.0f} of {explanation.delay_bound_ms:g} ms"
        )
    rows = [
        (plane, hop.source, hop.target, hop.delay_ms if has_video else None, hop.reserved_mbps)
        for plane, path in (("primary", explanation.path), ("backup", explanation.backup_path))
        for hop in path
    ]
    title = f"Path of {explanation.channel} to {explanation.edge}: {summary}"
    return Table(title, ["path", "source", "target", "predicted delay, ms", "link, Mbit/s"], rows, is_wide=True)


def create_status_panel(
    traffic: SiteTraffic, history: History, leader_name: str | None, unprotected_pair_count: int, health: Health
) -> Figures:
    is_late = any(problem.kind is ProblemKind.DELAY for problem in health.problems)
    plan, sample = traffic.plan, history.samples[-1]
    return Figures(
        [
            Figure("Leader", leader_name or "none", leader_name is None),
            Figure("Epoch", f"{plan.epoch:,}"),
            Figure("Viewers", format_number(traffic.viewer_counts.sum())),
            Figure("Bill per month", format_number(sample.bill)),
            Figure("Bill / lower bound", f"{sample.bill / sample.lower_bound:.3f}" if sample.lower_bound else "-"),
            Figure("p99 delay, ms", format_number(sample.p99_delay_ms), is_late),
            Figure("Refused pairs", f"{len(plan.refusals):,}", len(plan.refusals) > 0),
            Figure("Unprotected pairs", f"{unprotected_pair_count:,}"),
            Figure("Lost nodes", f"{len(plan.lost_nodes):,}", bool(plan.lost_nodes)),
            Figure("Lost trunks", f"{len(plan.lost_trunks):,}", bool(plan.lost_trunks)),
        ]
    )


def create_map(traffic: SiteTraffic, channel: int, selected_site: int | None) -> SiteMap:
    plan, topology = traffic.plan, traffic.plan.topology
    positions = project_coordinates([(site.latitude, site.longitude) for site in topology.sites])
    origin_site = traffic.node_sites[plan.get_active_origin(channel)]
    lost_counts = np.bincount(traffic.node_sites[list(plan.lost_nodes)], minlength=len(positions)).tolist()
    viewer_counts = traffic.viewer_counts[:, channel].astype(int).tolist()
    return SiteMap(
        title=f"Tree of {topology.channels[channel].name} ({sum(viewer_counts):,} viewers)",
        sites=[
            MapSite(
                site.name,
                positions[index],
                viewer_counts[index],
                index == origin_site,
                lost_counts[index],
                index == selected_site,
            )
            for index, site in enumerate(topology.sites)
        ],
        reserved_trunks=np.argwhere(np.triu(traffic.reserved_mbps + traffic.reserved_mbps.T)).tolist(),
        tree_trunks=traffic.branches[traffic.branches[:, 0] == channel, 1:].tolist(),
        lost_trunks=sorted(plan.lost_trunks),
    )


def create_trend_panels(history: History, timeline: TimelineReport) -> list[Panel]:
    now_s = time.time()
    times_s, bills, lower_bounds, p50_delays_ms, p99_delays_ms = zip(*history.samples, strict=True)
    offsets_s = [time_s - now_s for time_s in times_s]
    starts = [(line.start_time.timestamp(), line.message) for line in timeline.lines]
    markers = [(time_s - now_s, message) for time_s, message in starts if time_s >= times_s[0]]
    return [
        LineChart("Bill per month", offsets_s, {"bill": bills, "lower bound": lower_bounds}, markers),
        LineChart("Origin-to-edge delay, ms", offsets_s, {"p50": p50_delays_ms, "p99": p99_delays_ms}, markers),
    ]


def create_trunk_panel(traffic: SiteTraffic, site: int | None) -> BarChart:
    topology, rows = traffic.plan.topology, []
    trunks = {trunk.sites: trunk for trunk in topology.trunks if site is None or site in trunk.sites}
    for key in sorted(trunks, key=lambda key: -traffic.reserved_mbps[key])[:_LISTED_ROW_COUNT]:
        traffic_mbps, reserved_mbps = traffic.traffic_mbps[key], traffic.reserved_mbps[key]
        note = " / ".join(map(format_number, (traffic_mbps, reserved_mbps, trunks[key].capacity_mbps)))
        rows.append((topology.format_trunk(key), [traffic_mbps, max(0, reserved_mbps - traffic_mbps)], note))
    return BarChart("Largest trunks: traffic / reserved / capacity, Mbit/s", ["traffic", "reserved headroom"], rows)


def create_lease_panels(plan: Plan, site: int | None) -> list[Panel]:
    """Return a panel if a trunk, of `site` unless it is None, has a lease."""
    site_name = None if site is None else plan.topology.sites[site].name
    leases = [lease for lease in list_leases(plan) if site_name in (None, lease.source_site, lease.target_site)]
    rows = [
        (
            f"{lease.source_site}/{lease.target_site}",
            *(lease.leased_mbps, lease.committed_mbps, lease.reserved_mbps, lease.monthly_cost),
            lease.term_end_time_s and time.strftime("%Y-%m-%d %H:%M", time.gmtime(lease.term_end_time_s)),
        )
        for lease in leases
    ]
    headers = ["trunk", "leased, Mbit/s", "committed", "reserved", "cost per month", "term ends, UTC"]
    return [Table(f"Leases: {format_leases(leases)}", headers, rows)] if leases else []


def create_epoch_panel(history: History) -> Table:
    epochs = [
        (_format_time(time_s), epoch, ", ".join(statistics.causes), statistics.moved_branch_count)
        for time_s, epoch, statistics in reversed(history.epochs)
    ]
    return Table("Epochs, sampled each second", ["UTC", "epoch", "causes", "moved branches"], epochs)


def _format_time(time_s: float) -> str:
    return time.strftime("%H:%M:%S", time.gmtime(time_s))
