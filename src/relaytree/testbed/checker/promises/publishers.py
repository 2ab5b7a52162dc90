"""An origin keeps its publishers connected, unless a fault affects it."""

from collections.abc import Iterator

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.violations import Kind, Violation


def check_connections(observations: Observations) -> Iterator[Violation]:
    faults = observations.faults
    for channel, publication in zip(observations.topology.channels, observations.publications, strict=True):
        is_recovering = False
        for index, connection in enumerate(publication.connections):
            time_s = connection.end_time_s
            if not connection.error or time_s > observations.manifest.end_time_s:
                continue
            outages = faults.select_outages(time_s - RECOVERY_LIMIT_S, time_s + observations.clock_offset_s)
            # A restarted origin rejects publishers for as long as faults keep it from a planner majority.
            is_recovering = any(is_recovering or channel.origin in outage.nodes for outage in outages) or (
                is_recovering and faults.is_majority_recovering(time_s - RECOVERY_LIMIT_S, time_s)
            )
            if not is_recovering:
                message = f"{channel.name}: the publisher was disconnected without a fault ({connection.error})"
                yield Violation(Kind.INTERRUPTION, time_s, message, f"load/*.json, the channel's connection {index}")
