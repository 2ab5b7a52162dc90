"""The viewer counts of a node's reports, and the merging of reports that wait for a frontend."""

from array import array
from itertools import chain

from msgspec.structs import replace

from relaytree.model.control_messages import SequencedReport

MAX_REPORTED_VIEWER_COUNT = (1 << 30) - 1


def pack_viewer_counts(viewer_counts: dict[int, int]) -> bytes:
    """Return `SequencedReport.viewer_counts` for the counts by channel."""
    pairs = ((channel, min(count, MAX_REPORTED_VIEWER_COUNT)) for channel, count in viewer_counts.items())
    return array("I", chain(*pairs)).tobytes()


def merge_reports(previous: SequencedReport, report: SequencedReport) -> SequencedReport:
    """Return one report with the effect of `previous` and its successor `report`."""
    if report.state.is_snapshot:
        return report
    words = memoryview(previous.viewer_counts + report.viewer_counts).cast("I")
    return replace(
        report,
        state=replace(report.state, is_snapshot=previous.state.is_snapshot),
        viewer_counts=pack_viewer_counts(dict(zip(words[::2], words[1::2], strict=True))),
        merged_count=previous.merged_count + 1 + report.merged_count,
    )
