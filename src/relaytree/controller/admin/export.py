"""The live state as a scenario."""

import shutil
import tempfile
from pathlib import Path

import numpy as np

from relaytree.controller.report_table import DemandRows
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Topology


def create_scenario_archive(topology: Topology, demand: DemandRows) -> bytes:
    """Return a ZIP archive of the scenario files, with `demand` at time 0."""
    rows = np.zeros(len(demand.channels), DEMAND_DTYPE)
    rows["channel"], rows["edge"], rows["viewers"] = demand
    with tempfile.TemporaryDirectory() as directory:
        scenario_directory = Path(directory, "scenario")
        write_scenario(Scenario(topology, rows[np.lexsort((rows["edge"], rows["channel"]))]), scenario_directory)
        return Path(shutil.make_archive(str(scenario_directory), "zip", scenario_directory)).read_bytes()
