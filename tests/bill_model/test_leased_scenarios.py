"""`plan`, `simulate` and `compare` on leased trunks."""

import dataclasses
from collections import Counter

import pytest
from msgspec.structs import replace

from relaytree.model.scenario_files import write_scenario
from relaytree.testbed.builtin_scenarios import load_scenario
from tests.bill_model.test_commands import run_command

__all__ = ["run_command"]

SIZES_MBPS = (20.0, 50.0, 100.0)


def lease_trunks(scenario, **tariff):
    trunks = tuple(replace(trunk, **tariff) for trunk in scenario.topology.trunks)
    return dataclasses.replace(scenario, topology=replace(scenario.topology, trunks=trunks))


@pytest.fixture
def scenario(tmp_path):
    write_scenario(scenario := lease_trunks(load_scenario("curlew-24"), lease_sizes_mbps=SIZES_MBPS), tmp_path)
    return scenario


def test_plan_charges_the_least_leases_that_cover_its_reservations(run_command, scenario, tmp_path):
    topology, output, reserved_mbps = scenario.topology, run_command("plan", tmp_path), Counter()
    sites = {node.name: topology.sites[node.site].name for node in topology.nodes}
    for link in output["links"]:
        reserved_mbps[sites[link["source"]], sites[link["target"]]] += link["reserved_mbps"]
    leased_mbps = {(lease["source_site"], lease["target_site"]): lease["leased_mbps"] for lease in output["leases"]}
    cost = sum(site.local_price_per_mbps * reserved_mbps[site.name, site.name] for site in topology.sites)
    for trunk in topology.trunks:
        key = tuple(topology.sites[site].name for site in trunk.sites)
        levels_mbps = (0, *SIZES_MBPS, *range(200, 2000, 100))
        assert leased_mbps.get(key, 0) == min(level for level in levels_mbps if level >= reserved_mbps[key])
        cost += trunk.price_per_mbps * leased_mbps.get(key, 0)
    assert output["lower_bound"] < output["lease_lower_bound"] < output["bill"]["total"] == pytest.approx(cost)


def test_plan_without_lease_columns_has_no_lease_fields(run_command):
    assert not {"leases", "lease_lower_bound"} & run_command("plan", "curlew-24").keys()


@pytest.mark.usefixtures("scenario")
def test_simulation_charges_the_leases(run_command, tmp_path):
    output = run_command("simulate", tmp_path, "--duration", 20, "--video", "vbr")
    assert (output["refusal_count"], output["late_pair_count"], output["overloaded_link_count"]) == (0, 0, 0)
    assert output["lower_bound"] < output["lease_lower_bound"] < output["bill"]["total"]
    assert output["bill_components"]["unused_lease"] > 0
    assert sum(output["bill_components"].values()) == pytest.approx(output["bill"]["total"], rel=1e-4)
    assert all(lease["reserved_mbps"] <= lease["leased_mbps"] for lease in output["leases"])


@pytest.mark.usefixtures("scenario")
def test_lower_bounds_follow_the_bitrate_factor(run_command, tmp_path):
    full, scaled = (
        run_command("simulate", tmp_path, "--duration", 2, "--video", "cbr", "--bitrate-factor", factor)
        for factor in (1, 0.3)
    )
    assert scaled["lower_bound"] == pytest.approx(0.3 * full["lower_bound"])
    assert scaled["lease_lower_bound"] < min(full["lease_lower_bound"], scaled["bill"]["total"])
