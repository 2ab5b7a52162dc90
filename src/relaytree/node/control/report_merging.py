"""The merging of reports that wait for a frontend."""

from msgspec.structs import replace

from relaytree.model.control_messages import SequencedReport
from relaytree.model.reports import pack_channel_values, unpack_channel_values


def merge_reports(previous: SequencedReport, report: SequencedReport) -> SequencedReport:
    """Return one report with the effect of `previous` and its successor `report`."""
    if report.state.is_snapshot:
        return report
    return replace(
        report,
        state=replace(report.state, is_snapshot=previous.state.is_snapshot),
        viewer_counts=pack_channel_values(unpack_channel_values(previous.viewer_counts + report.viewer_counts)),
        merged_count=previous.merged_count + 1 + report.merged_count,
    )
