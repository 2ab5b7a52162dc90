"""`plan`, `simulate` and `compare`, with the real planner."""

import dataclasses
import json

import numpy as np
import pytest
from typer.testing import CliRunner

from relaytree.cli.main import create_application
from relaytree.model.errors import InputError, OperationError
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.planning.demand.counts import compute_activity_changes
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.steiner.lower_bound import compute_average_lower_bound
from relaytree.testbed.builtin_scenarios import load_scenario


@pytest.fixture
def run_command(tmp_path):
    def invoke_application(*arguments):
        path = tmp_path / "results" / "output.json"
        application = create_application(("plan", "simulate", "compare"))
        result = CliRunner().invoke(application, [*map(str, arguments), "--output", str(path)], catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return json.loads(path.read_text())

    return invoke_application


@pytest.fixture
def infeasible_scenario(tmp_path):
    """One edge each is served, too far away, behind a full trunk, and without a trunk."""
    names = ("origin", "served", "delay", "capacity", "unreachable")
    topology = Topology(
        sites=tuple(Site(name, 0.5, 0.01) for name in names),
        nodes=tuple(Node(name, site, "edge" if site else "origin", 100) for site, name in enumerate(names)),
        trunks=(Trunk(0, 1, 10, 0.5, 100), Trunk(0, 2, 500, 0.5, 100), Trunk(0, 3, 10, 0.5, 0.5)),
        channels=(Channel("channel", 0, 1000, 30, 2, 5),),
    )
    write_scenario(Scenario(topology, np.array([(0, 0, edge, 1) for edge in range(1, 5)], DEMAND_DTYPE)), tmp_path)
    return tmp_path


def test_plan_reaches_every_viewer_over_reserved_links(run_command):
    scenario, output = load_scenario("curlew-24"), run_command("plan", "curlew-24")
    nodes, demand = scenario.topology.nodes, scenario.get_demand_at(0)
    spare_mbps = {(link["source"], link["target"]): link["reserved_mbps"] for link in output["links"]}
    for index, channel in enumerate(scenario.topology.channels):
        parents = output["channels"][channel.name]["parents"]
        viewers = {nodes[edge].name for edge in demand["edge"][demand["channel"] == index]}
        assert (viewers | set(parents.values())) - {nodes[channel.origin].name} == parents.keys()
        for child, parent in parents.items():
            spare_mbps[parent, child] -= channel.bitrate_kbps / 1000
    assert min(spare_mbps.values()) > 0
    unprotected_bill = run_command("plan", "curlew-24", "--protection", "none")["bill"]
    assert output["lower_bound"] < unprotected_bill["total"] < output["bill"]["total"]


def test_plan_names_reason_of_each_refusal(run_command, infeasible_scenario):
    output = run_command("plan", infeasible_scenario)
    expected_refusals = {name: name for name in ("delay", "capacity", "unreachable")}
    assert output["channels"]["channel"] == {"parents": {"served": "origin"}, "refused": expected_refusals}
    assert output["lower_bound"] == pytest.approx(0.5)


@pytest.mark.parametrize("duration_s", [0, 10])
def test_simulation_counts_each_refused_pair_once(run_command, infeasible_scenario, duration_s):
    output = run_command("simulate", infeasible_scenario, "--duration", duration_s)
    assert (output["request_count"], output["refusal_count"], output["lower_bound"]) == (4, 3, pytest.approx(0.5))


def test_scenario_without_demand_has_no_requests(run_command, tmp_path):
    write_scenario(Scenario(load_scenario("curlew-24").topology, np.empty(0, DEMAND_DTYPE)), tmp_path)
    assert run_command("plan", tmp_path)["lower_bound"] == 0
    assert run_command("simulate", tmp_path, "--duration", 5)["request_count"] == 0


def test_simulation_serves_every_request_and_is_reproducible(run_command):
    scenario = load_scenario("curlew-24")
    output, second_output = (run_command("simulate", "curlew-24") for _ in range(2))
    assert output["request_count"] == (compute_activity_changes(scenario) > 0).sum()
    assert output["refusal_count"] == output["overloaded_link_count"] == 0
    assert output["lower_bound"] == pytest.approx(compute_average_lower_bound(scenario, scenario.duration_s), rel=0.01)
    assert output["lower_bound"] < output["bill"]["total"] <= output["peak_bill"]
    assert sum(output["bill_components"].values()) == pytest.approx(output["bill"]["total"], rel=1e-4)
    assert all(0 < check["worst_ms"] < 400 for check in output["delay_checks"])
    assert output["samples"] == second_output["samples"]


def test_plan_reserves_more_for_more_variable_video(run_command):
    bills = [
        run_command("plan", "curlew-24", "--video", video)["bill"]["total"] for video in ("periodic", "cbr", "vbr")
    ]
    assert bills[0] < bills[1] < bills[2]
    output = run_command("simulate", "curlew-24", "--video", "vbr", "--duration", 0)
    assert output["bill"]["total"] == pytest.approx(bills[2])


@pytest.mark.parametrize("options", [(), ("--steering",)])
def test_warm_up_serves_initial_viewers_before_billing_starts(run_command, options):
    output = run_command("simulate", "curlew-24", "--duration", 0, "--warm-up", 5, *options)
    (sample,) = output["samples"]
    assert sample["epoch_count"] > 2 and sample["served_pair_count"] == output["request_count"] > 0
    assert output["bill"]["total"] == pytest.approx(sample["bill"])
    assert 0 < output["delay_checks"][0]["worst_ms"] < 400


def test_late_pairs_fail_simulation(run_command):
    with pytest.raises(OperationError, match=r"[1-9]\d* pairs had a p99 delay above"):
        run_command("simulate", "curlew-24", "--duration", 3, "--node-delay-ms", 150)


def test_epoch_that_lowers_reservation_of_busy_link_fails_simulation(run_command, monkeypatch):
    compute_plan = PlanningEngine.compute_plan

    def compute_undersized_plan(engine, now_s):
        result = compute_plan(engine, now_s)
        if result is None or result.plan.epoch != 2:
            return result
        links = result.plan.links.copy()
        links["reserved_kbps"] //= 2
        return dataclasses.replace(result, plan=dataclasses.replace(result.plan, links=links))

    monkeypatch.setattr(PlanningEngine, "compute_plan", compute_undersized_plan)
    with pytest.raises(OperationError, match=r"^[1-9]\d* links required more"):
        run_command("simulate", "curlew-24", "--duration", 15, "--delay-checks", 0)


@pytest.mark.parametrize(
    ("onset_s", "options"),
    [
        (20, ("--channels-per-feed", 10, "--correlation-start", 20)),
        (20, ("--aligned-keyframes", "--correlation-start", 20)),
        (0, ("--bitrate-factor", 1.2, "--stream-age", 0)),
        (0, ("--bitrate-factor", 1.5, "--stream-age", 0)),
    ],
)
def test_frames_meet_bound_again_within_4_s_of_correlation(tmp_path, onset_s, options):
    """80 channels share one trunk. A pair with a late keyframe is late in so short a run, so the command may fail."""
    topology = Topology(
        sites=(Site("a", 0.5, 0.01), Site("b", 0.5, 0.01)),
        nodes=(Node("origin", 0, "origin", 10_000), Node("edge", 1, "edge", 10_000)),
        trunks=(Trunk(0, 1, 40, 0.5, 10_000),),
        channels=tuple(Channel(f"channel-{index}", 0, 4000, 25, 2, 8) for index in range(80)),
    )
    write_scenario(Scenario(topology, np.array([(0, index, 1, 1) for index in range(80)], DEMAND_DTYPE)), tmp_path)
    arguments = "simulate", tmp_path, "--video", "vbr", "--duration", 60, "--delay-checks", 60, *options
    CliRunner().invoke(create_application(("simulate",)), [*map(str, arguments), "--output", f"{tmp_path}/result.json"])
    output = json.loads((tmp_path / "result.json").read_text())
    assert onset_s or output["policed_frame_count"] > 0
    assert output["floor_raise_count"] > 0 or 1.2 in options  # At that factor, no link needs a higher floor.
    assert not any(check["late_frame_count"] for check in output["delay_checks"][onset_s + 4 :])


def test_planner_does_not_see_future_demand(run_command, tmp_path):
    scenario = load_scenario("curlew-24")
    write_scenario(Scenario(scenario.topology, scenario.demand[scenario.demand["time_s"] <= 5]), tmp_path)
    samples, truncated_samples = (
        run_command("simulate", each, "--duration", 20)["samples"] for each in ("curlew-24", tmp_path)
    )
    assert samples[:6] == truncated_samples[:6]
    assert samples[-1]["request_count"] > truncated_samples[-1]["request_count"]


def test_no_epoch_is_saved_during_outage(run_command):
    output = run_command("simulate", "curlew-24", "--outage-start", 4, "--outage-duration", 15)
    samples = output["samples"]
    assert samples[5]["epoch_count"] == samples[18]["epoch_count"] < samples[-1]["epoch_count"]
    assert 0 < output["outage"]["served_join_count"] <= output["outage"]["join_count"]
    assert samples[-1]["waiting_pair_count"] == 0


def test_infinite_duration_is_rejected(run_command):
    with pytest.raises(InputError, match="--duration is inf"):
        run_command("simulate", "curlew-24", "--duration", "inf")


def test_steering_lowers_bill_and_adds_hashed_three_tier_baseline(run_command):
    output = run_command("compare", "curlew-24", "--duration", 10, "--jobs", 2, "--steering", "--video", "vbr")
    simulations = {policy["name"]: policy["simulation"] for policy in output["policies"]}
    steered, direct = simulations["relaytree"], run_command("simulate", "curlew-24", "--duration", 10, "--video", "vbr")
    assert steered["metro_lower_bound"] < steered["bill"]["total"] < direct["bill"]["total"]
    assert steered["bill"]["total"] < simulations["three-tier-hashed"]["bill"]["total"]
    assert direct["metro_lower_bound"] is None


def test_baselines_serve_same_demand_at_their_cheapest_settings(run_command):
    output = run_command("compare", "curlew-24", "--duration", 10, "--jobs", 2)
    policies = {policy["name"]: policy for policy in output["policies"]}
    assert len(policies) == 6
    for policy in policies.values():
        assert policy["simulation"]["refusal_count"] == 0
        assert policy["settings"] == min(policy["trials"], key=lambda trial: trial["bill"])["settings"]
    bills = {name: policy["simulation"]["bill"] for name, policy in policies.items()}
    assert bills["origin-direct"]["origin"] > 1.5 * bills["relaytree"]["origin"]
    assert output["cheapest_policy"] == min(bills, key=lambda name: bills[name]["total"])
    assert bills["origin-direct"]["total"] > bills["relaytree"]["total"]
