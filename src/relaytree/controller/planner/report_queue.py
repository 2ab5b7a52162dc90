"""The reports that the planning engine has not seen, in batches whose cost is bounded however many nodes report.

Viewer counts and plain acknowledgements are arrays, and never wait. Any other report costs the worker time by its
size, so those share a budget. A node's later report replaces its waiting one, which is as safe as a slow connection.
"""

from array import array
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.controller.report_table import DemandRows, ReportTable, collect_demand
from relaytree.model.control_messages import SequencedReport
from relaytree.model.reports import NodeReport
from relaytree.model.token_bucket import TokenBucket

# The worker takes about 0.4 µs for each encoded byte of a report, and as long as for this many bytes for each report.
REPORT_OVERHEAD_BYTES = 150
# These limit reports to about 40 ms of one step, and to a quarter of the worker's time.
MAX_BATCH_SIZE_BYTES, MAX_BYTES_PER_S = 100_000, 600_000


class ReportBatch(NamedTuple):
    demand: DemandRows
    acknowledgements: NDArray[np.int64]  # The rows of `PlanningEngine.handle_acknowledgements`.
    encoded_reports: list[bytes]  # Each a `NodeReport` without demand. MessagePack is ten times faster than `pickle`.


class ReportQueue:
    def __init__(self) -> None:
        self._table = ReportTable()  # Since the previous batch.
        self._origins: set[int] = set()
        self._hold_end_times_s: dict[int, float] = {}  # By origin.
        self._waiting_states: dict[int, NodeReport] = {}  # By node, in the order of arrival.
        self._nodes_with_conditions: set[int] = set()  # In the engine's latest report of them.
        self._budget = TokenBucket(0.0, MAX_BATCH_SIZE_BYTES)
        self._budget.rate = MAX_BYTES_PER_S

    @property
    def has_waiting_reports(self) -> bool:
        return bool(self._waiting_states or self._hold_end_times_s)

    def hold_report(self, origin: int, end_time_s: float) -> None:
        """Keep the report of `origin` out of the batches before `end_time_s`. A further call does not extend that."""
        self._hold_end_times_s.setdefault(origin, end_time_s)

    def add_report(self, report: SequencedReport, previous: SequencedReport | None, is_origin: bool) -> None:
        """`previous` has the node's whole state before `report`, from which a snapshot's ended pairs follow."""
        if report.state.is_snapshot:
            old_channels = set(memoryview(previous.viewer_counts if previous else b"").cast("I")[::2])
            ended_channels = old_channels.difference(memoryview(report.viewer_counts).cast("I")[::2])
            counts = array("I", chain(*((channel, 0) for channel in ended_channels))).tobytes() + report.viewer_counts
            state = msgspec.structs.replace(report.state, is_snapshot=False)
            report = SequencedReport(report.start_epoch, report.sequence, state, counts)
        self._table.add_report(report)
        (self._origins.add if is_origin else self._origins.discard)(report.state.node)

    def take_batch(self, now_s: float | None = None) -> ReportBatch:
        """Return what the budget allows at `now_s`, or everything for None."""
        reports, acknowledgements, encoded_reports, new_nodes = self._table.take_reports(), list[int](), [], []
        self._hold_end_times_s = {
            node: time_s for node, time_s in self._hold_end_times_s.items() if now_s is not None and now_s < time_s
        }
        for report in reports:
            state, node = report.state, report.state.node
            if node in self._hold_end_times_s:
                self._table.add_report(report)
                continue
            if state.late_delays_ms or state.refused_requests or state.input_health:  # Only for the operator.
                state = msgspec.structs.replace(state, late_delays_ms=b"", refused_requests=(), input_health=b"")
            if node in self._origins:  # A failover or a descriptor waits for it.
                encoded_reports.append(msgspec.msgpack.encode(state))
            elif node in self._nodes_with_conditions or (node in self._waiting_states and _has_conditions(state)):
                self._waiting_states[node] = state
            elif _has_conditions(state):
                self._waiting_states[node] = state
                new_nodes.append(node)
            else:
                self._waiting_states.pop(node, None)
                acknowledgements += node, state.epoch, state.steered_percent
        # A node's first condition precedes the reports of nodes that keep having some.
        remaining_bytes = np.inf if now_s is None else self._budget.refill_tokens(now_s)
        for node in chain(new_nodes, list(self._waiting_states)):
            if remaining_bytes <= 0:
                break
            if (waiting_state := self._waiting_states.pop(node, None)) is not None:
                encoded_reports.append(msgspec.msgpack.encode(waiting_state))
                remaining_bytes -= REPORT_OVERHEAD_BYTES + len(encoded_reports[-1])
                conditions = self._nodes_with_conditions
                (conditions.add if _has_conditions(waiting_state) else conditions.discard)(node)
        if now_s is not None:
            self._budget.tokens = remaining_bytes
        rows = np.array(acknowledgements, np.int64).reshape(-1, 3)
        return ReportBatch(collect_demand(reports), rows, encoded_reports)


def _has_conditions(state: NodeReport) -> bool:
    """Return whether `state` says more than a row of `ReportBatch.acknowledgements`."""
    return state != NodeReport(
        state.node,
        state.incarnation,
        state.epoch,
        child_subscription_count=state.child_subscription_count,
        steered_percent=state.steered_percent,
    )
