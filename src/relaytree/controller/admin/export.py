"""The live state as a scenario, with the usage history of the latest days."""

import csv
import shutil
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from relaytree.controller.admin.live_demand import select_present_pairs
from relaytree.controller.admin.usage_history import UsageHistory, decode_peak_demand, format_day
from relaytree.controller.admin.usage_reports import write_samples
from relaytree.controller.report_table import DemandRows
from relaytree.model.csv_table import escape_cell
from relaytree.model.errors import InputError
from relaytree.model.plan import compute_pair_keys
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
                peak_directory = scenario_directory / "peaks" / format_day(day)
                peak_demand = _replace_removed_edges(decode_peak_demand(history.peaks[day]), topology)
                _write_demand(topology, present_demand := select_present_pairs(peak_demand, topology), peak_directory)
                _write_omitted_pairs(topology, peak_demand, present_demand, peak_directory / "omitted.csv")
        return Path(shutil.make_archive(str(scenario_directory), "zip", scenario_directory)).read_bytes()


def _replace_removed_edges(demand: DemandRows, topology: Topology) -> DemandRows:
    """Move the viewers of each removed edge to the present edge of its site that has the fewest pairs, if any."""
    nodes, pair_counts = topology.nodes, np.bincount(demand.edges, minlength=len(topology.nodes))
    successors, edges_by_site = np.arange(len(pair_counts)), defaultdict[int, list[int]](list)
    for index, node in enumerate(nodes):
        if node.role == "edge" and not node.is_removed:
            edges_by_site[node.site].append(index)
    for index, node in enumerate(nodes):
        if node.is_removed and pair_counts[index] and (edges := edges_by_site[node.site]):
            successors[index] = edges[pair_counts[edges].argmin()]
            pair_counts[successors[index]] += pair_counts[index]
    keys, rows = np.unique(compute_pair_keys(demand.channels, successors[demand.edges]), return_inverse=True)
    columns = *np.divmod(keys, 1 << 16), np.bincount(rows, demand.viewer_counts)
    return DemandRows(*(column.astype(np.int32) for column in columns))


def _write_omitted_pairs(topology: Topology, demand: DemandRows, present_demand: DemandRows, path: Path) -> None:
    """Write the pairs of `demand` that `present_demand` lacks, if any."""
    keys, present_keys = (compute_pair_keys(each.channels, each.edges) for each in (demand, present_demand))
    if rows := np.transpose(demand)[~np.isin(keys, present_keys)].tolist():
        with path.open("w", newline="", encoding="utf-8") as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(("channel", "edge", "viewers"))
            for channel, edge, viewer_count in rows:
                names = topology.channels[channel].name, topology.nodes[edge].name
                writer.writerow((*map(escape_cell, names), viewer_count))


def _write_demand(topology: Topology, demand: DemandRows, directory: Path) -> None:
    rows = np.zeros(len(demand.channels), DEMAND_DTYPE)
    rows["channel"], rows["edge"], rows["viewers"] = demand
    write_scenario(Scenario(topology, rows[np.lexsort((rows["edge"], rows["channel"]))]), directory)
