"""The planning worker: a child process of each planner replica that runs the calls which `WorkerProcess` sends.

The parent imports this module too. Only the worker imports the engine, because loading numba takes seconds on a busy
machine, and a restarted replica must vote before that.
"""

import gc
import importlib
import os
import pickle
import queue
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from typing import TYPE_CHECKING, NamedTuple

import msgspec
import numpy as np

from relaytree.controller.lifecycle import reduce_garbage_collection
from relaytree.controller.planner.report_queue import ReportBatch
from relaytree.model.credentials import Credential
from relaytree.model.directives import Directives
from relaytree.model.errors import InputError
from relaytree.model.origin_assignment import SuccessorStatus
from relaytree.model.plan import Plan, create_empty_plan
from relaytree.model.plan_delta import apply_delta, compute_delta, decode_delta, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Topology
from relaytree.planning.result import DelayedPath, DrainProgress
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.process_control import ignore_group_signals, retain_freed_memory, set_parent_death_signal

if TYPE_CHECKING:
    from relaytree.planning.engine import PlanningEngine

_report_decoder = msgspec.msgpack.Decoder(NodeReport)


@dataclass
class PlanningInputs:
    """What changed since the previous step."""

    reports: ReportBatch | None = None
    lost: tuple[frozenset[int], frozenset[tuple[int, int]]] | None = None
    origin_incarnations: dict[int, int] = field(default_factory=dict)
    is_epoch_required: bool = False
    is_verdict_likely: bool = False
    credentials: tuple[Credential, ...] = ()
    partitioned_nodes: frozenset[int] = frozenset()
    crashed_nodes: frozenset[int] = frozenset()
    dead_links: frozenset[tuple[int, int]] = frozenset()
    successor_status: SuccessorStatus = field(default_factory=SuccessorStatus)
    delay_results: dict[DelayedPath, bool] = field(default_factory=dict)  # From `DelayChecks.check_paths`.
    unix_time_offset_s: float = field(default_factory=lambda: time.time() - time.monotonic())
    lease_clock_step_s: float = 0.0  # From `LeaseClock.compute_step_s`.


class StepResult(NamedTuple):
    entry: bytes | None  # The next epoch.
    delay_s: float  # Until the next step is due, if no input arrives.
    switchover_trunks: frozenset[tuple[int, int]] = frozenset()  # To be probed for `PlanningInputs.successor_status`.
    delayed_paths: frozenset[DelayedPath] = frozenset()  # To be probed for `PlanningInputs.delay_results`.


