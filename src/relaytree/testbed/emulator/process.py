"""One emulator process. It serves the advertised addresses of an equal share of the cluster's processes."""

import asyncio
import contextlib
import gc
import signal
from pathlib import Path

import uvloop
from aiohttp import web

from relaytree.runtime.config import load_config
from relaytree.runtime.http import HttpServer, create_json_response, read_json_body
from relaytree.runtime.logs import configure_logging
from relaytree.testbed.cluster.layout import ProcessLayout, StateDirectory
from relaytree.testbed.emulator.network import EmulatedNetwork, Partitions
from relaytree.testbed.emulator.proxy import DelayProxy
from relaytree.testbed.history.lag import record_scheduling_lag
from relaytree.testbed.history.tables import LINK_BYTES

TICK_S = 0.001


def run_emulator(state: StateDirectory, emulator: ProcessLayout) -> None:
    configure_logging(emulator.name)
    uvloop.run(_serve_until_terminated(state, emulator))


async def _serve_until_terminated(state: StateDirectory, emulator: ProcessLayout) -> None:
    layout = state.read_layout()
    network = EmulatedNetwork(layout)
    terminated = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
    async with contextlib.AsyncExitStack() as stack:
        if layout.history_directory is None:
            proxy = DelayProxy(network)
        else:
            directory = Path(layout.history_directory)
            write, pack_row = (
                stack.enter_context(LINK_BYTES.open_file(directory, emulator.name)).write,
                LINK_BYTES.pack_row,
            )
            proxy = DelayProxy(network, lambda *row: write(pack_row(*row)))
            stack.callback(asyncio.create_task(record_scheduling_lag(directory, emulator.name)).cancel)
        emulators = [process for process in layout.processes if process.role == "emulator"]
        for process in list(network.processes_by_host.values())[emulators.index(emulator) :: len(emulators)]:
            proxy.listen(process)
        server = _create_server(state, proxy)
        await server.start(emulator.http_address)
        stack.push_async_callback(server.close)
        gc.freeze()
        while not terminated.is_set():
            proxy.run_tick()
            await asyncio.sleep(TICK_S)


def _create_server(state: StateDirectory, proxy: DelayProxy) -> HttpServer:
    async def replace_partitions(request: web.Request) -> web.Response:
        partitions = await read_json_body(request, Partitions)
        proxy.set_partitions(partitions)
        return create_json_response(partitions)

    server = HttpServer(load_config(state.config_directory).get_token_role, lambda: None)
    server.add_route("PUT", "/v1/partitions", "admin", replace_partitions)
    server.metrics.add_gauge("emulator_sockets", "Open sockets, two for each connection.", proxy.count_sockets)
    server.metrics.add_counter("emulator_bytes", "Bytes read in both directions.", lambda: proxy.forwarded_bytes)
    return server
