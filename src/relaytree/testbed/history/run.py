"""A run directory as a whole."""

from dataclasses import dataclass
from pathlib import Path

from relaytree.model.errors import InputError
from relaytree.model.json_files import read_json_file
from relaytree.model.scenario import Scenario
from relaytree.model.scenario_files import read_scenario
from relaytree.testbed.history.clients import WorkerHistory
from relaytree.testbed.history.events import Event, read_event_logs
from relaytree.testbed.history.manifest import AppliedFault, RunManifest, read_applied_faults, read_manifest


@dataclass(frozen=True)
class RunHistory:
    """Everything but the binary tables, which are large and are read one file at a time."""

    directory: Path
    manifest: RunManifest
    scenario: Scenario
    faults: list[AppliedFault]
    events: dict[str, list[Event]]  # By process.
    workers: dict[str, WorkerHistory]
    node_indexes: dict[str, int]

    def select_events(self, kind: str) -> list[Event]:
        """Return all processes' events of one kind, sorted by time."""
        events = [event for process_events in self.events.values() for event in process_events if event.event == kind]
        return sorted(events, key=lambda event: event.time_s)


def read_run_history(directory: Path) -> RunHistory:
    manifest = read_manifest(directory)
    scenario = read_scenario(directory / "scenario")
    history = RunHistory(
        directory=directory,
        manifest=manifest,
        scenario=scenario,
        faults=sorted(read_applied_faults(directory), key=lambda fault: fault.start_time_s),
        events=read_event_logs(directory),
        workers={
            path.stem: read_json_file(path, WorkerHistory, "run")
            for path in sorted((directory / "load").glob("*.json"))
        },
        node_indexes={node.name: index for index, node in enumerate(scenario.topology.nodes)},
    )
    _validate_names(history)
    return history


def _validate_names(history: RunHistory) -> None:
    """Reject a directory whose files belong to different scenarios."""
    topology = history.scenario.topology
    known_names = {"", *(item.name for items in (topology.sites, topology.nodes, topology.channels) for item in items)}
    names_by_file = {"faults.json": {name for fault in history.faults for name in (*fault.nodes, *(fault.trunk or ()))}}
    for process, events in history.events.items():
        names = {name for event in events for name in (event.channel, event.parent, event.child)}
        names.update(name for event in events for link in event.links for name in link[:2])
        names_by_file[f"events/{process}.jsonl"] = names
    for file_name, names in names_by_file.items():
        if unknown_names := names - known_names:
            raise InputError(f"{history.directory / file_name}: {min(unknown_names)!r} is not in the run's scenario")
