"""The live state as a scenario, with the usage history of the latest days."""

import shutil
import tempfile
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from relaytree.controller.admin.live_demand import select_present_pairs
from relaytree.controller.admin.usage_history import UsageHistory, decode_peak_demand, format_day
from relaytree.controller.admin.usage_reports import write_samples
from relaytree.controller.report_table import DemandRows
from relaytree.model.errors import InputError
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Topology


def parse_day_count(text: str) -> int:
    try:
        day_count: int = msgspec.convert(text, Annotated[int, msgspec.Meta(ge=0)], strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"days is {text!r}; expected an integer of at least 0") from error
    return day_count


def create_scenario_archive(topology: Topology, demand: DemandRows, history: UsageHistory, day_count: int) -> bytes:
    """Return a ZIP archive of the scenario files, with `demand` at time 0, and of the last `day_count` days."""
    with tempfile.TemporaryDirectory() as directory:
        scenario_directory = Path(directory, "scenario")
        _write_demand(topology, demand, scenario_directory)
        if day_count:
            write_samples(
                history, topology, history.list_days()[-day_count:], scenario_directory / "trunk_samples.csv.gz"
            )
            for day in sorted(history.peaks)[-day_count:]:
                peak_demand = select_present_pairs(decode_peak_demand(history.peaks[day]), topology)
                _write_demand(topology, peak_demand, scenario_directory / "peaks" / format_day(day))
        return Path(shutil.make_archive(str(scenario_directory), "zip", scenario_directory)).read_bytes()


def _write_demand(topology: Topology, demand: DemandRows, directory: Path) -> None:
    rows = np.zeros(len(demand.channels), DEMAND_DTYPE)
    rows["channel"], rows["edge"], rows["viewers"] = demand
    write_scenario(Scenario(topology, rows[np.lexsort((rows["edge"], rows["channel"]))]), directory)
