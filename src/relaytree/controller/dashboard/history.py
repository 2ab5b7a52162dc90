"""The last minutes of a replica's state, for the dashboard's plots."""

import time
from collections import deque
from collections.abc import Set
from typing import NamedTuple

from relaytree.controller.admin.health import DelayWindow
from relaytree.controller.admin.names import format_name_list
from relaytree.controller.admin.problems import Health, ProblemKind
from relaytree.model.plan import Plan
from relaytree.planning.bill import compute_bill
from relaytree.planning.result import PlanStatistics

_SAMPLE_COUNT = 300
_LISTED_ROW_COUNT = 10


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
        self._lost_names: Set[str] = frozenset()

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
        if plan.epoch != self._epoch:
            self._epoch, self._bill = plan.epoch, compute_bill(topology, plan.links).total
            if statistics is not None:
                self.epochs.append((now_s, plan.epoch, statistics))
        delays_ms = delays.compute_percentile_ms(50), delays.compute_percentile_ms(99)
        self.samples.append(Sample(now_s, self._bill, lower_bound, *delays_ms))
        self._leader_name = leader_name

    def record_losses(self, health: Health) -> None:
        """Record each new loss at its start time, which may precede this process, and each return."""
        rows = health.get_rows(ProblemKind.LOST_NODES) | health.get_rows(ProblemKind.LOST_TRUNKS)
        new_rows = [rows[name] for name in rows.keys() - self._lost_names]
        for start_time in sorted({row.start_time for row in new_rows}):
            names = (row.name for row in new_rows if row.start_time == start_time)
            self.faults.append((start_time.timestamp(), f"lost: {format_name_list(names)}"))
        if returned_names := self._lost_names - rows.keys():
            self.faults.append((time.time(), f"back: {format_name_list(returned_names)}"))
        self._lost_names = rows.keys()
