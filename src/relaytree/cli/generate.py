"""`relaytree generate`."""

import filecmp
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from relaytree.model.errors import InputError
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import list_scenario_files, write_scenario
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, generate_scenario

_NAMES = ", ".join(SCENARIO_PARAMETERS)


def command(
    name: Annotated[str, typer.Argument(help=f"One of {_NAMES}.")],
    directory: Annotated[Path, typer.Argument(file_okay=False, help="Receives the CSV files; created if missing.")],
    seed: Annotated[int, typer.Option(min=0, help="Seed of prices, channels and demand.")] = 1,
    is_forced: Annotated[bool, typer.Option("--force", help="Replace another scenario's files.")] = False,
) -> None:
    """Write a built-in scenario as CSV files."""
    if name not in SCENARIO_PARAMETERS:
        raise InputError(f"unknown scenario {name!r}; expected one of {_NAMES}")
    scenario = generate_scenario(SCENARIO_PARAMETERS[name], seed)
    if not is_forced and (path := _find_differing_file(scenario, directory)):
        raise InputError(f"{path} exists and differs from scenario {name}; choose another directory, or give --force")
    write_scenario(scenario, directory)
    topology = scenario.topology
    print(
        f"{directory}: {len(topology.sites)} sites, {len(topology.nodes)} nodes, {len(topology.trunks)} trunks, "
        f"{len(topology.channels)} channels, {len(scenario.demand)} demand rows, {len(scenario.faults)} faults"
    )


def _find_differing_file(scenario: Scenario, directory: Path) -> Path | None:
    """Return a file whose content would be lost by writing `scenario` to `directory`."""
    if not (names := [path.name for path in list_scenario_files(directory)]):
        return None
    with tempfile.TemporaryDirectory() as new_directory:
        write_scenario(scenario, Path(new_directory))
        equal_names = filecmp.cmpfiles(directory, new_directory, names, shallow=False)[0]
    return next((directory / name for name in names if name not in equal_names), None)
