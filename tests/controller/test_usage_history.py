import asyncio
import csv
import gzip
import io
import math
import zipfile
from array import array
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.controller.admin import billed_log, usage_history
from relaytree.controller.admin.bill_report import BillQuery, create_bill_report
from relaytree.controller.admin.export import create_scenario_archive
from relaytree.controller.admin.ledger import Ledger
from relaytree.controller.admin.peak_recorder import PeakRecorder
from relaytree.controller.admin.usage_history import DAY_S, MAX_DAY_COUNT, UsageHistory, create_peak_demand
from relaytree.controller.planner.replica import PlannerReplica
from relaytree.controller.report_table import DemandRows
from relaytree.model.control_messages import SequencedReport
from relaytree.model.reports import NodeReport
from relaytree.model.scenario_files import read_scenario
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.logs import EventLog
from tests.controller.test_admin import NEW_YEAR_S, TOPOLOGY, create_plan
from tests.support.planning import create_channel, create_topology, create_trunk
from tests.support.waiting import wait_until

PLAN = create_plan(1, {(0, 1): 1000})


def create_demand(*rows):
    return DemandRows(*np.array(rows, np.int32).reshape(-1, 3).T)


def list_rows(ledger, grouping, month=None):
    return create_bill_report(Ledger.decode(ledger.encode()), PLAN, BillQuery(grouping, month)).rows


