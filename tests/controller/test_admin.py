import dataclasses
from datetime import UTC, datetime
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from relaytree.consensus.log import Log, create_initial_snapshot
from relaytree.controller.admin import drains
from relaytree.controller.admin.bill_report import BillQuery, create_bill_report
from relaytree.controller.admin.billed_log import BilledLog, replay_log
from relaytree.controller.admin.ledger import MAX_INTERVAL_COUNT, MAX_MONTH_COUNT, Ledger
from relaytree.controller.admin.live_demand import select_present_pairs
from relaytree.controller.admin.topology_changes import list_differences, merge_topology
from relaytree.controller.dashboard.view import SiteTraffic
from relaytree.controller.report_table import DemandRows
from relaytree.model.errors import InputError
from relaytree.model.plan import LINK_DTYPE, Plan, create_empty_plan
from relaytree.model.plan_delta import compute_snapshot, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk

TOPOLOGY = Topology(
    sites=(Site("studio", 1, 0.0), Site("a/b", 1, 0.5), Site("far", 1, 0.5)),
    nodes=tuple(
        Node(name, site, "edge" if site else "origin", 100, f"host:{port}")
        for port, (name, site) in enumerate([("origin", 0), ("hub-1", 1), ("hub-2", 1), ("far-1", 2)], start=1)
    ),
    trunks=(Trunk(0, 1, 5, 4.0, 100), Trunk(1, 2, 5, 2.0, 100)),
    channels=(Channel("news", 0, 1000, 25, 1, 2), Channel("film", 0, 1000, 25, 1, 2)),
)
PRICES = {(0, 1): 4.0, (0, 2): 4.0, (1, 2): 0.5, (1, 3): 2.0, (2, 1): 0.5, (2, 3): 2.0}
NEW_YEAR_S = datetime(2031, 1, 1, tzinfo=UTC).timestamp()


def create_plan(epoch: int, rates_kbps: dict[tuple[int, int], int]) -> Plan:
    links = np.array([(*pair, rate, rate, rate, 0, 0) for pair, rate in sorted(rates_kbps.items())], LINK_DTYPE)
    return dataclasses.replace(create_empty_plan(TOPOLOGY), epoch=epoch, links=links)


@settings(deadline=None)
@given(
    st.lists(
        st.tuples(st.integers(1, 200), st.dictionaries(st.sampled_from(sorted(PRICES)), st.integers(1, 10**6))),
        min_size=1,
    ),
    st.integers(0, 10),
)
def test_bill_is_the_time_average_whenever_a_snapshot_is_taken(epochs, snapshot_epoch):
    ledger, time_s, expected_integrals = Ledger(), NEW_YEAR_S, dict.fromkeys(PRICES, 0.0)
    ledger.charge_until(time_s, None)
    for epoch, (duration_s, rates_kbps) in enumerate(epochs, start=1):
        time_s += duration_s
        ledger.charge_until(time_s, plan := create_plan(epoch, rates_kbps))
        ledger = Ledger.decode(ledger.encode()) if epoch == snapshot_epoch else ledger
        for pair, rate_kbps in rates_kbps.items():
            expected_integrals[pair] += PRICES[pair] * rate_kbps / 1000 * duration_s
    total_duration_s, names = time_s - NEW_YEAR_S, [node.name for node in TOPOLOGY.nodes]
    expected_costs = {
        (names[a], names[b]): value / total_duration_s for (a, b), value in expected_integrals.items() if value
    }
    expected_total = pytest.approx(sum(expected_costs.values()), abs=1e-4)
    rows = {
        key: create_bill_report(ledger, plan, BillQuery(key, interval_s=120)).rows
        for key in ("link", "trunk", "channel", "interval")
    }
    assert {(row["source"], row["target"]): row["cost"] for row in rows["link"]} == pytest.approx(
        expected_costs, abs=1e-5
    )
    for key in ("trunk", "channel"):
        assert sum(row["cost"] for row in rows[key]) == expected_total
    assert sum(row["cost"] * row["duration_s"] for row in rows["interval"]) / total_duration_s == expected_total


def test_epoch_that_spans_midnight_is_split_and_a_clock_step_back_charges_nothing_twice():
    ledger, plan = Ledger(), create_plan(1, {(0, 1): 1000})
    ledger.charge_until(NEW_YEAR_S - 10, None)
    for offset_s in (20, 5, 30):
        ledger.charge_until(NEW_YEAR_S + offset_s, plan)
    reports = [create_bill_report(ledger, plan, BillQuery(month=month)) for month in ("2030-12", "2031-01")]
    assert [(report.duration_s, report.total) for report in reports] == [(10, 4.0), (30, 4.0)]


def test_trunk_peak_is_the_largest_sum_of_one_epoch_and_survives_a_snapshot():
    ledger = Ledger()
    for time_s, rates_kbps in enumerate(
        [{}, {(0, 1): 5000}, {(0, 1): 3000, (0, 2): 4000}, {(0, 2): 6000, (1, 3): 900}]
    ):
        ledger.charge_until(NEW_YEAR_S + time_s, plan := create_plan(1, rates_kbps))
        ledger = Ledger.decode(ledger.encode())
    rows = create_bill_report(ledger, plan, BillQuery("trunk")).rows
    assert [(row["target_site"], row["reserved_mbps"], row["peak_mbps"]) for row in rows] == [
        ("a/b", 6, 7),
        ("far", 0.3, 0.9),
    ]


def test_ledger_size_is_bounded():
    ledger, plan = Ledger(), create_plan(1, {(0, 1): 1000})
    for day in range(0, 400, 10):
        ledger.charge_until(NEW_YEAR_S + day * 86_400, plan)
    assert (len(ledger.intervals), len(ledger.months)) == (MAX_INTERVAL_COUNT, MAX_MONTH_COUNT)


