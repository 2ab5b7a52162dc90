"""Decides when the leader adds the day's peak demand to an entry. A follower keeps its own, for its election."""

import math
from collections.abc import Mapping

import numpy as np

from relaytree.controller.admin.usage_history import DAY_S, PeakDemand, create_peak_demand
from relaytree.controller.report_table import DemandRows
from relaytree.model.plan import Plan

# A peak takes about a byte for each pair, so a growing demand is saved only in these steps, and at this rate.
_MIN_GROWTH_FACTOR, _MAX_BYTES_PER_S = 1.01, 50_000
# A leader that runs for this long after a follower's sample has saved its own.
_MAX_FOLLOWER_PEAK_AGE_S = 120.0


class PeakRecorder:
    def __init__(self) -> None:
        self._peak: PeakDemand | None = None  # The latest that this replica has seen, if no saved one is higher.
        self._is_proposed, self._next_proposal_time_s = False, -math.inf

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

    def handle_leadership(self) -> None:
        """The last proposal may be lost. The ledger ignores a peak that it already has."""
        self._is_proposed = False

    def discard_old_peak(self, time_s: float) -> None:
        """For a follower that hears its leader. `time_s` is the Unix time."""
        if self._peak is not None and (
            abs(time_s - self._peak.time_s) > _MAX_FOLLOWER_PEAK_AGE_S or self._peak.day != time_s // DAY_S
        ):
            self._peak = None

    def is_peak_due(self, now_s: float) -> bool:
        return self._peak is not None and not self._is_proposed and now_s >= self._next_proposal_time_s

    def pop_peak(self, now_s: float) -> PeakDemand | None:
        """Return the peak for the entry that is proposed at the monotonic time `now_s`, if one is due."""
        if self._peak is None or not self.is_peak_due(now_s):
            return None
        self._is_proposed, self._next_proposal_time_s = True, now_s + len(self._peak.rows) / _MAX_BYTES_PER_S
        return self._peak
