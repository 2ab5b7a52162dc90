"""The ledger as rows by link, trunk, channel or interval, and its usage history by trunk or day."""

import csv
import io
from datetime import UTC, datetime
from typing import Annotated, Any, Literal

import msgspec
import numpy as np

from relaytree.controller.admin import usage_reports
from relaytree.controller.admin.ledger import INTERVAL_S, Ledger, Month
from relaytree.model.csv_table import escape_cell
from relaytree.model.errors import InputError
from relaytree.model.plan import Plan, compute_pair_keys, compute_table_keys
from relaytree.model.plan_delta import select_rows
from relaytree.model.topology import Topology
from relaytree.planning.bill import LOCAL, ORIGIN, TRUNK, LinkPricing

# The row of the links that carry no channel, and of the unused parts of leases. No channel can have this name.
STANDBY_ROW_NAME = ""
_CATEGORY_NAMES = {ORIGIN: "origin", TRUNK: "trunk", LOCAL: "local"}
_DECIMAL_COUNT = 6

Rows = list[tuple[Any, ...]]


class BillQuery(msgspec.Struct, frozen=True):
    by: Literal["link", "trunk", "channel", "interval", "usage", "day"] = "trunk"
    month: str | None = None  # YYYY-MM in UTC; the default is the latest.
    interval_s: Annotated[int, msgspec.Meta(gt=0, le=31 * 86_400, multiple_of=INTERVAL_S)] = 3600
    format: Literal["json", "csv"] = "json"


class BillReport(msgspec.Struct, frozen=True):
    """Every cost is a time average, in currency per month."""

    epoch: int  # The report covers the time up to this epoch.
    month: str
    duration_s: float
    total: float
    columns: tuple[str, ...]
    rows: list[dict[str, Any]]
    estimated_duration_s: float  # The part of `duration_s` whose length or reservations are uncertain.


