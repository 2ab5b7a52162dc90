"""`relaytree order`, with the real planner."""

import json
import math
import shutil

import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from relaytree.cli.main import create_application
from relaytree.model.errors import InputError
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import read_topology, write_scenario
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.bill_model import ordering
from relaytree.testbed.bill_model.demand_peaks import select_peaks
from relaytree.testbed.bill_model.ordering import OrderSettings, _OrderSearch, compute_order
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.video.settings import VideoSettings
from tests.bill_model.test_leased_scenarios import lease_trunks
from tests.support.orders import VIDEO, count_shortfalls, create_random_days
from tests.support.planning import create_channel, create_topology, create_trunk

SIZES_MBPS = (10.0, 20.0, 50.0, 100.0)
CHANNELS = [replace(create_channel(index, 4000), priority=index // 4) for index in range(12)]
TRUNKS = [create_trunk(0, 1, 1.0), create_trunk(0, 2, 1.5), create_trunk(1, 2, 0.2), create_trunk(2, 1, 0.2)]
FIRST_EDGES = {1: 1, 2: 4}  # By site.


def invoke_command(*arguments):
    result = CliRunner().invoke(
        create_application(("order", "simulate")), list(map(str, arguments)), catch_exceptions=False
    )
    assert result.exit_code == 0, result.output
    return result


@pytest.fixture
def write_day(tmp_path):
    def write_scenario_files(name, peak_site, **tariff):
        """Site 1 watches one channel. From 2 to 4 s, `peak_site` watches all, with ascending viewer counts."""
        tariff = {"lease_sizes_mbps": SIZES_MBPS} | tariff
        topology = create_topology([3, 3], [replace(trunk, **tariff) for trunk in TRUNKS], CHANNELS)
        rows = [(0, 0, 2, 1)]
        rows += [
            (time_s, index, FIRST_EDGES[peak_site], (index + 2) * (time_s == 2))
            for time_s in (2, 4)
            for index in range(12)
        ]
        write_scenario(Scenario(topology, np.array(rows, DEMAND_DTYPE)), tmp_path / name)
        return tmp_path / name

    return write_scenario_files


def create_order(tmp_path, *arguments):
    return json.loads(
        invoke_command("order", *arguments, "--video", "periodic", "--json", "--output", tmp_path / "order.csv").stdout
    )


@pytest.mark.parametrize("sizes_mbps", [SIZES_MBPS, ()])
def test_order_holds_the_peak_of_every_day(tmp_path, write_day, sizes_mbps):
    days = [write_day(f"day-{site}", site, lease_sizes_mbps=sizes_mbps) for site in (1, 2)]
    order = create_order(tmp_path, *days)
    assert (order["refused_channels"], order["refused_pair_count"], order["unprotected_pair_count"]) == ([], 0, 0)
    assert all(0 < trunk["peak_mbps"] <= trunk["committed_mbps"] for trunk in order["trunks"])
    for day in days:
        shutil.copy(tmp_path / "order.csv", day / "trunks.csv")
        trunks = read_topology(day).trunks
        assert sum(trunk.committed_mbps * trunk.price_per_mbps for trunk in trunks) == pytest.approx(
            order["monthly_cost"]
        )
        assert [replace(trunk, committed_mbps=0, lease_sizes_mbps=()) for trunk in trunks] == TRUNKS
        invoke_command("simulate", day, "--duration", 8, "--output", tmp_path / "result.json")
        result = json.loads((tmp_path / "result.json").read_text())
        assert (result["refusal_count"], max(sample["unprotected_pair_count"] for sample in result["samples"])) == (
            0,
            0,
        )
        if sizes_mbps:
            assert result["bill"]["origin"] + result["bill"]["trunk"] == pytest.approx(order["monthly_cost"])


def order_days(days, **settings):
    """Return the ordered trunks, the order, and its counts as `count_shortfalls` has them."""
    topology, order = compute_order(days, OrderSettings(PlannerSettings(), VIDEO, **settings), lambda message: None)
    return topology.trunks, order, (order.refused_pair_count, order.unprotected_pair_count, order.exceeded_trunk_count)


def create_star_day(metro_count, rows):
    """Two origin sites have a trunk to each metro. `rows` has (time_s, channels, metro from 0, viewer count)."""
    trunks = [create_trunk(source, target) for source in (0, metro_count + 1) for target in range(1, metro_count + 1)]
    trunks = [replace(trunk, lease_sizes_mbps=SIZES_MBPS) for trunk in trunks]
    topology = create_topology([2] * metro_count + [1], trunks)
    nodes = (*topology.nodes[:-1], replace(topology.nodes[-1], role="origin"))
    channels = [replace(create_channel(index, 4000), origin=(len(nodes) - 1) * (index // 10)) for index in range(20)]
    demand = [(time_s, each, 1 + 2 * metro, count) for time_s, indexes, metro, count in rows for each in indexes]
    return Scenario(replace(topology, nodes=nodes, channels=tuple(channels)), np.array(demand, DEMAND_DTYPE))


def test_order_holds_a_day_whose_metros_watch_the_other_origins():
    days = [create_star_day(2, [(0, range(10), metro, 1), (0, range(10, 20), 1 - metro, 1)]) for metro in range(2)]
    trunks, _, counts = order_days(days)
    assert counts == count_shortfalls(days, trunks) == (0, 0, 0)


def test_order_holds_more_regional_peaks_than_its_search_plans():
    days = [create_star_day(8, [(0, range(10), metro, 1)]) for metro in range(8)]
    trunks, _, counts = order_days(days)
    assert counts == count_shortfalls(days, trunks) == (0, 0, 0)


def test_peaks_include_a_regional_one_that_lasts_for_one_of_a_thousand_rows():
    rows = [(time_s, range(10), 0, 1 + time_s % 2) for time_s in range(1000)]
    rows += [(503, range(9), 1, 1), (504, range(9), 1, 0), (700, range(20), 0, 1)]
    peaks, _ = select_peaks([create_star_day(2, sorted(rows, key=lambda row: row[0]))], VideoSettings())
    assert [np.bincount(peak.demand["edge"], minlength=4)[[1, 3]].tolist() for peak in peaks] == [[20, 0], [10, 9]]


@pytest.mark.parametrize("seed", [16, 20, 26, 30])
def test_order_holds_the_days_of_a_random_network(seed):
    """Without a verification, each of these exceeds a commitment, or leaves pairs unprotected within them."""
    trunks, _, counts = order_days(days := create_random_days(seed))
    assert counts == count_shortfalls(days, trunks) == (0, 0, 0)


@pytest.mark.parametrize("seed", [20, 26])
def test_order_reports_what_its_verification_does_not_repair(monkeypatch, seed):
    monkeypatch.setattr(ordering, "_MAX_VERIFICATION_PASS_COUNT", 0)
    trunks, _, counts = order_days(days := create_random_days(seed))
    assert counts == count_shortfalls(days, trunks) != (0, 0, 0)


@pytest.mark.parametrize("seed", [3, 26, 30])
def test_budget_of_a_contract_that_holds_the_days_refuses_no_channel(seed):
    trunks, contract, _ = order_days(days := create_random_days(seed))
    days = [Scenario(replace(day.topology, trunks=trunks), day.demand) for day in days]
    _, order, counts = order_days(days, budget=contract.monthly_cost + 1e-6, growth_factor=1.02)
    assert (order.refused_channels, counts) == ([], (0, 0, 0))
    assert order.monthly_cost <= contract.monthly_cost + 1e-6


def test_origin_trunk_is_removed_if_the_largest_one_holds_its_peak(write_day):
    day = load_scenario(str(write_day("day", 1)))
    settings = OrderSettings(PlannerSettings(), VideoSettings())
    peaks, _ = select_peaks([day], settings.video)
    search = _OrderSearch(day.topology.trunks, settings, lambda message: None)
    divided = search.raise_commitments(peaks, math.inf, min_kbps=np.array([300_000.0, 20_000, 0, 0]))
    merged = search._lower_commitments(peaks, divided)
    assert (divided.rates_kbps[1], merged.rates_kbps[1]) == (20_000, 0)
    assert merged.cost < divided.cost
    assert (merged.refused_pair_count, merged.unprotected_pair_count) == (0, 0)


def test_order_shows_the_change_from_the_contract_and_follows_growth(tmp_path, write_day):
    day = write_day("day", 1, committed_mbps=10)
    order, grown_order = (create_order(tmp_path, day, "--growth", factor) for factor in (1, 3))
    assert order["previous_monthly_cost"] == pytest.approx(29)
    assert [trunk["change_mbps"] for trunk in order["trunks"]] == [
        trunk["committed_mbps"] - 10 for trunk in order["trunks"]
    ]
    assert all(3 * trunk["peak_mbps"] <= 1.1 * trunk["committed_mbps"] for trunk in grown_order["trunks"])
    assert grown_order["monthly_cost"] >= 2 * order["monthly_cost"]


def test_small_budget_refuses_the_lowest_priorities_first(tmp_path, write_day):
    day = write_day("day", 1)
    order = create_order(tmp_path, day, "--budget", 70)
    names = [channel["channel"] for channel in order["refused_channels"]]
    assert 0 < order["monthly_cost"] <= 70 < order["unlimited_monthly_cost"]
    assert 4 < len(names) < 12
    assert names == [f"channel-{index}" for index in range(len(names))]
    assert len(create_order(tmp_path, day, "--budget", 0)["refused_channels"]) == 12
    assert (
        "would be refused, lowest priority first"
        in invoke_command("order", day, "--budget", 70, "--output", tmp_path / "o").stdout
    )


@pytest.mark.parametrize(
    ("arguments", "message"),
    [(("--growth", "nan"), "--growth is nan"), (("--budget", -1), "--budget is -1"), (("curlew-24",), "other sites")],
)
def test_bad_argument_is_named(tmp_path, write_day, arguments, message):
    with pytest.raises(InputError, match=message):
        create_order(tmp_path, write_day("day", 1), *arguments)


@pytest.mark.parametrize(
    ("seed", "warm_up_s"),
    [
        (111, 20),
        (125, 20),
        (112, 0),
        (116, 0),
        pytest.param(128, 20, marks=pytest.mark.xfail(reason="OF6", strict=True, raises=AssertionError)),
    ],
)
def test_cold_start_stays_within_an_order_with_terms(seed, warm_up_s):
    """Without a warm-up, all viewers are present when the streams start."""
    day = lease_trunks(create_random_days(seed)[0], min_term_s=86_400.0)
    trunks, order, _ = order_days([day])
    settings = SimulationSettings(20, delay_check_count=0, video=VIDEO, stream_age_s=0, warm_up_s=warm_up_s)
    report = simulate_scenario(Scenario(replace(day.topology, trunks=trunks), day.demand), settings)
    assert (report.refusal_count, report.samples[-1].unprotected_pair_count) == (0, 0)
    assert sum(lease.monthly_cost for lease in report.leases) <= 1.05 * order.monthly_cost