def test_percentile_omits_the_top_5_percent_of_the_5_minute_means():
    ledger, rates_kbps = Ledger(), np.random.default_rng(1).permutation(np.arange(1, 601)) * 1000
    ledger.charge_until(NEW_YEAR_S, None)
    for index, rate_kbps in enumerate(rates_kbps.tolist()):
        ledger.charge_until(NEW_YEAR_S + 300 * index + 100, create_plan(1, {(0, 1): 2 * rate_kbps, (1, 2): 7}), 100)
        ledger.charge_until(NEW_YEAR_S + 300 * index + 300, create_plan(1, {(0, 2): rate_kbps // 2}), 200)
        if index % 100 == 0:
            ledger = Ledger.decode(ledger.encode())
    (row,) = list_rows(ledger, "usage")
    assert list(row.values()) == ["studio", "a/b", 600, *(pytest.approx(rate, rel=6e-4) for rate in (300.5, 570, 600))]
    assert [trunk["p95_mbps"] for trunk in list_rows(ledger, "trunk")] == [row["p95_mbps"], None]


def test_samples_last_for_13_months_and_outlast_wrong_dates():
    ledger = Ledger()
    for day in range(500):
        ledger.charge_until(NEW_YEAR_S + (day + 1) * DAY_S, PLAN, DAY_S)
    assert len(ledger.usage.list_days()) == MAX_DAY_COUNT
    ledger.charge_until(NEW_YEAR_S + 9000 * DAY_S, PLAN)
    ledger.charge_until(NEW_YEAR_S + 9000 * DAY_S + 30, PLAN, 30)
    ledger.charge_until(NEW_YEAR_S + 500 * DAY_S + 30, PLAN, 30)
    assert ledger.usage.list_days()[0] <= NEW_YEAR_S // DAY_S + 500 - 397
    assert [row["sample_count"] for row in list_rows(ledger, "usage", "2031-05")] == [31 * 288]


def test_export_has_the_samples_and_each_day_as_a_scenario(tmp_path):
    ledger = Ledger()
    ledger.charge_until(NEW_YEAR_S + 450, create_plan(1, {(0, 1): 1000, (1, 3): 2500}), 750)
    for time_s, demand_mbps, rows in ((-9, 1, [(0, 1, 4)]), (9, 2, [(1, 3, 70_000), (0, 2, 1)]), (99, 1, [(0, 1, 1)])):
        ledger.usage.record_peak(create_peak_demand(NEW_YEAR_S + time_s, demand_mbps, create_demand(*rows)))
    assert [list(row.values()) for row in list_rows(ledger, "day")] == [["2031-01-01T00:00:09+00:00", 2, 2, 70_001]]
    archive = create_scenario_archive(TOPOLOGY, create_demand(), Ledger.decode(ledger.encode()).usage, 31)
    zipfile.ZipFile(io.BytesIO(archive)).extractall(tmp_path)
    assert read_scenario(tmp_path / "peaks" / "2030-12-31").demand.tolist() == [(0, 0, 1, 4)]
    assert read_scenario(tmp_path / "peaks" / "2031-01-01").demand.tolist() == [(0, 0, 2, 1), (0, 1, 3, 70_000)]
    with gzip.open(tmp_path / "trunk_samples.csv.gz", "rt") as samples_file:
        samples = [list(row.values()) for row in csv.DictReader(samples_file)]
    assert [row[0] for row in samples[::2]] == ["2030-12-31 23:55:00Z", "2031-01-01 00:00:00Z", "2031-01-01 00:05:00Z"]
    assert [row[1:] for row in samples[-2:]] == [["studio", "a/b", "1"], ["a/b", "far", "2.5"]]


def test_export_moves_the_viewers_of_removed_edges_and_lists_those_that_it_omits(tmp_path):
    topology = create_topology([4, 1], [create_trunk(0, 1), create_trunk(0, 2)], map(create_channel, range(2)))
    nodes = [replace(node, is_removed=index in (1, 2, 5)) for index, node in enumerate(topology.nodes)]
    channels = topology.channels[0], replace(topology.channels[1], is_removed=True)
    history, demand = UsageHistory(), create_demand((0, 1, 1), (0, 2, 20), (0, 3, 300), (0, 5, 4), (1, 3, 5))
    history.record_peak(create_peak_demand(NEW_YEAR_S, 1, demand))
    topology = replace(topology, nodes=tuple(nodes), channels=channels)
    zipfile.ZipFile(io.BytesIO(create_scenario_archive(topology, create_demand(), history, 1))).extractall(tmp_path)
    peak = read_scenario(directory := tmp_path / "peaks" / "2031-01-01")
    viewer_counts = {peak.topology.nodes[edge].name: count for _, _, edge, count in peak.demand.tolist()}
    assert viewer_counts == {"node-3": 300, "node-4": 21}
    assert (directory / "omitted.csv").read_text().split()[1:] == ["channel-0,node-5,4", "channel-1,node-3,5"]


def test_full_history_keeps_the_latest_and_the_highest_peaks(monkeypatch):
    history, demand = UsageHistory(), create_demand((0, 1, 1))
    monkeypatch.setattr(usage_history, "MAX_PEAK_SIZE_BYTES", 9 * len(create_peak_demand(0, 0, demand).rows))
    for day in range(30):
        history.record_peak(create_peak_demand(day * DAY_S, 9 if day in (3, 11) else 1, demand))
    assert list(history.peaks) == [3, 11, *range(23, 30)]


def test_leader_proposes_only_a_demand_above_the_saved_peak_of_its_day():
    recorder, small, large = PeakRecorder(), create_demand((0, 1, 5)), create_demand((0, 1, 1), (1, 1, 1))
    saved_peaks = {0: create_peak_demand(0, 1.5, small)}
    recorder.record_demand(PLAN, small, saved_peaks, 10)
    assert recorder.pop_peak(10) is None
    recorder.record_demand(PLAN, large, saved_peaks, 20)
    recorder.record_demand(PLAN, small, saved_peaks, 30)
    assert (recorder.pop_peak(30).time_s, recorder.pop_peak(60)) == (20, None)
    recorder.record_demand(PLAN, small, saved_peaks, DAY_S)
    assert recorder.pop_peak(DAY_S).day == 1


async def sample_peak(is_leader):
    """Return a `BilledLog` that has sampled one pair, and the list of the peaks that it proposes."""

    async def propose(_epoch, data):
        peaks.append(msgspec.msgpack.decode(data, type=billed_log._Payload).peak_demand)

    replica, peaks = PlannerReplica(TOPOLOGY, PlannerSettings(), EventLog(None, "planner-1")), []
    replica.saved.plan, replica.planning.is_leader = PLAN, is_leader
    replica.planning.add_report(SequencedReport(1, 1, NodeReport(1, 1, 1, True), array("I", [0, 5]).tobytes()))
    log, status = billed_log.BilledLog(replica, 1), SimpleNamespace(role="follower", leader_name="planner-2")
    log._log = SimpleNamespace(propose=propose, get_last_entry_age_s=lambda: None, get_status=lambda: status)
    log.has_frontend_contact, replica.planning.request_epoch = lambda: True, lambda: log.propose(2, b"")
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(log._sample_demand())
        await wait_until(lambda: peaks if is_leader else log._peaks.is_peak_due(math.inf), 10)
        task.cancel()
    return log, peaks


async def test_leader_saves_a_peak_that_no_other_epoch_follows():
    _, (peak,) = await sample_peak(is_leader=True)
    assert peak.demand_mbps == pytest.approx(PLAN.get_descriptor(0).mean_kbps / 1000)


async def test_new_leader_saves_the_peak_that_it_saw_as_a_follower():
    log, peaks = await sample_peak(is_leader=False)
    await log.handle_leadership(True)
    await log.propose(2, b"")
    assert peaks[0].demand_mbps == pytest.approx(PLAN.get_descriptor(0).mean_kbps / 1000)
