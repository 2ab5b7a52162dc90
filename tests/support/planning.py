"""Builds small topologies, and drives a `PlanningEngine` in virtual time while validating every epoch."""

from collections.abc import Iterable, Sequence

import numpy as np

from relaytree.model.plan import Plan, create_empty_plan
from relaytree.model.refusal import describe_refusal
from relaytree.model.sizing import Descriptor, compute_declared_descriptor
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.result import PlanResult
from relaytree.planning.settings import PlannerSettings
from tests.support.plan_validation import Pair, PlanInspector, validate_plan

ORIGIN = 0  # The index of the origin, and of its site, in `create_topology`.
LARGE_MBPS = 10_000.0


def create_channel(index: int = 0, bitrate_kbps: float = 1000.0, delay_bound_ms: float = 400.0) -> Channel:
    return Channel(f"channel-{index}", ORIGIN, bitrate_kbps, 30.0, 2.0, 5.0, delay_bound_ms)


def create_trunk(
    source: int, target: int, price: float = 0.1, delay_ms: float = 5.0, capacity_mbps: float = LARGE_MBPS
) -> Trunk:
    return Trunk(source, target, delay_ms, price, capacity_mbps)


def create_topology(
    edge_counts: Sequence[int],
    trunks: Iterable[Trunk],
    channels: Iterable[Channel] = (),
    egress_mbps: dict[int, float] | None = None,
) -> Topology:
    """Site 0 has the origin, which is node 0. Site i has `edge_counts[i - 1]` edges, numbered in order from 1."""
    node_sites = [ORIGIN, *np.repeat(np.arange(1, len(edge_counts) + 1), edge_counts).tolist()]
    nodes = [
        Node(f"node-{index}", site, "edge" if index else "origin", (egress_mbps or {}).get(index, LARGE_MBPS))
        for index, site in enumerate(node_sites)
    ]
    sites = [Site(f"site-{index}", 0.5, 0.01) for index in range(len(edge_counts) + 1)]
    return Topology(tuple(sites), tuple(nodes), tuple(trunks), tuple(channels) or (create_channel(),))


def create_video_descriptors(topology: Topology, variation: float = 0.25) -> dict[int, Descriptor]:
    rates_kbps = [compute_declared_descriptor(channel).mean_kbps for channel in topology.channels]
    return {index: Descriptor(rate, 3 * variation * rate, variation * rate) for index, rate in enumerate(rates_kbps)}


class EngineDriver:
    def __init__(
        self, start: Topology | Plan, pairs: Iterable[Pair] = (), settings: PlannerSettings | None = None
    ) -> None:
        self.engine = PlanningEngine(create_empty_plan(start) if isinstance(start, Topology) else start, settings)
        self.now_s, self.pairs = 0.0, set[Pair]()
        self.results: list[PlanResult] = []
        self.set_viewers(pairs, 1)

    @property
    def plan(self) -> Plan:
        return self.engine.plan

    def set_viewers(self, pairs: Iterable[Pair], viewer_count: int, is_blocked: bool = False) -> None:
        pairs = list(pairs)
        channels, edges = np.array(pairs, np.int64).reshape(-1, 2).T
        self.engine.update_demand(channels, edges, np.full(len(pairs), viewer_count))
        self.pairs = self.pairs.union(pairs) if viewer_count else self.pairs.difference(pairs)
        if is_blocked:
            self.engine.report_blocked(channels, edges)

    def run_for(self, duration_s: float, is_acknowledging: bool = True) -> list[PlanResult]:
        """Return the epochs of the next `duration_s`. Each fits the capacities, and every node adopts it at once."""
        end_s, first_index = self.now_s + duration_s, len(self.results)
        while (deadline_s := self.engine.get_deadline_s()) <= end_s:
            self.now_s = max(self.now_s, deadline_s)
            if (result := self.engine.compute_plan(self.now_s)) is not None:
                PlanInspector(result.plan, ()).check_capacities()
                self.results.append(result)
                if is_acknowledging:
                    self.engine.acknowledge_epoch(result.plan.epoch)
        self.now_s = end_s
        return self.results[first_index:]

    def settle(self, duration_s: float = 3.0) -> PlanInspector:
        """Run for `duration_s`, then assert that the plan is valid for the current demand."""
        self.run_for(duration_s)
        return validate_plan(self.plan, self.pairs)

    def get_refusal_reasons(self) -> dict[Pair, str]:
        rows = self.plan.refusals.tolist()
        return {(row[1], row[0]): describe_refusal(self.plan.topology, *row).reason for row in rows}
