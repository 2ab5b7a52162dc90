"""An origin keeps its publishers connected, unless a fault affects it."""

from collections.abc import Iterator

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation


def check_connections(observations: Observations) -> Iterator[Violation]:
    for channel in range(len(observations.topology.channels)):
        for rank, origin in enumerate(observations.faults.list_origins(channel)):
            yield from _check_origin(observations, channel, origin, is_backup=rank > 0)


def _check_origin(observations: Observations, channel: int, origin: int, is_backup: bool) -> Iterator[Violation]:
    faults, name, is_recovering = observations.faults, observations.topology.channels[channel].name, False
    for index, connection in enumerate(observations.publications[channel].connections):
        time_s = connection.end_time_s
        if connection.is_backup != is_backup or not connection.error or time_s > observations.manifest.end_time_s:
            continue
        outages = faults.select_outages(time_s - RECOVERY_LIMIT_S, time_s + observations.clock_offset_s)
        # A restarted origin rejects publishers for as long as faults keep it from a planner majority.
        is_recovering = any(is_recovering or origin in outage.nodes for outage in outages) or (
            is_recovering and faults.find_planner_absence_time_s(time_s - RECOVERY_LIMIT_S, time_s) is not None
        )
        if not is_recovering:
            message = f"{name}: the publisher was disconnected without a fault ({connection.error})"
            yield Violation(Kind.INTERRUPTION, time_s, message, f"load/*.json, the channel's connection {index}")
