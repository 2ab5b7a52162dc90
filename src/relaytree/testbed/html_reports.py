"""The HTML reports of `run`, `simulate` and `compare`."""

from pathlib import Path

import msgspec

from relaytree.pages.panels import BarChart, Figure, Figures, LineChart, Panel, Table, format_number
from relaytree.pages.rendering import render_report
from relaytree.planning.bill import Bill
from relaytree.testbed.bill_model.billing import PEAK_WINDOW_S, TRUNK_STEP_MBPS
from relaytree.testbed.bill_model.comparison import Comparison
from relaytree.testbed.bill_model.report import SimulationReport
from relaytree.testbed.history.manifest import read_manifest
from relaytree.testbed.report import Report
from relaytree.testbed.report_summary import explain_gaps
from relaytree.testbed.video.settings import VideoSettings

_LINK_CATEGORIES = ("origin", "trunk", "local")
_PEAK_BILL_LABEL = f"Bill at {PEAK_WINDOW_S:.0f} s maxima"
_STEPPED_BILL_LABEL = f"Bill in {TRUNK_STEP_MBPS / 1000:g} Gbit/s steps"


def write_run_report(report: Report, directory: Path) -> None:
    series, times_s = report.time_series, range(len(report.time_series.bill))
    markers = [(fault.time_s, f"{fault.action} {fault.target}") for fault in report.faults]
    figures = [
        Figure("Verdict", report.verdict, report.verdict != "passed"),
        *_create_bill_figures(report.bill, report.lower_bound),
        Figure("Pair-seconds without live video", f"{report.unserved_share:.2%}"),
        Figure("Frames", f"{report.frame_count:,}"),
        Figure("Frames in gaps", f"{report.gap_frame_count:,}"),
        Figure("Refused / requests", f"{report.refusal_count:,} / {report.request_count:,}"),
        Figure("Worst p99 delay, ms", format_number(report.worst_p99_delay_ms)),
        Figure("p99 first frame, ms", format_number(report.p99_first_frame_ms)),
    ]
    faults = [
        (
            *(fault.time_s, fault.action, fault.format_target(), fault.cut_off_pair_count, fault.downstream_pair_count),
            fault.max_stall_ms if fault.downstream_pair_count else None,
            fault.lost_frame_count + fault.cut_off_lost_frame_count,
            *(fault.ended_stream_count + fault.cut_off_ended_stream_count, fault.next_epoch_ms),
        )
        for fault in report.faults
    ]
    fault_headers = ["time, s", "action", "target", "pairs cut off", "pairs below", "stall below, ms", "lost frames"]
    violations = [(each.time_s, each.kind, each.message, each.evidence) for each in report.violations]
    mean_lower_bounds = [report.lower_bound] * len(times_s)
    panels: list[Panel] = [
        Figures(figures),
        LineChart("Bill per month", times_s, {"bill": series.bill, "mean lower bound": mean_lower_bounds}, markers),
        LineChart("Delay, ms", times_s, {"p50": series.p50_delay_ms, "p99": series.p99_delay_ms}, markers),
        LineChart(
            "Frames per second", times_s, {"delivered": series.frame_count, "in gaps": series.gap_frame_count}, markers
        ),
        # The first second's counts include the warm-up.
        LineChart(
            "Requests and epochs per second",
            times_s[1:],
            {
                "requests": series.request_count[1:],
                "refusals": series.refusal_count[1:],
                "epochs": series.epoch_count[1:],
            },
            markers,
        ),
        Table("Faults (dashed lines above)", [*fault_headers, "ended streams", "next epoch, ms"], faults, is_wide=True),
        Table("Gaps", ["cause"], [(line,) for line in explain_gaps(report)], is_wide=True),
        Table("Violations", ["time, s", "kind", "message", "evidence"], violations, is_wide=True),
    ]
    manifest = read_manifest(directory)
    page = render_report(_format_title("run", manifest.scenario_name, manifest.load, report.duration_s), panels)
    (directory / "report.html").write_text(page, encoding="utf-8")


