"""Applying and undoing faults, which may overlap, on a local cluster."""

import asyncio
import itertools
import shutil
import signal
import time
from dataclasses import dataclass, field
from pathlib import Path

from relaytree.model.scenario import DEFAULT_SLOW_PERIOD_S, FaultAction
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.emulator.network import NetworkFaults
from relaytree.testbed.emulator.rate_limits import RateLimit
from relaytree.testbed.faults.targets import parse_trunk, resolve_target
from relaytree.testbed.faults.throttling import create_rate_limits
from relaytree.testbed.history.manifest import AppliedFault

KILL_ACTIONS = ("kill", "kill_wipe", "kill_rollback")
NETWORK_ACTIONS = ("isolate", "cut", "throttle")
_SIGNAL_DELIVERY_TIME_S = _EXIT_POLL_INTERVAL_S = 0.01


@dataclass(eq=False)
class InjectedFault:
    action: FaultAction
    target: str
    names: list[str]  # The processes to which `target` resolved.
    start_time_s: float
    end_time_s: float | None = None
    signal_intervals_s: dict[str, tuple[float, float]] = field(default_factory=dict)
    level: float | None = None
    rate_limits: list[RateLimit] = field(default_factory=list)  # Of `throttle`.
    duty_cycle_task: asyncio.Task[None] | None = None  # Of `slow`.
    is_stopping: bool = False  # Always for `pause`, and in a part of each period for `slow`.
    is_planned: bool = False


class FaultInjector:
    """A process stays killed, paused or isolated until the last such fault that covers it is undone."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._faults: list[InjectedFault] = []
        self._lock = asyncio.Lock()
        self._planners = [process.name for process in cluster.file.select_processes("planner")]
        self._disk_actions: dict[str, FaultAction] = {}  # By planner: what happens to its disk before it restarts.
        self._copied_planner: str | None = None
        self._bucket_indexes = itertools.count()

    async def resolve_target(self, target: str) -> list[str]:
        faulty_names = self._get_affected_names(*KILL_ACTIONS, "pause", "isolate", "slow")
        return await resolve_target(self._cluster, target, faulty_names)

    async def apply_fault(
        self,
        action: FaultAction,
        target: str,
        names: list[str] | None = None,
        kill_signal: signal.Signals = signal.SIGKILL,
        level: float | None = None,
        period_s: float | None = None,
    ) -> InjectedFault:
        """`names` is the result of an earlier `resolve_target(target)`, if that must not delay the fault."""
        names = await self.resolve_target(target) if names is None else names
        rate_limits = []
        if action == "throttle":
            assert level is not None
            topology, link_rates = self._cluster.topology, await self._cluster.fetch_link_rates()
            names = [node.name for node in topology.nodes if node.name in names]
            rate_limits = create_rate_limits(topology, target, names, level, link_rates, self._bucket_indexes)
        async with self._lock:
            killed_names = self._get_affected_names(*KILL_ACTIONS)
            fault = InjectedFault(
                action, target, names, time.time(), level=level, rate_limits=rate_limits, is_stopping=action == "pause"
            )
            self._faults.append(fault)
            if action in NETWORK_ACTIONS:
                await self._update_network()
                return fault
            if action == "slow":
                assert level is not None
                duty_cycle = self._run_duty_cycle(fault, level, period_s or DEFAULT_SLOW_PERIOD_S)
                fault.duty_cycle_task = asyncio.create_task(duty_cycle)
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

    async def terminate_process(self, target: str) -> InjectedFault:
        """Send SIGTERM and wait for the exit. Other faults affect the process until then. `undo_fault` restarts it."""
        (name,) = await self.resolve_target(target)
        start_time_s = time.time()
        self._cluster.signal_process(name, signal.SIGTERM)
        try:
            while self._cluster.is_process_running(name):
                await asyncio.sleep(_EXIT_POLL_INTERVAL_S)
        finally:  # The run may end first.
            intervals_s = {name: (start_time_s, time.time())}
            fault = InjectedFault("kill", target, [name], start_time_s, None, intervals_s, is_planned=True)
            self._faults.append(fault)
        return fault

    async def undo_fault(self, fault: InjectedFault) -> None:
        async with self._lock:
            fault.end_time_s = time.time()
            if fault.duty_cycle_task is not None:
                fault.duty_cycle_task.cancel()
            if fault.action in NETWORK_ACTIONS:
                await self._update_network()
            else:
                killed_names = self._get_affected_names(*KILL_ACTIONS)
                for name in (name for name in fault.names if name not in killed_names):
                    if fault.action in KILL_ACTIONS:
                        await self._restart_process(name)
                    self._update_run_states([name])
            fault.end_time_s = time.time()

    async def copy_planner_disks(self) -> None:
        """Take the copies that `kill_rollback` restores. Each planner is stopped while its files are copied."""
        async with self._lock:
            for name in self._planners:
                self._copied_planner = name
                self._update_run_states([name])
                await asyncio.sleep(_SIGNAL_DELIVERY_TIME_S)
                _replace_directory(self._get_copy_directory(name), self._cluster.state.get_data_directory(name))
                self._copied_planner = None
                self._update_run_states([name])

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
                trunk=parse_trunk(self._cluster.topology, fault.target) if fault.target.startswith("trunk:") else None,
                signal_intervals_s=fault.signal_intervals_s,
                level=fault.level,
                is_planned=fault.is_planned,
            )
            for fault in self._faults
        ]

    def _select_active_faults(self, *actions: str) -> list[InjectedFault]:
        return [fault for fault in self._faults if fault.end_time_s is None and fault.action in actions]

    def _get_affected_names(self, *actions: str) -> set[str]:
        return {name for fault in self._select_active_faults(*actions) for name in fault.names}

    async def _run_duty_cycle(self, fault: InjectedFault, level: float, period_s: float) -> None:
        """Timers fire late, so each stop is proportional to the time for which the processes really ran."""
        run_time_s = level * period_s
        while True:
            fault.is_stopping = True
            self._update_run_states(fault.names)
            await asyncio.sleep(min(run_time_s / level, 2 * period_s) * (1 - level))
            fault.is_stopping, resume_time_s = False, time.monotonic()
            self._update_run_states(fault.names)
            await asyncio.sleep(resume_time_s + level * period_s - time.monotonic())
            run_time_s = time.monotonic() - resume_time_s

    def _update_run_states(self, names: list[str]) -> None:
        """Stop each of `names` that any fault stops now, and continue the others."""
        faults = self._select_active_faults("pause", "slow")
        stopped_names = {self._copied_planner, *(name for each in faults if each.is_stopping for name in each.names)}
        for name in set(names) - self._get_affected_names(*KILL_ACTIONS):
            self._cluster.signal_process(name, signal.SIGSTOP if name in stopped_names else signal.SIGCONT)

    async def _update_network(self) -> None:
        groups: list[frozenset[str]] = []
        for fault in self._select_active_faults("isolate"):
            # The processes of an isolated site still reach each other.
            is_site = fault.target.startswith("site:")
            groups += [frozenset(fault.names)] if is_site else [frozenset([name]) for name in fault.names]
        trunks = [parse_trunk(self._cluster.topology, fault.target) for fault in self._select_active_faults("cut")]
        limits = [limit for fault in self._select_active_faults("throttle") for limit in fault.rate_limits]
        await self._cluster.set_network_faults(NetworkFaults(tuple(groups), tuple(trunks), tuple(limits)))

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
