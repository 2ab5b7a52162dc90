"""The inputs of all channels, from their origins' reports."""

from collections.abc import Iterator, Mapping

import msgspec

from relaytree.model.input_health import ERROR_NAMES, EVENT_NAMES, InputHealth, InputState, decode_inputs
from relaytree.model.plan import Plan
from relaytree.model.reports import NodeReport


class InputRow(msgspec.Struct, frozen=True):
    """An `InputHealth` with names, and with all counts."""

    channel: str
    origin: str
    role: str
    protocol: str | None
    state: InputState
    sender: str | None
    bitrate_kbps: int
    recent_errors: tuple[str, ...]
    message: str
    counts: dict[str, int]


def iterate_inputs(plan: Plan, reports: Mapping[int, NodeReport]) -> Iterator[tuple[int, InputHealth]]:
    """Yield each input of a working origin, with that node. A report may be of an epoch with other channels."""
    channels = plan.topology.channels
    for node, report in reports.items():
        if report.input_health and node < len(plan.topology.nodes) and node not in plan.lost_nodes:
            for health in decode_inputs(report.input_health):
                if 0 <= health.channel < len(channels) and not channels[health.channel].is_removed:
                    yield node, health


def list_inputs(plan: Plan, reports: Mapping[int, NodeReport]) -> list[InputRow]:
    """Return the rows by channel name, with the active origin first. That has a row even without an input."""
    topology, inputs = plan.topology, list(iterate_inputs(plan, reports))
    reported_pairs = {(node, health.channel) for node, health in inputs}
    inputs += [
        (plan.get_active_origin(index), InputHealth(index, "main", None, "absent", None, (), False, ""))
        for index, channel in enumerate(topology.channels)
        if not channel.is_removed and (plan.get_active_origin(index), index) not in reported_pairs
    ]

    def get_sort_key(item: tuple[int, InputHealth]) -> tuple[str, bool, bool]:
        node, health = item
        return (
            topology.channels[health.channel].name,
            node != plan.get_active_origin(health.channel),
            health.role != "main",
        )

    return [
        InputRow(
            channel=topology.channels[health.channel].name,
            origin=topology.nodes[node].name,
            role=health.role,
            protocol=health.protocol,
            state=health.state,
            sender=health.sender,
            bitrate_kbps=health.bitrate_kbps,
            recent_errors=health.recent_errors,
            message=health.message,
            counts=dict.fromkeys(ERROR_NAMES + EVENT_NAMES, 0) | health.counts,
        )
        for node, health in sorted(inputs, key=get_sort_key)
    ]
