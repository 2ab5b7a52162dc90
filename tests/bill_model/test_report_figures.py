"""The figures of `simulate` and `compare` in unusual scenarios."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.errors import InputError
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.pages.panels import format_number
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.bill_model.comparison import compare_policies
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.html_reports import render_simulation_report
from relaytree.testbed.video.settings import VideoSettings
from tests.support.cluster import run_command
from tests.support.plans import create_topology

TOPOLOGY = create_topology((1, 1), channel_count=2)
DEMAND = np.array([(0, 0, 1, 5), (0, 1, 1, 1)], DEMAND_DTYPE)


def test_metro_bound_covers_only_the_served_viewers():
    channels = TOPOLOGY.channels[0], replace(TOPOLOGY.channels[1], bitrate_kbps=16_000.0)
    topology = replace(TOPOLOGY, channels=channels, trunks=(replace(TOPOLOGY.trunks[0], capacity_mbps=10.0),))
    report = simulate_scenario(Scenario(topology, DEMAND), SimulationSettings(10, is_steered=True))
    assert report.refusal_count == 1
    assert report.metro_lower_bound == pytest.approx(report.lower_bound)
    assert 0 < report.metro_lower_bound < report.bill.total


def test_page_shows_overloaded_links_and_no_count_of_unchecked_delays():
    page = render_simulation_report(
        simulate_scenario(Scenario(TOPOLOGY, DEMAND), SimulationSettings(2, delay_check_count=0)), "", VideoSettings()
    )
    assert "not checked" in page and "Overloaded links" in page


@pytest.mark.parametrize("topology", [create_topology((1, 1), channel_count=0), create_topology((1, 0))])
def test_comparison_without_channels_or_edges_names_the_cause(topology):
    with pytest.raises(InputError, match="one channel and one edge"):
        compare_policies(Scenario(topology, DEMAND[:0]), SimulationSettings(2), PlannerSettings(), 1, print)


def test_simulation_of_no_duration_shows_no_delays(tmp_path):
    write_scenario(Scenario(TOPOLOGY, DEMAND), tmp_path)
    result = run_command("simulate", tmp_path, "--duration", 0)
    assert "delays were not measured" in result.stdout and "frame delay" not in result.stdout, result.stderr


def test_page_names_its_scenario_and_video_and_has_the_parts_of_the_bill(tmp_path):
    (directory := tmp_path / "evening").mkdir()
    write_scenario(Scenario(TOPOLOGY, DEMAND), directory)
    run_command("simulate", directory, "--duration", 2, "--video", "cbr", "--output", tmp_path / "result.json")
    page, report = (tmp_path / "result.html").read_text(), json.loads((tmp_path / "result.json").read_text())
    assert "<h1>relaytree simulate: evening, cbr video, 2 s</h1>" in page
    for cost in (report["bill"]["origin"], *report["bill_components"].values()):
        assert f"<td>{format_number(cost)}</td>" in page


@pytest.mark.parametrize(("duration_s", "demand"), [(0, DEMAND), (2, DEMAND[:0])])
def test_report_without_a_delivered_frame_has_no_delays(duration_s, demand):
    report = simulate_scenario(Scenario(TOPOLOGY, demand), SimulationSettings(duration_s))
    assert report.delay_checks == [] and "not checked" in render_simulation_report(report, "", VideoSettings())