def test_merge_keeps_indexes_whatever_the_order_of_the_files():
    requested = Topology(
        sites=(Site("new", 1, 0.1), TOPOLOGY.sites[1], TOPOLOGY.sites[0]),
        nodes=(Node("new-1", 0, "edge", 5), Node("hub-2", 1, "edge", 100), Node("origin", 2, "origin", 100)),
        trunks=(Trunk(1, 0, 1, 1.0, 1), Trunk(2, 1, 5, 4.0, 100)),
        channels=(replace(TOPOLOGY.channels[1], origin=2),),
    )
    merged = merge_topology(TOPOLOGY, requested)
    assert [(node.name, node.site, node.is_removed) for node in merged.nodes] == [
        *(("origin", 0, False), ("hub-1", 1, True), ("hub-2", 1, False), ("far-1", 2, True), ("new-1", 3, False))
    ]
    assert merged.nodes[2].address == TOPOLOGY.nodes[2].address
    assert merged.channels == (replace(TOPOLOGY.channels[0], is_removed=True), TOPOLOGY.channels[1])
    assert merged.trunks == (TOPOLOGY.trunks[0], Trunk(1, 3, 1, 1.0, 1))
    restored = merge_topology(merged, TOPOLOGY)
    assert [(item.action, item.name) for item in list_differences(TOPOLOGY, restored)] == [("add", "new")]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"nodes": (*TOPOLOGY.nodes[:3], replace(TOPOLOGY.nodes[3], site=1))}, "cannot change"),
        ({"nodes": (*TOPOLOGY.nodes, Node("new", 1, "edge", 1, "host:1"))}, "both have address"),
    ],
)
def test_unsafe_change_is_refused(changes, message):
    with pytest.raises(InputError, match=message):
        merge_topology(TOPOLOGY, replace(TOPOLOGY, **changes))


def test_drain_is_unsafe_until_the_receivers_have_confirmed_and_moved():
    plan = create_plan(9, {(0, 1): 1, (1, 3): 1, (2, 3): 1})
    target = drains.parse_target(TOPOLOGY, "trunk:far/a/b")
    assert target.trunks == {(1, 2)}

    def describe_traffic(**report_fields) -> str | None:
        reports = {node: NodeReport(node, 0, 9, child_subscription_count=1) for node in (1, 2)}
        return drains.describe_remaining_traffic(plan, target, reports | {3: NodeReport(3, 0, **report_fields)}, 8)

    assert describe_traffic(epoch=7) == "far-1 did not yet confirm epoch 8"
    assert "did not yet move" in describe_traffic(epoch=8, detoured_channels=[0])
    assert describe_traffic(epoch=8) is None


async def record_log(payloads: list[bytes], wall_times_s: list[float]) -> Log:
    """Return what a leader saves if it proposes an epoch every 10 s, and its wall clock shows `wall_times_s`."""
    replica = SimpleNamespace(epoch_loss=None, receipts={}, has_nodes_with_lost_epoch=bool)
    log, billed_log = Log(create_initial_snapshot("cluster"), []), BilledLog(replica, 1)

    async def propose(epoch: int, payload: bytes) -> object:
        log.entries.append(log.create_entry(epoch, wall_times_s[epoch - 1], payload))
        return log.last

    billed_log._log = SimpleNamespace(propose=propose, get_last_entry_age_s=lambda: 10.0 if log.entries else None)
    for epoch, payload in enumerate(payloads, start=1):
        await billed_log.propose(epoch, payload)
    return log


@pytest.mark.parametrize("step_s", [-3600, 400 * 86_400])
async def test_step_of_the_wall_clock_and_its_correction_change_no_duration(step_s):
    start_s = NEW_YEAR_S + 86_400
    wall_times_s = [start_s + 10 * index + (step_s if index in (3, 4) else 0) for index in range(9)]
    payloads = [encode_delta(compute_snapshot(create_plan(epoch, {(0, 1): 1000}))) for epoch in range(1, 10)]
    ledger, plan = replay_log(await record_log(payloads, wall_times_s))
    assert sum(month.duration_s for month in ledger.months.values()) == ledger.intervals["duration_s"].sum() == 80
    assert np.all(np.diff(ledger.intervals["start_s"]) > 0)
    report = create_bill_report(ledger, plan, BillQuery("interval"))
    assert (report.month, report.total) == ("2031-01", 4.0)


async def test_plan_entry_of_another_version_is_bad_input():
    with pytest.raises(InputError, match="plan entry of version 99"):
        replay_log(await record_log([bytes([99])], [NEW_YEAR_S]))


def test_dashboard_ignores_the_demand_of_a_later_topology():
    demand = DemandRows(channels=np.array([0, 2, 1]), edges=np.array([1, 1, 4]), viewer_counts=np.array([5, 6, 7]))
    assert SiteTraffic(create_plan(1, {}), select_present_pairs(demand, TOPOLOGY)).viewer_counts.sum() == 5


@pytest.mark.parametrize(
    ("has_address", "other_url", "expected_url"),
    [(True, None, None), (True, "http://a", None), (False, "http://a", None), (False, None, "http://a")],
)
def test_merge_clears_or_moves_an_http_url(has_address, other_url, expected_url):
    origin, first, second, far = TOPOLOGY.nodes
    current = replace(TOPOLOGY, nodes=(origin, replace(first, http_url="http://a"), second, far))
    first = replace(first, address=first.address if has_address else None)
    merged = merge_topology(current, replace(TOPOLOGY, nodes=(origin, first, replace(second, http_url=other_url), far)))
    assert [node.http_url for node in merged.nodes[1:3]] == [expected_url, other_url]