class WorkerState:
    """The first argument of every call. A follower's `engine` only follows the saved plan.

    Calls are its methods, because no epoch is planned while the worker imports the module of any other function.
    """

    def __init__(self) -> None:
        self.settings = PlannerSettings()
        self.plan: Plan | None = None  # The latest saved plan, or on the leader the one that is being saved.
        self.engine: PlanningEngine | None = None

    def initialize(self, settings: PlannerSettings) -> None:
        from relaytree.planning.engine import compile_kernels

        self.settings = settings
        compile_kernels()
        retain_freed_memory()
        reduce_garbage_collection()

    def apply_entries(self, entries: list[bytes], reports: ReportBatch | None = None) -> bool:
        """Advance `plan`, and with it a follower's engine. Returns whether there is an engine for the new plan."""
        deltas = list(map(decode_delta, entries))
        for delta in deltas:
            self.plan = apply_delta(self.plan, delta, overwrite_routes=True)
        if self.engine is not None and any(delta.is_snapshot for delta in deltas):
            self.stop_engine()  # `reports` may have indexes that its topology lacks.
        if self.engine is not None and self.plan is not None:
            self._feed_reports(self.engine, reports)
            self.engine.set_unix_time_offset(time.time() - time.monotonic())
            if not self.engine.follow_plan(self.plan, deltas, time.monotonic()):
                self.stop_engine()
        return self.engine is not None

    def create_first_plan(self, topology: Topology) -> None:
        self.plan = create_empty_plan(topology)

    def start_engine(self, reports: ReportBatch | None = None) -> None:
        """Continue from `plan`, with the latest snapshot of each node."""
        from relaytree.planning.engine import PlanningEngine

        assert self.plan is not None
        self.engine = PlanningEngine(self.plan, self.settings)
        self._feed_reports(self.engine, reports)

    def stop_engine(self) -> None:
        self.engine = None
        gc.collect()  # An engine between two steps is part of a reference cycle, and its tables take gigabytes.

    def close_origins(self, origins: frozenset[int]) -> None:
        if self.engine is not None:
            self.engine.close_origins(origins)

    def apply_change(self, topology: Topology | None, directives: Directives) -> None:
        if self.engine is None:
            raise InputError("the planner stopped leading before the change; nothing was saved")
        if topology is not None:
            self.engine.set_topology(topology)
        self.engine.set_directives(directives)

    def get_drain_progress(self) -> DrainProgress | None:
        return None if self.engine is None else self.engine.get_drain_progress()

    def run_step(self, inputs: PlanningInputs) -> StepResult:
        engine, entry = self.engine, None
        assert engine is not None and self.plan is not None
        engine.set_successor_status(inputs.successor_status)
        engine.record_delay_results(inputs.delay_results)
        self._feed_reports(engine, inputs.reports)
        engine.add_credentials(inputs.credentials)
        if inputs.lost is not None:
            engine.set_lost(*inputs.lost)
        engine.set_crashed_nodes(inputs.crashed_nodes)
        engine.set_dead_links(inputs.dead_links)
        engine.set_partitioned_nodes(inputs.partitioned_nodes)
        for node, incarnation in inputs.origin_incarnations.items():
            engine.register_origin(node, incarnation)
        if inputs.is_epoch_required:
            engine.request_epoch()
        engine.set_verdict_likely(inputs.is_verdict_likely, time.monotonic())
        engine.set_unix_time_offset(inputs.unix_time_offset_s)
        engine.shift_lease_times(inputs.lease_clock_step_s)
        result = engine.compute_plan(time.monotonic())
        if result is not None:
            delta = compute_delta(self.plan, result.plan)
            statistics = msgspec.to_builtins(result.statistics, enc_hook=np.generic.item)
            delta = msgspec.structs.replace(
                delta,
                rerouted_nodes=result.rerouted_nodes,
                urgent_nodes=result.urgent_nodes,
                confirming_nodes=result.confirming_nodes,
                time_s=time.time(),
                statistics=statistics,
            )
            entry = encode_delta(delta)
            self.plan = result.plan
        # The next step follows an epoch at once, and with many moves the deadline would delay the entry by a tenth.
        delay_s = max(0.0, engine.get_deadline_s() - time.monotonic()) if entry is None else 0.0
        return StepResult(entry, delay_s, engine.find_switchover_trunks(), engine.find_delayed_paths())

    @staticmethod
    def _feed_reports(engine: "PlanningEngine", reports: ReportBatch | None) -> None:
        """Demand goes first, because the engine judges a blocked channel by it."""
        if reports is None:
            return
        if len(reports.demand.channels):
            engine.update_demand(*reports.demand)
        engine.handle_acknowledgements(reports.acknowledgements)
        for report in map(_report_decoder.decode, reports.encoded_reports):
            engine.handle_report(report)


def serve_calls(connection: Connection) -> None:
    """Answer each call with (result, None) or (None, InputError). Any other exception ends the process."""
    calls: queue.SimpleQueue[bytes] = queue.SimpleQueue()

    def receive_calls() -> None:
        """End the process as soon as the parent is gone, also in the middle of a call."""
        try:
            while True:
                calls.put(connection.recv_bytes())
        finally:
            os._exit(0)

    threading.Thread(target=receive_calls, daemon=True).start()
    state = WorkerState()
    while True:
        function: Callable[..., object]
        function, arguments = pickle.loads(calls.get())
        try:
            connection.send((function(state, *arguments), None))
        except InputError as error:
            connection.send((None, error))


def main() -> None:
    set_parent_death_signal()
    ignore_group_signals()
    reduce_garbage_collection()  # Collections otherwise take a tenth of the time in which numba loads.
    importlib.import_module("relaytree.planning.engine")  # The parent may still be starting.
    serve_calls(Connection(int(sys.argv[1])))