def render_simulation_report(report: SimulationReport, scenario_name: str, video: VideoSettings) -> str:
    times_s = [sample.time_s for sample in report.samples]

    def create_chart(title: str, **fields: str) -> LineChart:
        series = {name: [getattr(sample, field) for sample in report.samples] for field, name in fields.items()}
        return LineChart(title, times_s, dict(series))

    figures = [
        *_create_bill_figures(report.bill, report.reference_bound, report.bound_name),
        Figure(_PEAK_BILL_LABEL, format_number(report.peak_bill)),
        Figure(_STEPPED_BILL_LABEL, format_number(report.stepped_bill)),
        Figure("Reservation changes per minute", f"{report.reservation_changes_per_minute:,.0f}"),
        Figure("Refused / requests", f"{report.refusal_count:,} / {report.request_count:,}", report.refusal_count > 0),
        Figure("Epochs", f"{report.epoch_count:,}"),
        Figure(
            "Late pairs",
            f"{report.late_pair_count:,}" if report.delay_checks else "not checked",
            report.late_pair_count > 0,
        ),
        Figure("Overloaded links", f"{report.overloaded_link_count:,}", report.overloaded_link_count > 0),
    ]
    delays = [msgspec.structs.astuple(check) for check in report.delay_checks]
    waits = [msgspec.structs.astuple(wait) for wait in report.longest_waits]
    wait_headers = ["source", "target", "time, s", "wait, ms", "rate, Mbit/s", "mean, Mbit/s", "channels"]
    panels: list[Panel] = [
        Figures(figures),
        create_chart("Bill per month", bill="bill", lower_bound="lower bound"),
        create_chart(
            "Pairs", served_pair_count="served", unprotected_pair_count="unprotected", detour_count="on backup"
        ),
        *_create_split_charts({"relaytree": report}),
        create_chart(
            "Totals since time 0", moved_branch_count="moved branches", blocked_join_count="joins that needed an epoch"
        ),
        Table("Delay, ms", ["until, s", "worst frame", "p99 keyframe", "median keyframe", "late frames"], delays),
        Table("Longest waits for tokens", wait_headers, waits, is_wide=True),
    ]
    if report.leases:
        lease_headers = ["source", "target", "leased, Mbit/s", "committed, Mbit/s", "reserved, Mbit/s", "cost"]
        leases = [msgspec.structs.astuple(lease)[: len(lease_headers)] for lease in report.leases]
        panels.append(Table("Leases at the end", lease_headers, leases, is_wide=True))
    return render_report(_format_title("simulate", scenario_name, video, report.duration_s), panels)


def render_comparison_report(comparison: Comparison, scenario_name: str, video: VideoSettings) -> str:
    reports = {policy.name: policy.simulation for policy in comparison.policies}
    product = comparison.policies[0].simulation
    rows = [
        (
            *(policy.name, policy.settings, report.bill.total, f"{report.bill_ratio:.3f}", report.peak_bill),
            *(report.refusal_count, report.max_unprotected_pair_count),
            *(report.late_pair_count, report.stepped_bill, round(report.reservation_changes_per_minute)),
        )
        for policy, report in zip(comparison.policies, reports.values(), strict=True)
    ]
    headers = ["policy", "settings", "bill", "/ bound", _PEAK_BILL_LABEL.lower(), "refused", "unprotected", "late"]
    headers += [_STEPPED_BILL_LABEL.replace("Bill", "bill"), "changes per minute"]
    cheapest_bill = reports[comparison.cheapest_policy].bill.total
    figures = [
        Figure("Cheapest policy with the fewest refusals", comparison.cheapest_policy),
        Figure(f"Bill of {comparison.cheapest_policy} per month", format_number(cheapest_bill)),
        Figure(
            f"Bill of relaytree / {product.bound_name}", f"{product.bill_ratio:.3f}" if product.lower_bound else "-"
        ),
    ]
    panels: list[Panel] = [
        Figures(figures),
        *_create_split_charts(reports),
        Table("Policies", headers, rows, is_wide=True),
    ]
    return render_report(_format_title("compare", scenario_name, video, product.duration_s), panels)


def _format_title(command: str, scenario_name: str, video: VideoSettings, duration_s: float) -> str:
    return f"relaytree {command}: " + ", ".join(
        filter(None, [scenario_name, video.describe_video(), f"{duration_s:g} s"])
    )


def _create_bill_figures(bill: Bill, lower_bound: float, bound_name: str = "lower bound") -> list[Figure]:
    return [
        Figure("Bill per month", format_number(bill.total)),
        Figure(
            " + ".join(_LINK_CATEGORIES), " + ".join(format_number(getattr(bill, name)) for name in _LINK_CATEGORIES)
        ),
        Figure(f"Bill / {bound_name}", f"{bill.total / lower_bound:.3f}" if lower_bound else "-"),
    ]


def _create_split_charts(reports: dict[str, SimulationReport]) -> list[Panel]:
    link_rows, component_rows = [], []
    for name, report in reports.items():
        total = format_number(report.bill.total)
        link_rows.append((name, [getattr(report.bill, category) for category in _LINK_CATEGORIES], total))
        component_rows.append((name, list(report.bill_components.values()), total))
    component_names = list(report.bill_components)
    part_rows = [
        (name, *links, *parts) for (name, links, _), (_, parts, _) in zip(link_rows, component_rows, strict=True)
    ]
    return [
        BarChart("Bill by kind of link", _LINK_CATEGORIES, link_rows),
        BarChart("Bill by purpose", component_names, component_rows),
        Table("Parts of the bill", ["policy", *_LINK_CATEGORIES, *component_names], part_rows, is_wide=True),
    ]
