"""Keeps the remaining terms and hold times of leases when the wall clock is stepped, or another leader's differs.

A plan has Unix times, which are valid on the clock that dated its epoch. The time between two epochs is monotonic.
"""

import dataclasses

from msgspec.structs import replace

from relaytree.model.plan import Plan
from relaytree.planning.tables.saved_state import decode_state, encode_state

_MIN_STEP_S = 2.0  # A smaller one may be the error of an entry's age.


class LeaseClock:
    """One for each leadership. An *offset* is the Unix time at the monotonic time 0."""

    def __init__(self, offset_s: float, now_s: float, entry_time_s: float | None, entry_age_s: float | None) -> None:
        """`entry_time_s` is the Unix time of the last saved epoch, and `entry_age_s` its age at `now_s`, if known."""
        entry_time_s = offset_s + now_s if entry_time_s is None else entry_time_s
        age_s = max(0.0, offset_s + now_s - entry_time_s) if entry_age_s is None else entry_age_s
        self.saved_offset_s = entry_time_s + age_s - now_s  # The one for which the saved plan's times are valid.
        self._start_offset_s = offset_s
        # An age across a restore or a reboot comes from the wall clock, so a step back may correct it.
        self._unverified_age_s = age_s if entry_age_s is None or age_s > now_s else 0.0

    def compute_step_s(self, plan_offset_s: float, offset_s: float) -> float:
        """Return the shift after which times that are valid for `plan_offset_s` are valid for `offset_s`."""
        if offset_s < self._start_offset_s:
            offset_s = min(self._start_offset_s, offset_s + self._unverified_age_s)
        return offset_s - plan_offset_s if abs(offset_s - plan_offset_s) >= _MIN_STEP_S else 0.0


def shift_lease_times(plan: Plan, step_s: float) -> Plan:
    if not (step_s and len(plan.leases)):
        return plan
    leases, state = plan.leases.copy(), decode_state(plan.planner_state)
    leases["term_end_time_s"] += step_s * (leases["term_end_time_s"] != 0)
    state.leases = [
        replace(
            row,
            hold_start_time_s=row.hold_start_time_s + step_s,
            rise_end_time_s=row.rise_end_time_s and row.rise_end_time_s + step_s,
        )
        for row in state.leases
    ]
    return dataclasses.replace(plan, leases=leases, planner_state=encode_state(state))
