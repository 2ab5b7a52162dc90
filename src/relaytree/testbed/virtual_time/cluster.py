"""A cluster of simulated processes. It replaces the supervisor and the emulators."""

import random
import signal
from collections import Counter, deque
from pathlib import Path

import msgspec

from relaytree.controller.process.frontend import serve_frontend
from relaytree.controller.process.planner import serve_planner
from relaytree.model.topology import Topology
from relaytree.node.process import serve_node
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.config import ProcessOptions, load_tokens
from relaytree.runtime.logs import EventLog
from relaytree.testbed.cluster import provisioning
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.cluster_file import ClusterFile, ProcessRecord
from relaytree.testbed.cluster_layout import StateDirectory
from relaytree.testbed.emulator.network import EmulatedNetwork, NetworkFaults
from relaytree.testbed.virtual_time.cores import SharedCores
from relaytree.testbed.virtual_time.network import Network
from relaytree.testbed.virtual_time.scheduler import UNIX_TIME_OFFSET_S, Machine, Process

MAX_UPTIME_S = 100_000  # The monotonic clocks of two machines are unrelated.
RATE_SAMPLE_INTERVAL_S, RATE_SAMPLE_COUNT = 0.5, 5
_DESCRIPTOR_LIMIT = 1 << 30


class VirtualCluster(LocalCluster):
    """A script may change the clocks and the CPU speed of `machines` at any time."""

    def __init__(
        self,
        network: Network,
        state: StateDirectory,
        topology: Topology,
        settings: provisioning.ClusterSettings,
        seed: int,
    ) -> None:
        # The virtual network has no UDP, and the test bed publishes over HTTP.
        channels = (msgspec.structs.replace(item, input_url=None, backup_input_url=None) for item in topology.channels)
        topology = msgspec.structs.replace(topology, channels=tuple(channels))
        layout = provisioning.create_layout(topology, settings, provisioning.ADDRESS_BLOCKS[0], _DESCRIPTOR_LIMIT)
        provisioning.write_state_directory(state, topology, layout, settings)
        generator, conditions = random.Random(f"clocks {seed}"), network.conditions
        self.machines: dict[str, Machine] = {}
        cores = SharedCores(conditions.core_count, lambda: network.scheduler.now_s) if conditions.core_count else None
        records = []
        for process in layout.processes:
            if process.site is not None:
                url, site = f"http://{process.http_address}", layout.site_names[process.site]
                records.append(ProcessRecord(process.name, process.role, 0, url, None, site))
                uptime_s = generator.uniform(0, MAX_UPTIME_S)
                wall_offset_s = UNIX_TIME_OFFSET_S + generator.uniform(-1, 1) * conditions.clock_offset_ms / 1000
                machine = Machine(process.name, process, uptime_s, wall_offset_s, conditions.cpu_time_scale)
                machine.shared_cores = None if process.node is None else cores
                self.machines[process.name] = machine
        # It has no real process IDs, so it is not written: no command may use it.
        file = ClusterFile(msgspec.structs.asdict(load_tokens(state.config_directory)), records)
        super().__init__(state, topology, file)
        self._network, self._scheduler, network.paths = network, network.scheduler, EmulatedNetwork(layout)
        self._delays_ms = layout.delays_ms
        self._rate_samples: deque[tuple[float, Counter[tuple[int, int]]]] = deque(maxlen=RATE_SAMPLE_COUNT)
        self._record_rate_sample()
        self._processes = {name: self._create_process(name, is_first_start=True) for name in self.machines}

    def signal_process(self, name: str, signal_number: signal.Signals) -> None:
        self._processes[name].send_signal(signal_number)

    def is_process_running(self, name: str) -> bool:
        return self._processes[name].is_alive

    async def start_process(self, name: str) -> None:
        if not self.is_process_running(name):
            self._processes[name] = self._create_process(name, is_first_start=False)

    async def set_network_faults(self, faults: NetworkFaults) -> None:
        self._network.set_faults(faults)

    def set_site_delay(self, source_site: int, target_site: int, delay_ms: float) -> None:
        """Change the real delay in one direction. The topology keeps the declared one."""
        self._delays_ms[source_site][target_site] = delay_ms
        self._network.update_delays()

    async def fetch_link_rates(self) -> dict[tuple[int, int], float]:
        time_s, link_bytes = self._rate_samples[0]
        byte_counts = self._network.link_bytes - link_bytes
        return {link: byte_count / (self._scheduler.now_s - time_s) for link, byte_count in byte_counts.items()}

    async def describe_unexpected_exits(self) -> list[str]:
        failed_processes = [process for process in self._scheduler.processes if process.exit_error]
        return [f"{process.machine.name} exited: {process.exit_error}" for process in failed_processes]

    def read_cpu_time_s(self, name: str) -> float:
        return self._processes[name].cpu_time_s

    def sum_cpu_times_s(self) -> dict[str, float]:
        """Return the CPU time that the processes of each role have used."""
        times_s: dict[str, float] = {}
        for process in self._scheduler.processes:
            if (layout := process.machine.layout) is not None:
                times_s[layout.role] = times_s.get(layout.role, 0.0) + process.cpu_time_s
        return times_s

    def _record_rate_sample(self) -> None:
        self._rate_samples.append((self._scheduler.now_s, self._network.link_bytes.copy()))
        self._scheduler.call_at(self._scheduler.now_s + RATE_SAMPLE_INTERVAL_S, self._record_rate_sample)

    def _create_process(self, name: str, is_first_start: bool) -> Process:
        layout = self.machines[name].layout
        assert layout is not None and layout.event_log_path is not None
        addresses = layout.listen_address, layout.http_address, layout.host
        options = ProcessOptions(self.state.config_directory, name, *addresses, Path(layout.event_log_path))
        if layout.role == "planner":
            settings = msgspec.convert(layout.planner_settings, PlannerSettings)
            main = serve_planner(options, self.state.get_data_directory(name), is_first_start, settings)
        elif layout.role == "frontend":
            main = serve_frontend(options)
        else:
            main = serve_node(options, EventLog(options.event_log_path, name))
        process = Process(self._scheduler, self.machines[name], main)
        if layout.node is None:
            process.loop.add_signal_handler(signal.SIGTERM, process.task.cancel)
        return process
