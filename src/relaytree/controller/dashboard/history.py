"""The last minutes of a replica's state, for the dashboard's plots."""

import time
from collections import deque
from collections.abc import Callable, Set
from typing import NamedTuple, TypeVar

from relaytree.controller.admin.health import DelayWindow
from relaytree.controller.admin.names import format_name_list
from relaytree.model.plan import Plan
from relaytree.planning.bill import compute_bill
from relaytree.planning.result import PlanStatistics

_SAMPLE_COUNT = 300
_LISTED_ROW_COUNT = 10
_Key = TypeVar("_Key")


class Sample(NamedTuple):
    time_s: float
    bill: float
    lower_bound: float | None
    p50_delay_ms: float | None
    p99_delay_ms: float | None


class History:
    def __init__(self) -> None:
        self.samples: deque[Sample] = deque(maxlen=_SAMPLE_COUNT)
        self.epochs: deque[tuple[float, int, PlanStatistics]] = deque(maxlen=_LISTED_ROW_COUNT)
        self.faults: deque[tuple[float, str]] = deque(maxlen=_LISTED_ROW_COUNT)
        self._epoch, self._bill = 0, 0.0
        self._leader_name: str | None = None
        self._lost_nodes: Set[int] = frozenset()
        self._lost_trunks: Set[tuple[int, int]] = frozenset()

    def record_sample(
        self,
        plan: Plan,
        statistics: PlanStatistics | None,
        leader_name: str | None,
        delays: DelayWindow,
        lower_bound: float | None,
    ) -> None:
        now_s, topology = time.time(), plan.topology
        if self.samples and leader_name != self._leader_name:
            self.faults.append((now_s, f"{leader_name or 'no planner'} leads"))
        self._record_losses(now_s, self._lost_nodes, plan.lost_nodes, lambda node: topology.nodes[node].name)
        self._record_losses(now_s, self._lost_trunks, plan.lost_trunks, topology.format_trunk)
        if plan.epoch != self._epoch:
            self._epoch, self._bill = plan.epoch, compute_bill(topology, plan.links).total
            if statistics is not None:
                self.epochs.append((now_s, plan.epoch, statistics))
        delays_ms = delays.compute_percentile_ms(50), delays.compute_percentile_ms(99)
        self.samples.append(Sample(now_s, self._bill, lower_bound, *delays_ms))
        self._leader_name = leader_name
        self._lost_nodes, self._lost_trunks = plan.lost_nodes, plan.lost_trunks

    def _record_losses(self, now_s: float, old: Set[_Key], new: Set[_Key], get_name: Callable[[_Key], str]) -> None:
        for label, keys in (("lost", new - old), ("back", old - new)):
            if keys:
                self.faults.append((now_s, f"{label}: {format_name_list(map(get_name, keys))}"))
