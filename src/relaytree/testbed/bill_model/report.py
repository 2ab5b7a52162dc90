"""The output of `relaytree simulate`. docs/simulation.md describes the fields."""

import msgspec

from relaytree.planning.bill import Bill, LeaseUse
from relaytree.testbed.video.settings import VideoSettings


class Sample(msgspec.Struct):
    """The state at `time_s`. The last five counts are totals since time 0."""

    time_s: float
    bill: float
    lower_bound: float
    served_pair_count: int
    waiting_pair_count: int
    unprotected_pair_count: int
    detour_count: int
    link_count: int
    request_count: int
    blocked_join_count: int
    refusal_count: int
    epoch_count: int
    moved_branch_count: int


class FullPlan(msgspec.Struct):
    time_s: float
    moved_fraction: float
    moved_trunk_fraction: float


class DelayCheck(msgspec.Struct):
    """The frames that edges delivered between the previous check and `time_s`."""

    time_s: float
    worst_ms: float
    p99_keyframe_ms: float | None  # None if none of them was a keyframe.
    median_keyframe_ms: float | None
    late_frame_count: int


class LinkWait(msgspec.Struct):
    """The longest wait for tokens on one link, and the state of the link at that time."""

    source: str
    target: str
    time_s: float
    wait_ms: float
    rate_mbps: float
    mean_mbps: float
    channel_count: int


class Overload(msgspec.Struct):
    """The first time at which a link counted as overloaded."""

    source: str
    target: str
    time_s: float
    reserved_mbps: float
    required_mbps: float


class Outage(msgspec.Struct):
    start_s: float
    duration_s: float
    join_count: int = 0
    served_join_count: int = 0  # Admitted at once, on standing headroom.
    # At its end: the served pairs that the failure of one other edge would end, because no reserved path remains.
    unrepaired_pair_count: int = 0


class SteeringSummary(msgspec.Struct):
    arrival_count: int  # After time 0.
    repeated_redirect_count: int  # Arrivals that were sent to a full edge, which redirected them again.
    refused_viewer_count: int  # They found no edge with viewer capacity.


class PlanningTimes(msgspec.Struct):
    """Measured wall-clock times. They differ between runs, and the simulation does not depend on them."""

    first_s: float
    max_full_s: float
    median_incremental_s: float
    max_incremental_s: float


class SimulationReport(msgspec.Struct):
    duration_s: float
    video: VideoSettings
    bill: Bill
    bill_components: dict[str, float]
    peak_bill: float
    stepped_bill: float
    trunk_count: int
    reservation_changes_per_minute: float
    lower_bound: float
    metro_lower_bound: float | None
    lease_lower_bound: float | None  # With steering, it counts edges as `metro_lower_bound` does.
    leases: list[LeaseUse]  # At the end.
    lease_change_count: int
    steering: SteeringSummary | None
    request_count: int
    refusal_count: int
    blocked_join_count: int
    max_join_wait_s: float
    max_waiting_viewer_count: int
    epoch_count: int
    epoch_counts_by_cause: dict[str, int]
    moved_branch_count: int
    overloaded_link_count: int
    overloads: list[Overload]
    outage: Outage | None
    late_pair_count: int
    late_frame_pair_count: int
    last_late_frame_s: float | None
    floor_raise_count: int
    rate_request_count: int
    policed_frame_count: int
    delay_checks: list[DelayCheck]
    longest_waits: list[LinkWait]
    full_plans: list[FullPlan]
    samples: list[Sample]
    planning_times: PlanningTimes
    wall_time_s: float

    @property
    def bill_ratio(self) -> float:
        return self.bill.total / self.reference_bound if self.reference_bound else float("nan")

    @property
    def reference_bound(self) -> float:
        """Worse steering raises `lower_bound`, so a steered bill is compared with `metro_lower_bound`."""
        if self.lease_lower_bound is not None:
            return self.lease_lower_bound
        return self.lower_bound if self.metro_lower_bound is None else self.metro_lower_bound

    @property
    def bound_name(self) -> str:
        if self.lease_lower_bound is not None:
            return "lease lower bound"
        return "lower bound" if self.metro_lower_bound is None else "metro lower bound"

    @property
    def worst_delay_ms(self) -> float:
        return max((check.worst_ms for check in self.delay_checks), default=0.0)

    @property
    def max_unprotected_pair_count(self) -> int:
        return max(sample.unprotected_pair_count for sample in self.samples)
