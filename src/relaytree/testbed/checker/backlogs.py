"""A pair may be late, and then end, only behind a publisher's backlog that free capacity cannot carry in time."""

from collections.abc import Iterator

from relaytree.testbed.checker.feasibility import Capacity, can_carry_backlog
from relaytree.testbed.checker.observations import Observations

MAX_BACKLOG_DURATION_S = 10.0


def find_backlog_intervals_s(observations: Observations, channel: int, edge: int) -> Iterator[tuple[float, float]]:
    bound_s = observations.topology.channels[channel].delay_bound_ms / 1000
    for start_time_s, end_time_s in observations.operations.list_stalls_s(channel):
        upstream = observations.subscriptions.select_upstream(
            channel, edge, end_time_s, last_time_s := end_time_s + MAX_BACKLOG_DURATION_S
        )
        links = [(subscription.parent, subscription.child) for subscription in upstream]
        # Without a planner majority, no capacity outside the reservations is free.
        has_majority = observations.faults.find_planner_absence_time_s(start_time_s, end_time_s + bound_s) is None
        capacity = Capacity.UNRESERVED if has_majority else Capacity.RESERVED
        if not all(
            can_carry_backlog(observations, channel, link, start_time_s, end_time_s, capacity) for link in links
        ):
            yield end_time_s, last_time_s + bound_s