def parse_bill_query(parameters: dict[str, Any]) -> BillQuery:
    try:
        return msgspec.convert(parameters, BillQuery, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid parameter of the bill: {error}") from error


def create_bill_report(ledger: Ledger, plan: Plan, query: BillQuery) -> BillReport:
    month_name = query.month or next(reversed(ledger.months), "")
    month_names = usage_reports.list_months(ledger.usage) if query.by in ("usage", "day") else sorted(ledger.months)
    if query.month and month_name not in month_names:
        raise InputError(f"month is {month_name!r}; expected one of {month_names}")
    month = ledger.months.get(month_name, Month())
    columns: tuple[str, ...]
    if query.by == "link":
        columns, rows = ("source", "target", "category", "reserved_mbps", "cost"), _list_links(plan.topology, month)
    elif query.by == "trunk":
        columns = ("source_site", "target_site", "reserved_mbps", "cost", "peak_mbps", "leased_mbps", "p95_mbps")
        percentiles_mbps = {
            row[:2]: row[4] for row in usage_reports.list_usage_rows(ledger.usage, plan.topology, month_name)
        }
        rows = [(*row, percentiles_mbps.get(row[:2])) for row in _list_trunks(plan.topology, month)]
    elif query.by == "usage":
        columns, rows = (
            usage_reports.USAGE_COLUMNS,
            usage_reports.list_usage_rows(ledger.usage, plan.topology, month_name),
        )
    elif query.by == "day":
        columns, rows = usage_reports.DAY_COLUMNS, usage_reports.list_day_rows(ledger.usage, month_name)
    elif query.by == "channel":
        columns, rows = ("channel", "cost"), _list_channels(plan.topology, month)
    else:
        columns = ("start_time", "duration_s", "first_epoch", "last_epoch", "origin", "trunk", "local", "cost")
        columns += ("estimated_duration_s",)
        rows = _list_intervals(ledger, month_name, query.interval_s)
    total = month.sum_costs_s() / (month.duration_s or 1)
    records = [dict(zip(columns, map(_round_number, row), strict=True)) for row in rows]
    duration_s, estimated_duration_s = _round_number(month.duration_s), _round_number(month.estimated_duration_s)
    return BillReport(plan.epoch, month_name, duration_s, _round_number(total), columns, records, estimated_duration_s)


def encode_bill_report(report: BillReport, query: BillQuery) -> bytes:
    if query.format == "json":
        return msgspec.json.encode(report)
    output = io.StringIO()
    writer = csv.writer(output, lineterminator="\n")
    writer.writerows([report.columns, *(map(escape_cell, row.values()) for row in report.rows)])
    return output.getvalue().encode()


def _list_links(topology: Topology, month: Month) -> Rows:
    """The last rows have the sites of each lease, and the cost of the part that no link reserved."""
    nodes, links, duration_s = topology.nodes, month.links, month.duration_s
    categories = LinkPricing(topology).get_categories(links["source"], links["target"]).tolist()
    lease_rows = [
        (topology.sites[source].name, topology.sites[target].name, "unused_lease", 0.0, cost_s / duration_s)
        for source, target, _, cost_s in month.leases.tolist()
    ]
    return [
        (
            nodes[source].name,
            nodes[target].name,
            _CATEGORY_NAMES[category],
            kbps_s / 1000 / duration_s,
            cost_s / duration_s,
        )
        for (source, target, kbps_s, cost_s), category in zip(links.tolist(), categories, strict=True)
    ] + lease_rows


def _list_trunks(topology: Topology, month: Month) -> Rows:
    """A row whose two sites are equal holds that site's local links, so the rows add up to the total."""
    links, leases, node_sites = month.links, month.leases, LinkPricing(topology).node_sites
    link_keys = compute_pair_keys(node_sites[links["source"]], node_sites[links["target"]])
    keys, rows = np.unique(np.append(link_keys, compute_table_keys(leases)), return_inverse=True)
    rates_mbps = np.bincount(rows[: len(links)], links["kbps_s"] / 1000 / month.duration_s, len(keys)).tolist()
    costs = np.bincount(rows, np.append(links["cost_s"], leases["cost_s"]) / month.duration_s).tolist()
    leased_rates_mbps = (select_rows(leases, keys)[0]["kbps_s"] / 1000 / month.duration_s).tolist()
    names, peaks = [site.name for site in topology.sites], select_rows(month.trunk_peaks, keys)[0].tolist()
    # The first release recorded no peaks.
    return [
        (names[source], names[target], rate_mbps, cost, peak_kbps / 1000 or None, leased_mbps or None)
        for (source, target, peak_kbps), rate_mbps, cost, leased_mbps in zip(
            peaks, rates_mbps, costs, leased_rates_mbps, strict=True
        )
    ]


def _list_channels(topology: Topology, month: Month) -> Rows:
    costs_s = month.channel_costs_s.tolist()
    rows = [(channel.name, cost_s) for channel, cost_s in zip(topology.channels, costs_s, strict=False)]
    rows.append((STANDBY_ROW_NAME, max(0.0, month.sum_costs_s() - sum(costs_s))))
    return [(name, cost_s / (month.duration_s or 1)) for name, cost_s in rows]


def _list_intervals(ledger: Ledger, month_name: str, interval_s: int) -> Rows:
    months = ledger.intervals["start_s"].astype("datetime64[s]").astype("datetime64[M]")
    intervals = ledger.intervals[months == np.datetime64(month_name, "M")]
    numbers, offsets = np.unique(intervals["start_s"] // interval_s, return_index=True)
    month_start_s = int(np.datetime64(month_name, "s").astype(np.int64))
    rows: Rows = []
    for number, group in zip(numbers.tolist(), np.split(intervals, offsets)[1:], strict=True):
        duration_s = float(group["duration_s"].sum())
        costs = (group["costs_s"].sum(axis=0) / duration_s).tolist()
        start_time = datetime.fromtimestamp(max(number * interval_s, month_start_s), UTC).isoformat()
        epochs = int(group["first_epoch"][0]), int(group["last_epoch"][-1])
        rows.append((start_time, duration_s, *epochs, *costs, sum(costs), float(group["estimated_duration_s"].sum())))
    return rows


def _round_number(value: Any) -> Any:
    return round(value, _DECIMAL_COUNT) if isinstance(value, float) else value
