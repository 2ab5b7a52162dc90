"""Ranks the nodes and trunks that the planner avoids, and keeps new traffic off those that are safe to stop.

A drained resource is *evacuated* once a plan has no route through it. That follows from the saved plan, so a new leader
finds the same ones. They are closed to every tree, except in an epoch that reacts to a fault of something in service.
One that a fault empties by refusing its viewers is only *interrupted*, and stays open until those could return.
"""

import numpy as np

from relaytree.model.directives import Directives
from relaytree.model.plan import Plan
from relaytree.model.route_senders import find_route_senders
from relaytree.model.topology import Topology
from relaytree.planning.availability.disconnected_pairs import RETURN_DURATION_S
from relaytree.planning.availability.site_graph import SiteGraph
from relaytree.planning.availability.slow_links import MIN_EXCESS_MS
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import DRAINING, EVACUATED, IMPAIRED

_Resources = frozenset[int | tuple[int, int]]  # Nodes, and (source_site, target_site) trunks.


class DrainedResources:
    def __init__(self, network: Network, graph: SiteGraph, saved_plan: Plan, interrupted: _Resources) -> None:
        self._network, self._graph, self._plan = network, graph, saved_plan
        self._drained, self._unused = _list_drained(saved_plan.directives), _find_evacuated(saved_plan)
        self.interrupted, self.evacuated = interrupted, self._unused - interrupted
        self._possibly_interrupted: _Resources = frozenset()  # Those that only the next plan's new losses have added.
        self.interruption_end_s: float | None = None
        self._impaired: _Resources = frozenset()
        self._faults: _Resources = saved_plan.lost_nodes | saved_plan.lost_trunks
        self._lost = self._faults
        self._is_reopened = bool(_list_present(saved_plan.topology) - _list_present(network.topology) - self.evacuated)
        self.evacuated_epoch = saved_plan.epoch

    def update_levels(self, directives: Directives, impaired: _Resources, lost: _Resources) -> None:
        """Write `drain_level` and `is_closed`. `impaired` has the slow resources and the nodes that are stopping."""
        if lost - self._lost:
            self._possibly_interrupted |= self._drained - self.evacuated - self.interrupted
        self._drained, self._lost = _list_drained(directives), lost
        self.interrupted = (self.interrupted | self._possibly_interrupted) & self._drained
        self.evacuated &= self._drained
        self._is_reopened |= self._has_resource_in_use(((impaired | lost) ^ self._faults) | (self._impaired & lost))
        self._impaired, self._faults = impaired - lost, impaired | lost
        self._write_levels()

    def close_evacuated(self, plan: Plan, now_s: float) -> bool:
        """Close what the latest plan does not use. Returns whether `evacuated` has changed."""
        old_plan, old_evacuated, self._plan = self._plan, self.evacuated, plan
        is_same = plan.routes is old_plan.routes and plan.lost_nodes == old_plan.lost_nodes
        if not (is_same and plan.directives == old_plan.directives):
            self._unused = _find_evacuated(plan)
        self._update_interrupted(old_plan, plan, now_s)
        self.evacuated = self._unused - self.interrupted
        if self.evacuated - old_evacuated or _list_drained(plan.directives) - _list_drained(old_plan.directives):
            self.evacuated_epoch = plan.epoch
        is_changed = self.evacuated != old_evacuated or (self._is_reopened and self.evacuated)
        self._is_reopened = False
        if is_changed:
            self._write_levels()
            self._graph.update_arcs()
        return self.evacuated != old_evacuated

    def _update_interrupted(self, old_plan: Plan, plan: Plan, now_s: float) -> None:
        if len(plan.refusals) <= len(old_plan.refusals):
            self.interrupted -= self._possibly_interrupted
        self.interrupted, self._possibly_interrupted = self.interrupted & self._unused, frozenset()
        if not self.interrupted or (self._lost and len(plan.refusals)):
            self.interruption_end_s = None
        elif self.interruption_end_s is None:
            self.interruption_end_s = now_s + RETURN_DURATION_S
        elif now_s >= self.interruption_end_s:
            self.interrupted, self.interruption_end_s = frozenset(), None

    def _has_resource_in_use(self, resources: _Resources) -> bool:
        """Stopping an evacuated resource is no fault, nor is the loss of the trunks of a site that was stopped."""
        if not (resources := resources - self.evacuated):
            return False
        nodes = enumerate(self._network.topology.nodes)
        used_sites = {node.site for index, node in nodes if not node.is_removed and index not in self.evacuated}
        return any(not isinstance(each, tuple) or used_sites.issuperset(each) for each in resources)

    def _write_levels(self) -> None:
        state = self._network.state
        state.nodes["drain_level"] = state.hops["drain_level"] = state.nodes["is_closed"] = state.hops["is_closed"] = 0
        # The plan allows for a trunk's measured delay, so a drain ranks above that. It ranks below a lack of capacity.
        delayed = self._list_delayed_trunks() - self._drained if self._drained else frozenset()
        for resources, level, is_closed in (
            (delayed, DRAINING, False),
            (self._drained, EVACUATED if delayed else DRAINING, False),
            (self.evacuated, EVACUATED, not self._is_reopened),
            (self._impaired - delayed, IMPAIRED, False),
        ):
            nodes = [each for each in resources if not isinstance(each, tuple) and state.nodes["is_edge"][each]]
            hops = [state.hop_indexes[each] for each in resources if isinstance(each, tuple)]
            for table, rows in ((state.nodes, nodes), (state.hops, hops)):
                table["drain_level"][rows] = level
                table["is_closed"][rows] |= is_closed

    def _list_delayed_trunks(self) -> _Resources:
        trunks = zip(self._network.topology.trunks, self._network.trunks["delay_ms"].tolist(), strict=True)
        return frozenset(trunk.sites for trunk, delay_ms in trunks if delay_ms > trunk.delay_ms + MIN_EXCESS_MS)


def _list_drained(directives: Directives) -> _Resources:
    return directives.drained_nodes | directives.drained_trunks


def _list_present(topology: Topology) -> _Resources:
    nodes = [index for index, node in enumerate(topology.nodes) if not node.is_removed]
    return frozenset([*nodes, *(trunk.sites for trunk in topology.trunks)])


def _find_evacuated(plan: Plan) -> _Resources:
    if not (drained := _list_drained(plan.directives)):
        return drained
    rows, nodes = np.argwhere(find_route_senders(plan)).tolist(), plan.topology.nodes
    return drained - {node for _, node in rows} - {(nodes[node].site, site) for site, node in rows}
