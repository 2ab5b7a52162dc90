"""One emulator process. It serves the advertised addresses of an equal share of the cluster's processes."""

import asyncio
import contextlib
import gc
import signal
import time
from collections import Counter, deque
from pathlib import Path

import uvloop
from aiohttp import web

from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.config import load_config
from relaytree.runtime.http import HttpServer, create_json_response, read_json_body
from relaytree.runtime.logs import configure_logging
from relaytree.testbed.cluster_layout import ProcessLayout, StateDirectory
from relaytree.testbed.emulator.network import EmulatedNetwork, NetworkFaults
from relaytree.testbed.emulator.proxy import DelayProxy
from relaytree.testbed.emulator.rate_limits import SharedBuckets
from relaytree.testbed.history.lag import record_scheduling_lag
from relaytree.testbed.history.tables import LINK_BYTES

MIN_TICK_S = 0.001
# A tick adds up to twice its duration to a hop. Beyond this size it grows, to leave the CPUs to the nodes.
_PROCESS_COUNT_AT_MIN_TICK = 350
# A link's rate is its mean over a common keyframe interval.
RATE_WINDOW_S = 2.0
_SAMPLES_PER_RATE_WINDOW = 4


class _LinkRates:
    def __init__(self, link_bytes: Counter[tuple[int, int]]) -> None:
        self._link_bytes = link_bytes
        self._samples = deque([(time.monotonic(), link_bytes.copy())], maxlen=_SAMPLES_PER_RATE_WINDOW + 1)

    async def record_samples(self) -> None:
        while True:
            await asyncio.sleep(RATE_WINDOW_S / _SAMPLES_PER_RATE_WINDOW)
            self._samples.append((time.monotonic(), self._link_bytes.copy()))

    async def handle_request(self, _request: web.Request) -> web.Response:
        """Answer with a list of (source, target, bytes per second)."""
        first_time_s, first_link_bytes = self._samples[0]
        duration_s, byte_counts = time.monotonic() - first_time_s, self._link_bytes - first_link_bytes
        return create_json_response([(*link, byte_count / duration_s) for link, byte_count in byte_counts.items()])


def run_emulator(state: StateDirectory, emulator: ProcessLayout) -> None:
    configure_logging(emulator.name)
    uvloop.run(_serve_until_terminated(state, emulator))


async def _serve_until_terminated(state: StateDirectory, emulator: ProcessLayout) -> None:
    layout = state.read_layout()
    network = EmulatedNetwork(layout)
    terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
    async with contextlib.AsyncExitStack() as stack:
        buckets = stack.enter_context(contextlib.closing(SharedBuckets(state.bucket_path)))
        if layout.history_directory is None:
            proxy = DelayProxy(network, buckets)
        else:
            directory = Path(layout.history_directory)
            write, pack_row = (
                stack.enter_context(LINK_BYTES.open_file(directory, emulator.name)).write,
                LINK_BYTES.pack_row,
            )
            proxy = DelayProxy(network, buckets, lambda *row: write(pack_row(*row)))
            stack.callback(asyncio.create_task(record_scheduling_lag(directory, emulator.name)).cancel)
        emulators = [process for process in layout.processes if process.role == "emulator"]
        for process in list(network.processes_by_host.values())[emulators.index(emulator) :: len(emulators)]:
            proxy.listen(process)
        server = _create_server(state, proxy)
        link_rates = _LinkRates(proxy.link_bytes)
        stack.callback(asyncio.create_task(link_rates.record_samples()).cancel)
        server.add_route("GET", "/v1/link-rates", "admin", link_rates.handle_request)
        await server.start(emulator.http_address)
        stack.push_async_callback(server.close)
        gc.freeze()
        tick_s = MIN_TICK_S * max(1.0, len(layout.processes) / _PROCESS_COUNT_AT_MIN_TICK)
        while not terminated.is_set():
            proxy.run_tick()
            await asyncio.sleep(tick_s)


def _create_server(state: StateDirectory, proxy: DelayProxy) -> HttpServer:
    async def replace_faults(request: web.Request) -> web.Response:
        faults = await read_json_body(request, NetworkFaults)
        proxy.set_network_faults(faults)
        return create_json_response(faults)

    server = HttpServer(Authorizer(load_config(state.config_directory).token_roles), lambda: None)
    server.add_route("PUT", "/v1/partitions", "admin", replace_faults)
    server.metrics.add_gauge("emulator_sockets", "Open sockets, two for each connection.", proxy.count_sockets)
    server.metrics.add_counter("emulator_bytes", "Bytes read in both directions.", lambda: proxy.forwarded_bytes)
    return server
