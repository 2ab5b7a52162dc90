"""The last minutes of a replica's state, for the dashboard's plots."""

import time
from collections import deque
from typing import NamedTuple

from relaytree.controller.admin.health import DelayWindow
from relaytree.model.plan import Plan
from relaytree.planning.bill import compute_plan_bill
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
        self._epoch, self._bill = 0, 0.0

    def record_sample(
        self,
        plan: Plan,
        statistics: PlanStatistics | None,
        delays: DelayWindow,
        lower_bound: float | None,
    ) -> None:
        now_s = time.time()
        if plan.epoch != self._epoch:
            self._epoch, self._bill = plan.epoch, compute_plan_bill(plan).total
            if statistics is not None:
                self.epochs.append((now_s, plan.epoch, statistics))
        delays_ms = delays.compute_percentile_ms(50), delays.compute_percentile_ms(99)
        self.samples.append(Sample(now_s, self._bill, lower_bound, *delays_ms))
