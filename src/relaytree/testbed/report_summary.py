"""The readable form of a report."""

from rich import box
from rich.console import Console
from rich.table import Table

from relaytree.model.topology import DEFAULT_DELAY_BOUND_MS
from relaytree.testbed.checker.promises.overload import MAX_CPU_WAIT_SHARE, MAX_LAG_S
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.report import REPORT_FILE_NAME, Report

_MAX_PRINTED_VIOLATIONS_PER_KIND = 3
_VERDICTS = {
    "passed": ("PASSED: every promise was kept.", "bold green"),
    "failed": ("FAILED: a promise was broken, or the history is incomplete.", "bold red"),
    "invalid": ("INVALID: the machine was overloaded. Use more cores or reduce the load.", "bold yellow"),
}


def print_summary(report: Report) -> None:
    # Names come from scenario files, so they must not be interpreted as markup.
    console = Console(markup=False, highlight=False, emoji=False)
    console.print(_create_totals_table(report))
    if report.faults:
        console.print(_create_faults_table(report))
        console.print("A pair is a channel at an edge. Those cut off had no path left; those below had another one.")
    for kind, count in report.violation_counts.items():
        console.print(f"{kind}: {count} in all; see {REPORT_FILE_NAME}", style="bold red")
        for violation in [each for each in report.violations if each.kind == kind][:_MAX_PRINTED_VIOLATIONS_PER_KIND]:
            console.print(f"  t={violation.time_s:.3f} s {violation.message} [{violation.evidence}]", soft_wrap=True)
    if not report.has_link_records:
        console.print("The byte limit was not checked: this run has no link records.")
    for line in explain_gaps(report):
        console.print(line)
    text, style = _VERDICTS[report.verdict]
    console.print(text, style=style)
    console.print(
        f"{report.unserved_share:.2%} of the {report.requested_pair_time_s:,.0f} requested pair-seconds "
        "had no live video."
    )


def explain_gaps(report: Report) -> list[str]:
    """Return a sentence for each cause of the frames in gaps."""
    lines, remaining_count = [], report.gap_frame_count
    for fault in report.faults:
        name = f"{fault.action} {fault.format_target()} at {fault.time_s:.1f} s"
        remaining_count -= fault.cut_off_lost_frame_count + fault.lost_frame_count
        if fault.cut_off_lost_frame_count:
            lines.append(
                f"{fault.cut_off_lost_frame_count:,} frames in gaps: {name} left {fault.cut_off_pair_count:,} pairs "
                "without any healthy path, and they missed these until they resumed."
            )
        if fault.lost_frame_count:
            lines.append(f"{fault.lost_frame_count:,} frames in gaps: lost while the paths below {name} were repaired.")
    if remaining_count:
        lines.append(f"{remaining_count:,} frames in gaps: no single fault explains them.")
    return lines


def _create_totals_table(report: Report) -> Table:
    bill, table = report.bill, Table("", "measured", "target", box=None, padding=(0, 2, 0, 0))
    table.add_row("Video", "frame traces" if report.load.trace_directory else report.load.kind)
    ratio = f" = {bill.total / report.lower_bound:.3f}" if report.lower_bound else ""
    table.add_row("Bill / lower bound", f"{bill.total:,.2f} / {report.lower_bound:,.2f}{ratio}")
    if metro_bound := report.metro_lower_bound:
        table.add_row("Bill / metro bound", f"{bill.total:,.2f} / {metro_bound:,.2f} = {bill.total / metro_bound:.3f}")
    table.add_row("Origin, trunk, local", f"{bill.origin:,.2f} + {bill.trunk:,.2f} + {bill.local:,.2f}")
    table.add_row(
        "Requests",
        f"{report.request_count:,} ({report.retry_count:,} retries), {report.refusal_count:,} refused",
        "0 that are feasible",
    )
    if report.load.is_steered:
        counts = report.redirected_request_count, report.twice_redirected_request_count
        table.add_row("Redirected", f"{counts[0]:,} requests, {counts[1]:,} more than once")
    table.add_row(
        "Frames", f"{report.frame_count:,} delivered, {report.gap_frame_count:,} in gaps", "0 without a fault"
    )
    table.add_row(
        "Worst p99 delay",
        f"{report.worst_p99_delay_ms:.0f} ms, keyframes {report.worst_keyframe_p99_delay_ms:.0f} ms",
        f"{DEFAULT_DELAY_BOUND_MS:g} ms by default",
    )
    table.add_row("p99 first frame", f"{report.p99_first_frame_ms:.0f} ms", f"{RECOVERY_LIMIT_S * 1000:g} ms")
    table.add_row("Longest stall in a stream", f"{report.max_stall_ms:.0f} ms", f"{RECOVERY_LIMIT_S * 1000:g} ms")
    table.add_row("Epochs", f"{report.epoch_count:,}, which moved {report.moved_branch_count:,} branches")
    if report.node_cpu_us_per_frame is not None:
        table.add_row("Node CPU", f"{report.node_cpu_us_per_frame:.0f} us per delivered frame")
    table.add_row("Test bed lag", f"at most {report.max_scheduling_lag_ms:.0f} ms", f"{MAX_LAG_S * 1000:g} ms")
    table.add_row(
        "Nodes' CPU wait", f"at most {report.max_cpu_wait_share:.0%} of the time", f"{MAX_CPU_WAIT_SHARE:.0%}"
    )
    return table


def _create_faults_table(report: Report) -> Table:
    table = Table(box=box.SIMPLE_HEAD, padding=0)
    for header in (
        "t (s)",
        "fault",
        "pairs\ncut off",
        "pairs\nbelow",
        "stall\nbelow\n(ms)",
        "lost\nframes",
        "ended\nstreams",
        "epoch\n(ms)",
    ):
        table.add_column(header, justify="left" if header == "fault" else "right", overflow="fold")
    for fault in report.faults:
        table.add_row(
            f"{fault.time_s:.1f}",
            f"{fault.action} {fault.format_target()}",
            str(fault.cut_off_pair_count),
            str(fault.downstream_pair_count),
            f"{fault.max_stall_ms:.0f}" if fault.downstream_pair_count else "-",
            str(fault.lost_frame_count + fault.cut_off_lost_frame_count),
            str(fault.ended_stream_count + fault.cut_off_ended_stream_count),
            "-" if fault.next_epoch_ms is None else f"{fault.next_epoch_ms:.0f}",
        )
    return table
