"""Applying and undoing faults, which may overlap, on a local cluster."""

import asyncio
import shutil
import signal
import time
from dataclasses import dataclass, field
from pathlib import Path

from relaytree.model.scenario import FaultAction
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.emulator.network import Partitions
from relaytree.testbed.faults.targets import parse_trunk, resolve_target
from relaytree.testbed.history.manifest import AppliedFault

KILL_ACTIONS = ("kill", "kill_wipe", "kill_rollback")
_SIGNAL_DELIVERY_TIME_S = 0.01


@dataclass(eq=False)
class InjectedFault:
    action: FaultAction
    target: str
    names: list[str]  # The processes to which `target` resolved.
    start_time_s: float
    end_time_s: float | None = None
    signal_intervals_s: dict[str, tuple[float, float]] = field(default_factory=dict)


class FaultInjector:
    """A process stays killed, paused or isolated until the last such fault that covers it is undone."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._faults: list[InjectedFault] = []
        self._lock = asyncio.Lock()
        self._planners = [process.name for process in cluster.file.select_processes("planner")]
        self._disk_actions: dict[str, FaultAction] = {}  # By planner: what happens to its disk before it restarts.

    async def resolve_target(self, target: str) -> list[str]:
        return await resolve_target(self._cluster, target, self._get_affected_names(*KILL_ACTIONS, "pause", "isolate"))

    async def apply_fault(
        self,
        action: FaultAction,
        target: str,
        names: list[str] | None = None,
        kill_signal: signal.Signals = signal.SIGKILL,
    ) -> InjectedFault:
        """`names` is the result of an earlier `resolve_target(target)`, if that must not delay the fault."""
        names = await self.resolve_target(target) if names is None else names
        async with self._lock:
            killed_names = self._get_affected_names(*KILL_ACTIONS)
            fault = InjectedFault(action, target, names, time.time())
            self._faults.append(fault)
            if action in ("isolate", "cut"):
                await self._update_partitions()
                return fault
            for name in names:
                if name not in killed_names:
                    signal_time_s = time.time()
                    self._cluster.signal_process(name, signal.SIGSTOP if action == "pause" else kill_signal)
                    if kill_signal != signal.SIGTERM:  # After SIGTERM, a node forwards until its children have moved.
                        fault.signal_intervals_s[name] = signal_time_s, time.time()
                if action in ("kill_wipe", "kill_rollback") and name in self._planners:
                    self._disk_actions[name] = action
            return fault

    async def undo_fault(self, fault: InjectedFault) -> None:
        async with self._lock:
            fault.end_time_s = time.time()
            if fault.action in ("isolate", "cut"):
                await self._update_partitions()
            else:
                killed_names, paused_names = self._get_affected_names(*KILL_ACTIONS), self._get_affected_names("pause")
                for name in (name for name in fault.names if name not in killed_names):
                    if fault.action in KILL_ACTIONS:
                        await self._restart_process(name)
                    self._cluster.signal_process(name, signal.SIGSTOP if name in paused_names else signal.SIGCONT)
            fault.end_time_s = time.time()

    async def copy_planner_disks(self) -> None:
        """Take the copies that `kill_rollback` restores. Each planner is stopped while its files are copied."""
        async with self._lock:
            for name in self._planners:
                is_running = name not in self._get_affected_names(*KILL_ACTIONS, "pause")
                if is_running:
                    self._cluster.signal_process(name, signal.SIGSTOP)
                await asyncio.sleep(_SIGNAL_DELIVERY_TIME_S)
                _replace_directory(self._get_copy_directory(name), self._cluster.state.get_data_directory(name))
                if is_running:
                    self._cluster.signal_process(name, signal.SIGCONT)

    def list_applied_faults(self) -> list[AppliedFault]:
        node_names = {node.name for node in self._cluster.topology.nodes}
        return [
            AppliedFault(
                fault.action,
                fault.target,
                fault.start_time_s,
                fault.end_time_s,
                nodes=tuple(name for name in fault.names if name in node_names),
                planners=tuple(name for name in fault.names if name in self._planners),
                trunk=parse_trunk(self._cluster.topology, fault.target) if fault.action == "cut" else None,
                signal_intervals_s=fault.signal_intervals_s,
            )
            for fault in self._faults
        ]

    def _select_active_faults(self, *actions: str) -> list[InjectedFault]:
        return [fault for fault in self._faults if fault.end_time_s is None and fault.action in actions]

    def _get_affected_names(self, *actions: str) -> set[str]:
        return {name for fault in self._select_active_faults(*actions) for name in fault.names}

    async def _update_partitions(self) -> None:
        groups: list[frozenset[str]] = []
        for fault in self._select_active_faults("isolate"):
            # The processes of an isolated site still reach each other.
            is_site = fault.target.startswith("site:")
            groups += [frozenset(fault.names)] if is_site else [frozenset([name]) for name in fault.names]
        trunks = [parse_trunk(self._cluster.topology, fault.target) for fault in self._select_active_faults("cut")]
        await self._cluster.set_partitions(Partitions(tuple(groups), tuple(trunks)))

    async def _restart_process(self, name: str) -> None:
        if (disk_action := self._disk_actions.pop(name, None)) is not None:
            copy_directory = self._get_copy_directory(name) if disk_action == "kill_rollback" else None
            _replace_directory(self._cluster.state.get_data_directory(name), copy_directory)
        await self._cluster.start_process(name)

    def _get_copy_directory(self, name: str) -> Path:
        return self._cluster.state.get_data_directory(f"{name}.copy")


def _replace_directory(directory: Path, source_directory: Path | None) -> None:
    """Leave `directory` empty if `source_directory` is None."""
    shutil.rmtree(directory, ignore_errors=True)
    if source_directory is None:
        directory.mkdir(mode=0o700)
    else:
        shutil.copytree(source_directory, directory)
