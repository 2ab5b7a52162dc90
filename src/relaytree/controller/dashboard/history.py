"""The last minutes of a replica's state, for the dashboard's plots."""

import time
from collections import deque
from collections.abc import Callable, Set
from itertools import zip_longest
from typing import NamedTuple, TypeVar

from relaytree.controller.admin.names import format_name_list
from relaytree.model.delay_histogram import compute_percentile_ms
from relaytree.model.plan import Plan
from relaytree.planning.bill import compute_bill
from relaytree.planning.result import PlanStatistics

SAMPLE_INTERVAL_S = 1.0
_SAMPLE_COUNT = 300
# Nodes report their delays every 5 s, so a shorter window is often empty or covers only some of them.
_DELAY_WINDOW_SAMPLE_COUNT = 6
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
        self._delay_histograms: deque[list[int]] = deque([[]], maxlen=_DELAY_WINDOW_SAMPLE_COUNT)

    def record_sample(
        self,
        plan: Plan,
        statistics: PlanStatistics | None,
        leader_name: str | None,
        delay_frame_counts: list[int],
        lower_bound: float | None,
    ) -> None:
        """`delay_frame_counts` is cumulative; the sample's percentiles cover the frames of the last few calls."""
        now_s, topology = time.time(), plan.topology
        if self.samples and leader_name != self._leader_name:
            self.faults.append((now_s, f"{leader_name or 'no planner'} leads"))
        self._record_losses(now_s, self._lost_nodes, plan.lost_nodes, lambda node: topology.nodes[node].name)
        self._record_losses(now_s, self._lost_trunks, plan.lost_trunks, topology.format_trunk)
        if plan.epoch != self._epoch:
            self._epoch, self._bill = plan.epoch, compute_bill(topology, plan.links).total
            if statistics is not None:
                self.epochs.append((now_s, plan.epoch, statistics))
        counts = [new - old for new, old in zip_longest(delay_frame_counts, self._delay_histograms[0], fillvalue=0)]
        delays_ms = compute_percentile_ms(counts, 50), compute_percentile_ms(counts, 99)
        self.samples.append(Sample(now_s, self._bill, lower_bound, *delays_ms))
        self._leader_name = leader_name
        self._delay_histograms.append(delay_frame_counts)
        self._lost_nodes, self._lost_trunks = plan.lost_nodes, plan.lost_trunks

    def _record_losses(self, now_s: float, old: Set[_Key], new: Set[_Key], get_name: Callable[[_Key], str]) -> None:
        for label, keys in (("lost", new - old), ("back", old - new)):
            if keys:
                self.faults.append((now_s, f"{label}: {format_name_list(map(get_name, keys))}"))
