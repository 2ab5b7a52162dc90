"""Runs with valid input that the built-in scenarios do not have."""

import dataclasses
import resource
import subprocess

from msgspec.structs import replace

from relaytree.model.scenario_files import write_scenario
from tests.support.cluster import RELAYTREE_COMMAND, create_scenario

NAME_PREFIXES = ("../", "=1 ", "<b>[/red]?#%20", "東京" * 40)


def rename_items(items: tuple) -> tuple:
    return tuple(
        replace(item, name=f"{NAME_PREFIXES[index % len(NAME_PREFIXES)]}{index}") for index, item in enumerate(items)
    )


def test_run_passes_with_any_names_and_1024_descriptors(tmp_path):
    scenario = create_scenario()
    topology = scenario.topology
    renamed_items = {field: rename_items(getattr(topology, field)) for field in ("sites", "nodes", "channels")}
    write_scenario(dataclasses.replace(scenario, topology=replace(topology, **renamed_items)), tmp_path / "scenario")
    result = subprocess.run(
        [*RELAYTREE_COMMAND, "run", tmp_path / "scenario", "--duration", "2", "--output-directory", tmp_path / "run"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024)),
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert "PASSED" in result.stdout
