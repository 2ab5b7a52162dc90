"""Decides when the leader adds the day's peak demand to an entry."""

import math
from collections.abc import Mapping

import numpy as np

from relaytree.controller.admin.usage_history import DAY_S, PeakDemand, create_peak_demand
from relaytree.controller.report_table import DemandRows
from relaytree.model.plan import Plan

# A peak takes about a byte for each pair, so a growing demand is saved only in these steps.
_MIN_GROWTH_FACTOR, _MIN_SAVE_INTERVAL_S = 1.01, 10.0


class PeakRecorder:
    def __init__(self) -> None:
        self._peak: PeakDemand | None = None  # The latest that this leader has seen, if no saved one is higher.
        self._is_proposed, self._proposal_time_s = False, -math.inf

    def record_demand(
        self, plan: Plan, demand: DemandRows, saved_peaks: Mapping[int, PeakDemand], time_s: float
    ) -> None:
        """Keep `demand` if it exceeds the peak of the day of the Unix time `time_s`."""
        channels, pair_counts = np.unique(demand.channels, return_counts=True)
        demand_mbps = (
            float(pair_counts @ [plan.get_descriptor(channel).mean_kbps for channel in channels.tolist()]) / 1000
        )
        day = int(time_s // DAY_S)
        peaks = [peak for peak in (saved_peaks.get(day), self._peak) if peak is not None and peak.day == day]
        is_other_day_pending = self._peak is not None and self._peak.day != day and not self._is_proposed
        if (
            demand_mbps > _MIN_GROWTH_FACTOR * max((peak.demand_mbps for peak in peaks), default=0)
            and not is_other_day_pending
        ):
            self._peak, self._is_proposed = create_peak_demand(time_s, demand_mbps, demand), False

    def pop_peak(self, now_s: float) -> PeakDemand | None:
        """Return the peak for the entry that is proposed at the monotonic time `now_s`, if one is due."""
        if self._peak is None or self._is_proposed or now_s < self._proposal_time_s + _MIN_SAVE_INTERVAL_S:
            return None
        self._is_proposed, self._proposal_time_s = True, now_s
        return self._peak
