"""Resolution of a command's SCENARIO argument."""

import dataclasses
from pathlib import Path

import numpy as np

from relaytree.model.errors import InputError
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import read_scenario, read_topology
from relaytree.model.topology import Topology
from relaytree.testbed.scenarios.demand import generate_demand
from relaytree.testbed.scenarios.network import generate_topology, select_metros
from relaytree.testbed.scenarios.parameters import SCENARIO_PARAMETERS, ScenarioParameters

__all__ = ["SCENARIO_PARAMETERS", "ScenarioParameters", "generate_scenario", "load_scenario", "load_topology"]


def generate_scenario(parameters: ScenarioParameters, seed: int = 1) -> Scenario:
    """Return a scenario that depends only on `parameters`, `seed` and numpy's random streams."""
    site_rng, trunk_rng, channel_rng, demand_rng = np.random.default_rng(seed).spawn(4)
    metros = select_metros(parameters.metro_count, site_rng)
    topology = generate_topology(parameters, metros, trunk_rng, channel_rng)
    return Scenario(topology, generate_demand(parameters, topology, metros, demand_rng), parameters.faults)


def load_scenario(name_or_directory: str, seed: int = 1) -> Scenario:
    """Read a directory, or generate a built-in scenario."""
    directory = _find_directory(name_or_directory)
    if directory:
        return dataclasses.replace(read_scenario(directory), name=directory.resolve().name)
    scenario = generate_scenario(SCENARIO_PARAMETERS[name_or_directory], seed)
    return dataclasses.replace(scenario, name=f"{name_or_directory} (seed {seed})")


def load_topology(name_or_directory: str) -> Topology:
    """Like `load_scenario`, but a directory needs no demand."""
    directory = _find_directory(name_or_directory)
    return read_topology(directory) if directory else load_scenario(name_or_directory).topology


def _find_directory(name_or_directory: str) -> Path | None:
    """Return None for a built-in name. A scenario directory takes precedence over a name."""
    directory = Path(name_or_directory)
    if name_or_directory in SCENARIO_PARAMETERS and not any(directory.glob("sites.csv*")):
        return None
    if not directory.is_dir():
        names = ", ".join(SCENARIO_PARAMETERS)
        raise InputError(f"scenario {name_or_directory!r} is neither a directory nor a built-in name ({names})")
    return directory
