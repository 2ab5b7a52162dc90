"""Flow control of the reports from a frontend to one planner. Sans-I/O.

At most a window of reports is unacknowledged, so probe results never wait behind more. Further reports wait here, where
a node's next one is merged into its waiting one. So the queue has one report for each node at most, the latest.
"""

from relaytree.controller.report_table import ReportTable, encode_report
from relaytree.model.control_messages import REPORT_WINDOW_SIZE_BYTES, ForwardedReport, SequencedReport


class ReportWindow:
    """One for each connection."""

    def __init__(self) -> None:
        self._free_bytes = REPORT_WINDOW_SIZE_BYTES
        self._unsent_reports: list[ForwardedReport] = []  # They count toward the window.
        # A failover or a descriptor waits for an origin's report, so the few origins get every second turn.
        self._waiting_tables = {True: ReportTable(), False: ReportTable()}  # By `is_origin`.

    def add_report(self, report: SequencedReport, is_origin: bool, encoded: ForwardedReport | None = None) -> None:
        table = self._waiting_tables[is_origin]
        if self._free_bytes > 0 and not table.reports:
            self._append_report(encoded or encode_report(report))
        else:
            table.add_report(report)
            table.reports[report.state.node].cut_sites = report.cut_sites

    def acknowledge_bytes(self, size_bytes: int) -> None:
        self._free_bytes += size_bytes
        tables = [table.reports for table in self._waiting_tables.values()]
        while self._free_bytes > 0 and any(tables):
            for reports in filter(None, tables):
                self._append_report(encode_report(reports.pop(next(iter(reports)))))

    def take_reports(self) -> list[ForwardedReport]:
        """Return the reports that the caller must send now."""
        reports, self._unsent_reports = self._unsent_reports, []
        return reports

    def _append_report(self, report: ForwardedReport) -> None:
        self._unsent_reports.append(report)
        self._free_bytes -= len(report.data)
