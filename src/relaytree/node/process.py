"""The node process: the data plane, the HTTP API and the control connection on one event loop."""

import asyncio
import contextlib
import gc
import math
import os
import signal
from collections.abc import Callable
from functools import partial
from typing import Any

import structlog
import uvloop

from relaytree.node.control.client import run_control_connection
from relaytree.node.control.peers import PeerService
from relaytree.node.control.standby_publishers import StandbyPublishers
from relaytree.node.control.switchover_requests import SwitchoverRequests
from relaytree.node.io.message_pipe import MessagePipe
from relaytree.node.io.transport import NetworkNode
from relaytree.node.server import serve_api
from relaytree.runtime.config import ProcessOptions, load_config, load_process_config
from relaytree.runtime.logs import EventLog, configure_logging, flush_logs, reopen_event_logs_on_sighup
from relaytree.runtime.tasks import has_interrupted_core

# Net allocations between collections. Frames are tracked objects that expire in batches; below the size of a batch,
# the collector would traverse the whole replay buffer every few seconds and find nothing.
GC_THRESHOLD = 10_000
DRAIN_POLL_INTERVAL_S = 0.05
# A stopping edge exits after this long without progress. It spans an election and the restart of a planner.
DRAIN_STALL_TIMEOUT_S = 20.0

_logger = structlog.get_logger()


def run_node(options: ProcessOptions) -> None:
    """Run until SIGTERM or SIGINT. A node first waits for its channels to move; a second signal ends that wait."""
    configure_logging(options.name)
    with contextlib.closing(EventLog(options.event_log_path, options.name)) as event_log:
        uvloop.run(serve_node(options, event_log))


async def serve_node(options: ProcessOptions, event_log: EventLog) -> None:
    config = load_config(options.config_directory)
    process_config = load_process_config(options.config_directory, options.name)
    credentials = None
    if config.data_tls:
        from relaytree.node.io.tls.link import LinkCredentials

        credentials = LinkCredentials(options.config_directory, options.name)
    loop, signal_received = asyncio.get_running_loop(), asyncio.Event()
    loop.set_exception_handler(_handle_loop_exception)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, signal_received.set)
    reopen_event_logs_on_sighup()
    event_log.record_event("process_started")
    node = NetworkNode(options, process_config.link_secret, credentials, event_log)
    node.schedule_processing()
    peers = PeerService(process_config.link_secret, options.source_host)
    node.serve_management_connection = peers.serve_connection
    links = contextlib.AsyncExitStack()
    await links.enter_async_context(node.serve_links())
    async with links, serve_api(node, config, options, peers) as api, asyncio.TaskGroup() as tasks:
        control = run_control_connection(
            node,
            config,
            options,
            api.take_delay_histogram,
            peers,
            api.complete_report,
            api.confirmations,
            node.measure_host_delay,
        )
        control_tasks = [tasks.create_task(control)]
        if process_config.role == "edge":
            control_tasks.append(tasks.create_task(api.redirect_notices.exchange_notices(peers)))
        if process_config.role == "origin":
            control_tasks.append(tasks.create_task(StandbyPublishers(node, peers, api.get_video_states).run()))
            control_tasks.append(tasks.create_task(api.used_numbers.exchange_numbers(peers)))
            requests = SwitchoverRequests(node.plan, node.switchovers, peers, api.schedule_switchover)
            control_tasks.append(tasks.create_task(requests.run()))
        gc.set_threshold(GC_THRESHOLD)
        gc.freeze()  # Later collections skip the imported modules, which take 40 ms to traverse.
        _logger.info("node_started", listen_address=options.listen_address, http_address=options.http_address)
        await signal_received.wait()
        signal_received.clear()
        if process_config.role == "origin":  # Its count has a timeout of its own.
            count_remaining = partial(node.switchovers.count_unfinished_channels, node.state.clock())
            await _drain_node(node, count_remaining, signal_received, math.inf)
        else:
            await _drain_node(node, node.count_supplied_children, signal_received)
        for task in control_tasks:
            task.cancel()
        if process_config.role == "edge":  # As after a crash, its parents and the planner then expect resumes.
            await links.aclose()


async def _drain_node(
    node: NetworkNode,
    count_remaining: Callable[[], int],
    signal_received: asyncio.Event,
    timeout_s: float = DRAIN_STALL_TIMEOUT_S,
) -> None:
    node.start_draining()
    _logger.info("node_draining", child_subscription_count=node.count_child_subscriptions())
    loop, min_count, deadline_s = asyncio.get_running_loop(), math.inf, math.inf
    while (remaining_count := count_remaining()) and not signal_received.is_set():
        if remaining_count < min_count:  # A child that leaves and returns is no progress.
            min_count, deadline_s = remaining_count, loop.time() + timeout_s
        elif loop.time() >= deadline_s:
            _logger.warning("node_drain_timed_out", remaining_count=remaining_count, timeout_s=timeout_s)
            break
        await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
    _logger.info("node_stopping", child_subscription_count=node.count_child_subscriptions())


def _handle_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Implements the table of `runtime.tasks`. The state is then unknown, and children repair a crash."""
    loop.default_exception_handler(context)
    error = context.get("exception")
    is_worker_event = isinstance(context.get("protocol"), MessagePipe) and not isinstance(error, OSError)
    if "handle" in context or is_worker_event or (error is not None and has_interrupted_core(error)):
        flush_logs()
        os._exit(1)
