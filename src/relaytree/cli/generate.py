"""`relaytree generate`."""

from pathlib import Path
from typing import Annotated

import typer

from relaytree.model.errors import InputError
from relaytree.model.scenario_files import write_scenario
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, generate_scenario

_NAMES = ", ".join(SCENARIO_PARAMETERS)


def command(
    name: Annotated[str, typer.Argument(help=f"One of {_NAMES}.")],
    directory: Annotated[Path, typer.Argument(file_okay=False, help="Receives the CSV files; created if missing.")],
    seed: Annotated[int, typer.Option(min=0, help="Seed of prices, channels and demand.")] = 1,
) -> None:
    """Write a built-in scenario as CSV files."""
    if name not in SCENARIO_PARAMETERS:
        raise InputError(f"unknown scenario {name!r}; expected one of {_NAMES}")
    scenario = generate_scenario(SCENARIO_PARAMETERS[name], seed)
    write_scenario(scenario, directory)
    topology = scenario.topology
    print(
        f"{directory}: {len(topology.sites)} sites, {len(topology.nodes)} nodes, {len(topology.trunks)} trunks, "
        f"{len(topology.channels)} channels, {len(scenario.demand)} demand rows, {len(scenario.faults)} faults"
    )
