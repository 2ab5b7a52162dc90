"""The search over seeds."""

import json
from dataclasses import replace
from functools import partial
from typing import get_args

import numpy as np
import pytest

from relaytree.model.errors import InputError
from relaytree.model.scenario import FaultAction, OperationAction
from relaytree.model.scenario_files import read_scenario
from relaytree.node.core.links.shaper import Shaper
from relaytree.testbed.checker.violations import Kind, Violation
from relaytree.testbed.progress import Progress
from relaytree.testbed.search.reduction import reduce_run
from relaytree.testbed.search.runs import draw_run, select_excluded_features
from relaytree.testbed.search.seeds import Search
from relaytree.testbed.search.storage import store_run
from relaytree.testbed.virtual_time.conditions import Conditions
from relaytree.testbed.virtual_time.launcher import run_on_virtual_time
from tests.support.cluster import run_command
from tests.support.virtual_time import play_stored_run


async def remove_rate_limits(run):
    set_rate = Shaper.set_rate
    Shaper.set_rate = lambda shaper, rate, *arguments: set_rate(shaper, 10 * rate, *arguments)


def draw_stalls(seed, script=None):
    return replace(draw_run(seed, 12, select_excluded_features(["stall"], ["traits"])), script=script)


@pytest.mark.parametrize(("script", "is_limit_broken"), [(None, False), (remove_rate_limits, True)])
def test_search_finds_a_removed_safety_rule(tmp_path, script, is_limit_broken):
    search = Search(partial(draw_stalls, script=script), tmp_path, 3, Progress())
    search.play_seeds(range(1, 4))
    seeds = [result.seed for result in search.results if Kind.BYTE_LIMIT in result.violation_counts]
    assert bool(seeds) == is_limit_broken
    assert all((tmp_path / str(seed) / "scenario" / "options.txt").exists() for seed in seeds)


def test_stored_run_repeats_the_report_and_the_histories_of_its_seed(tmp_path, monkeypatch):
    run = replace(draw_run(9, 14), conditions=Conditions(True, 5, 300, 3))
    assert run.scenario.faults and run.scenario.operations
    run_on_virtual_time(run, tmp_path / "drawn")
    store_run(run, tmp_path / "scenario")
    monkeypatch.setenv("PYTHONHASHSEED", "123")
    play_stored_run(tmp_path / "scenario", tmp_path / "repetition")
    for name in ("report.json", "links/network.bin", "load/local-viewers-0.received"):
        assert (tmp_path / "drawn" / name).read_bytes() == (tmp_path / "repetition" / name).read_bytes(), name


def test_seeds_draw_every_action_and_valid_scenarios(tmp_path):
    actions = set()
    for run in (draw_run(seed, 30) for seed in range(60)):
        store_run(run, tmp_path)
        scenario = read_scenario(tmp_path)
        for field in ("topology", "faults", "operations"):
            assert getattr(scenario, field) == getattr(run.scenario, field)
        assert np.array_equal(scenario.demand, run.scenario.demand)
        actions.update(row.action for row in scenario.faults + scenario.operations)
    assert actions == {*get_args(FaultAction), *get_args(OperationAction)}


def test_excluded_features_are_not_drawn():
    runs = [draw_run(seed, 30, select_excluded_features(["cut", "drain"], ["traits"])) for seed in range(20)]
    assert {row.action for run in runs for row in run.scenario.faults + run.scenario.operations} == {"cut", "drain"}
    assert {run.conditions for run in runs} == {Conditions()}


def test_reduction_keeps_only_the_causes_of_the_violation(tmp_path):
    run = replace(draw_run(9, 30), conditions=Conditions(True, 5, 300, 3))
    fault, operation = run.scenario.faults[1], run.scenario.operations[1]
    violation = Violation(Kind.GAP, max(fault.time_s, operation.time_s) + 1, "", "")

    def play_run(candidate):
        has_causes = fault in candidate.scenario.faults and operation in candidate.scenario.operations
        is_failed = has_causes and candidate.conditions.jitter_ms and len(candidate.scenario.demand)
        return [violation] if is_failed else [Violation(Kind.STALL, 0, "another failure", "")]

    reduced_run, _ = reduce_run(run, violation, lambda candidates: list(map(play_run, candidates)))
    store_run(reduced_run, tmp_path)
    scenario = read_scenario(tmp_path)
    assert (scenario.faults, scenario.operations) == ((fault,), (operation,))
    assert len(scenario.demand) == len(scenario.topology.channels) == 1
    assert reduced_run.conditions == Conditions(jitter_ms=5)
    assert violation.time_s < reduced_run.settings.duration_s < violation.time_s + 4


def test_command_reports_passed_seeds_and_keeps_no_history(tmp_path):
    options = "--seed-count", 2, "--duration", 2, "--exclude", "traits"
    result = run_command("search", "--output-directory", tmp_path, *options)
    assert (result.returncode, result.stdout) == (0, "0 of 2 seeds failed.\n"), result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["search.json"]
    assert [row["seed"] for row in json.loads((tmp_path / "search.json").read_text())] == [1, 2]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--only", "ring"], "--only is 'ring'"),
        (["--exclude", "shapes"], "no shape"),
        (["--duration", "nan"], "is nan"),
    ],
)
def test_invalid_options_are_rejected(tmp_path, options, message):
    result = run_command("search", "--output-directory", tmp_path, *options)
    assert result.returncode == 2 and message in result.stderr


def test_search_deletes_no_directory_of_the_user(tmp_path):
    (tmp_path / "1").mkdir()
    with pytest.raises(InputError, match="not part of a search"):
        Search(draw_stalls, tmp_path, 1, Progress())
