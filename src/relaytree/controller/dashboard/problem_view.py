"""The dashboard's panels of present and past problems."""

from collections.abc import Mapping, Sequence
from datetime import datetime

import numpy as np

from relaytree.controller.admin.input_table import list_inputs
from relaytree.controller.admin.names import MAX_LISTED_NAME_COUNT
from relaytree.controller.admin.problems import Health, split_problems
from relaytree.controller.admin.timeline.query import TimelineReport
from relaytree.controller.report_table import DemandRows
from relaytree.model.plan import Plan
from relaytree.model.refusal import describe_refusal
from relaytree.model.reports import NodeReport
from relaytree.pages.panels import Banner, Disclosure, Table

_MAX_ROW_COUNT = 200


def create_state_panel(health: Health) -> Banner:
    rows = [
        (
            _format_time(problem.start_time),
            _create_cell(
                problem.kind, problem.start_time, problem.message, [row.format_label() for row in problem.rows]
            ),
            problem.viewer_count,
        )
        for problem in split_problems(health.problems)
    ]
    return Banner(health.state, ["since, UTC", "problem", "viewers affected"], rows)


def create_timeline_panel(report: TimelineReport, query: Mapping[str, str]) -> Table:
    rows = [
        (
            _format_time(line.start_time),
            "ongoing" if line.end_time is None else _format_time(line.end_time),
            line.state or "change",
            _create_cell(line.kind, line.start_time, line.message, [row.format_label() for row in line.rows]),
            line.viewer_count,
        )
        for line in reversed(report.lines)
    ]
    prepositions = {"channel": "of", "site": "in", "node": "at", "since": "since", "until": "until"}
    title = " ".join(["Timeline", *(f"{word} {query[key]}" for key, word in prepositions.items() if query.get(key))])
    note = " (earlier lines are omitted; narrow the selection)" if report.is_truncated else ""
    return Table(title + note, ["start, UTC", "end, UTC", "state", "what", "viewers, at most"], rows, is_wide=True)


def create_site_panel(plan: Plan, demand: DemandRows, health: Health, site: int, channel: int) -> Table:
    topology, is_selected = plan.topology, demand.channels == channel
    columns = [
        np.bincount(demand.edges, weights, len(topology.nodes)).astype(int).tolist()
        for weights in (demand.viewer_counts, None, demand.viewer_counts * is_selected)
    ]
    rows = []
    for index, node in enumerate(topology.nodes):
        if node.site == site and not node.is_removed:
            notes = [problem.kind.value for problem in health.problems if node.name in problem.names]
            notes += ["drained"] * (index in plan.directives.drained_nodes)
            rows.append((node.name, node.role, *(column[index] for column in columns), ", ".join(notes) or None))
    headers = ["node", "role", "viewers", "channels", f"viewers of {topology.channels[channel].name}", "problems"]
    return Table(f"Nodes of {topology.sites[site].name}", headers, rows, is_wide=True)


def create_refusal_panel(plan: Plan, channel: int | None, site: int | None) -> Table:
    topology, refusals = plan.topology, plan.refusals
    if channel is not None:
        refusals = refusals[refusals["channel"] == channel]
    if site is not None:
        refusals = refusals[np.array([node.site == site for node in topology.nodes])[refusals["edge"]]]
    rows = [
        (topology.channels[row[1]].name, topology.nodes[row[0]].name, describe_refusal(topology, *row).message)
        for row in refusals[:_MAX_ROW_COUNT].tolist()
    ]
    note = f" ({len(rows)} of {len(refusals):,}; select a channel or metro)" if len(rows) < len(refusals) else ""
    return Table("Refusals" + note, ["channel", "edge", "cause"], rows)


def create_input_panel(plan: Plan, reports: Mapping[int, NodeReport], channel: int | None) -> Table:
    """The inputs with recent errors come first."""
    name = None if channel is None else plan.topology.channels[channel].name
    inputs = [row for row in list_inputs(plan, reports) if name in (None, row.channel)]
    inputs.sort(key=lambda row: (not (row.recent_errors or row.message), row.state not in ("stalled", "failed")))
    rows = [
        (
            *(row.channel, row.origin, row.role, row.protocol, row.state, row.bitrate_kbps),
            ", ".join(filter(None, [*row.recent_errors, row.message])) or None,
            ", ".join(f"{count:,} {key}" for key, count in row.counts.items() if count) or None,
        )
        for row in inputs[:_MAX_ROW_COUNT]
    ]
    note = f" ({len(rows)} of {len(inputs):,}; select a channel)" if len(rows) < len(inputs) else ""
    headers = ["channel", "origin", "role", "protocol", "state", "kbit/s", "recent errors", "since the origin's start"]
    return Table("Inputs" + note, headers, rows, is_wide=True)


def _create_cell(kind: str, start_time: datetime, message: str, labels: Sequence[str]) -> Disclosure | str:
    return Disclosure(f"{kind} {start_time}", message, labels) if len(labels) > MAX_LISTED_NAME_COUNT else message


def _format_time(time: datetime) -> str:
    return f"{time:%Y-%m-%d %H:%M:%S}"
