"""An edge's HTTP listener. It assigns connections to workers, and starts and supervises worker processes."""

import asyncio
import itertools
import math
import socket
import time
from collections import OrderedDict, defaultdict
from collections.abc import Callable
from functools import partial

import structlog

from relaytree.model.delay_histogram import DELAY_BUCKET_COUNT, add_histograms
from relaytree.model.errors import InputError
from relaytree.model.refusal import Refusal
from relaytree.node.io.child_process import REPORT_INTERVAL_S, RESTART_DELAY_S, SILENCE_TIMEOUT_S
from relaytree.node.io.connections import TCP_NOTSENT_LOWAT
from relaytree.node.io.frame_store import FrameStore
from relaytree.node.io.message_pipe import encode_message
from relaytree.node.workers import hls_messages, messages
from relaytree.node.workers.congestion import compute_congested_share
from relaytree.node.workers.frame_router import FrameRouter
from relaytree.node.workers.handle import LocalWorker, ProcessQueue, WorkerHandle, WorkerProcess, WorkerTransport
from relaytree.node.workers.load import MAX_BUSY_SHARE, MIN_CAPACITY, TARGET_BURST_DURATION_S
from relaytree.node.workers.output import LOAD_SMOOTHING_WEIGHT
from relaytree.node.workers.request_queue import EVENT_DURATION_S, RequestQueue
from relaytree.node.workers.worker import MAX_UNSENT_KERNEL_BYTES
from relaytree.runtime.acceptor import ACCEPT_BATCH_SIZE
from relaytree.runtime.connection_queue import FULL_QUEUE_DELAY_S, AcceptedConnection, ConnectionQueue
from relaytree.runtime.http import RECORD_AUTHENTICATION_KEY, ListenerSettings
from relaytree.runtime.https_certificate import check_handshake
from relaytree.runtime.input_limits import CONNECTION_DURATION_S, CpuBudget
from relaytree.runtime.listeners import accept_connection
from relaytree.runtime.tasks import start_task

# The kernel closes a connection that accepts nothing for this long. Until then a stalled viewer can read `end`.
STALLED_CONNECTION_TIMEOUT_S = 120.0
FIRST_REQUEST_TIMEOUT_S = 30.0  # It includes the TLS handshake.
_EXCESS_REQUEST_TIMEOUT_S = 1.0  # The same above the connection limit, where other clients wait for the descriptor.
IDLE_PROCESS_TIMEOUT_S = 30.0
_SMALL_NODE_REPORT_INTERVAL_S = 10 * REPORT_INTERVAL_S  # Each round wakes the process.
_SETTLED_NODE_REPORT_INTERVAL_S = 5 * REPORT_INTERVAL_S
_RETAINED_REPORT_COUNT = 24  # Shared memory keeps 2 s of frames, which covers most resumes and keyframe starts.
# The relay process serves this much load itself before it starts a worker process; less if forwarding keeps it busy.
MAX_LOCAL_LOAD = MIN_CAPACITY
_TLS_COST_FACTOR = 4
_BUSY_RELAY_SHARE = 0.3
_BUSY_RELAY_LOCAL_LOAD = 16
_MAX_HANDSHAKE_COUNT = 48  # Of one worker at a time, while another CPU is unused. A burst is limited by its handshakes.
_MAX_LOCAL_READ_SHARE = 0.1  # Beyond it, the handshakes of new connections run in worker processes.
_MAX_UNAUTHENTICATED_SHARE = 0.2  # Of the relay process, for connections that do not authenticate.
# Their handshakes are limited to what the workers can do, so that none queue there: about three quarters of each worker
# process, or two fifths of a relay process that can start none. Less would delay valid clients of their address.
_PROCESS_HANDSHAKES_PER_S, _LOCAL_HANDSHAKES_PER_S = 600, 330
_CLIENT_CREDIT_COUNT = 512  # At first, a proxy may have this many connections that have not yet authenticated.

_logger = structlog.get_logger()


def _get_host(transport: WorkerTransport) -> str:
    return str(transport.get_extra_info("peername")[0])


class WorkerPool:
    """`handle_reports` is called after each round of reports, while the pool has connections."""

    create_protocol: Callable[[], asyncio.Protocol]  # Set these before `start_listening`.
    handle_hls_event: Callable[[WorkerHandle, hls_messages.RequestLease | hls_messages.Fetch], None]

    def __init__(self, max_process_count: int) -> None:
        self.max_process_count = max_process_count
        self.handle_reports: Callable[[], None] = lambda: None
        self.get_subscription_cpu_time_s: Callable[[], float] = lambda: 0.0
        self.take_connection: Callable[[socket.SocketType], bool] = lambda _socket: False  # Offered each without TLS.
        self.local_worker = LocalWorker(self._handle_events, self._record_local_read)
        self.router = FrameRouter(self.local_worker.queue)
        self.processes: list[WorkerProcess] = []
        self.failure_count = self.sent_bytes = 0
        self.is_dropping_connections = False  # While it closes those of a worker that has ended. Their viewers return.
        self.delay_frame_counts, self.delay_sum_s = [0] * DELAY_BUCKET_COUNT, 0.0
        self.congested_share = 0.0  # Of the streams, smoothed.
        self.max_keyframe_bytes = 0.0  # Of the declared channels. A new connection may request any of them.
        self._loop = asyncio.get_running_loop()
        self._store: FrameStore | None = None
        self._checked_pem: bytes | None = None
        self._certificate_pem: bytes | None = None
        self._connection_ids = itertools.count()
        self._transports: dict[int, WorkerTransport] = {}  # Of all workers, by connection id.
        self._unsent_sockets: defaultdict[WorkerProcess, dict[int, socket.SocketType]] = defaultdict(dict)
        self._excess_transports: set[WorkerTransport] = set()  # Above the connection limit.
        self._unauthenticated_transports: OrderedDict[int, WorkerTransport] = OrderedDict()  # By id, oldest first.
        self._local_read_budget = CpuBudget(_MAX_LOCAL_READ_SHARE)
        self._flush_handle: asyncio.Handle | None = None
        self.requests = RequestQueue()
        self._stop_tasks: set[asyncio.Task[None]] = set()
        self._report_timer: asyncio.TimerHandle | None = None
        self._report_number = 0
        self._request_duration_s = 0.0  # In this process, since the previous round of reports.
        self._restart_time_s = self._accept_time_s = self._relay_share = 0.0
        self._report_time_s, self._cpu_time_s = time.monotonic(), time.thread_time()
        self._is_listening = self._is_accepting = self._is_polled = self._has_backlog = False

    def start_listening(self, listener: socket.socket, settings: ListenerSettings) -> Callable[[], int]:
        self._listener, self._settings, self._is_listening = listener, settings, True
        self._family, duration_s = int(listener.family), CONNECTION_DURATION_S
        if settings.certificate is not None:
            handshakes_per_s = self.max_process_count * _PROCESS_HANDSHAKES_PER_S or _LOCAL_HANDSHAKES_PER_S
            duration_s = max(duration_s, _MAX_UNAUTHENTICATED_SHARE / handshakes_per_s)
        budget = CpuBudget(_MAX_UNAUTHENTICATED_SHARE)
        self._accepted = ConnectionQueue(budget, duration_s, self._start_connection, _CLIENT_CREDIT_COUNT)
        listener.setblocking(False)
        # Connections inherit these.
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        listener.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(STALLED_CONNECTION_TIMEOUT_S * 1000))
        self._update_certificate(self.local_worker)  # Importing the TLS library later would stall forwarding.
        self._set_accepting(True)
        return self._count_connections

    async def close(self) -> None:
        self._set_accepting(False)
        if self._is_listening:
            self._listener.close()
            self._accepted.close()
        for handle in filter(None, (self._report_timer, self._flush_handle)):
            handle.cancel()
        self._drop_connections(self.local_worker)
        self.local_worker.close()
        for process in list(self.processes):
            self._remove_process(process, None)
        await asyncio.gather(*self._stop_tasks)

    def list_workers(self) -> list[WorkerHandle]:
        return [self.local_worker, *self.processes]

    def collect_backlogged_ids(self) -> set[int]:
        """Return the connection ids of the streams whose live or cached frames wait. See `messages.Congestion`."""
        congestions = (worker.congestion for worker in self.list_workers())
        return {connection_id for each in congestions for connection_id in (*each.congested_ids, *each.starting_ids)}

    def get_connection_share(self) -> float:
        """Return the share of the connection limit that is in use."""
        if not self._is_listening:
            return 0.0
        limit = self._settings.max_connection_count
        return (self._count_connections() - len(self._excess_transports)) / limit if limit > 0 else 1.0

    def get_connection_refusal(self) -> Refusal | None:
        """Return the refusal that a further connection would get."""
        return self._settings.limit_refusal if self.get_connection_share() >= 1 else None

    def get_certificate_refusal(self) -> Refusal | None:
        """Return a refusal if the listener uses HTTPS, and clients would reject its certificate as expired."""
        certificate = self._settings.certificate if self._is_listening else None
        is_expired = certificate is not None and certificate.is_https_expired()
        return Refusal("not_ready", "the HTTPS certificate has expired") if is_expired else None

    def record_authentication(self, connection_id: int) -> None:
        if (transport := self._unauthenticated_transports.pop(connection_id, None)) is not None:
            # A browser's CORS preflight has no token, and a proxy gives it a connection of its own.
            self._accepted.refund_connections(transport.get_extra_info("peername"), 2)

    def _record_local_read(self, duration_s: float) -> None:
        self._local_read_budget.record_work(duration_s)
        self.requests.record_work(duration_s)

    def _count_connections(self) -> int:
        return len(self._transports)

    def set_polled(self, is_polled: bool) -> None:
        """While the caller polls with `accept_connections`, the listener is watched only to drain a long backlog."""
        self._is_polled = is_polled
        self._set_accepting(True)

    def _set_accepting(self, is_accepting: bool) -> None:
        is_accepting &= (
            self._is_listening and self._listener.fileno() >= 0 and (self._has_backlog or not self._is_polled)
        )
        if is_accepting and not self._is_accepting:
            self._loop.add_reader(self._listener.fileno(), self.accept_connections)
        elif self._is_accepting and not is_accepting:
            self._loop.remove_reader(self._listener.fileno())
        self._is_accepting = is_accepting

    def accept_connections(self) -> None:
        previous_time_s, self._accept_time_s = self._accept_time_s, time.monotonic()
        # A polled connection may have waited in the backlog since the previous poll.
        arrival_time_s = previous_time_s if self._is_polled else self._accept_time_s
        certificate = self._settings.certificate
        self._ssl_context = None if certificate is None else certificate.get_context()
        self._has_backlog, process_count = False, len(self.processes)
        # A fork takes as long as several batches, so it ends this one.
        for _ in itertools.takewhile(lambda _: len(self.processes) == process_count, range(ACCEPT_BATCH_SIZE)):
            if len(self._excess_transports) >= self._settings.max_excess_count and self.get_connection_share() >= 1:
                self._set_accepting(False)  # Until a connection closes.
                break
            if not self._accepted.ensure_capacity():
                self._set_accepting(False)
                self._loop.call_later(FULL_QUEUE_DELAY_S, self._set_accepting, True)
                break
            try:
                client_socket, address = accept_connection(self._listener, self._family)
            except (BlockingIOError, ConnectionError):
                self._set_accepting(True)
                break
            except OSError:  # No descriptor is free. The next round of reports tries again.
                self._set_accepting(False)
                self._schedule_reports()
                break
            if certificate is not None or not self.take_connection(client_socket):
                self._accepted.add_connection(AcceptedConnection(client_socket, address, arrival_time_s))
        else:
            self._has_backlog = True
            self._set_accepting(True)
        self._flush_connections()

    def _start_connection(self, connection: AcceptedConnection) -> None:
        settings, connection_id = self._settings, next(self._connection_ids)
        extra = {
            "peername": connection.address,
            "sslcontext": self._ssl_context,
            RECORD_AUTHENTICATION_KEY: partial(self.record_authentication, connection_id),
        }
        transport = WorkerTransport(self._select_worker(), connection_id, self.create_protocol, extra)
        transport.request_time_s = connection.arrival_time_s
        if self.get_connection_share() >= 1:
            transport.refusal = settings.limit_refusal
            self._excess_transports.add(transport)
        self._unauthenticated_transports[connection_id] = transport
        self._add_transport(transport, connection.socket)
        if len(self._unauthenticated_transports) > settings.max_unauthenticated_count:
            self._unauthenticated_transports.popitem(last=False)[1].close()
        self._schedule_reports()
        if self._unsent_sockets and self._flush_handle is None:
            self._flush_handle = self._loop.call_soon(self._flush_connections)

    def _flush_connections(self) -> None:
        """Pass the connections that have started to their worker processes."""
        if self._flush_handle is not None:
            self._flush_handle.cancel()
            self._flush_handle = None
            self._send_sockets()

    def _select_worker(self) -> WorkerHandle:
        """Fill the workers in order, so that the last ones become idle when the audience shrinks."""
        local_worker = self.local_worker
        max_local_load, max_new_count = MAX_LOCAL_LOAD, math.inf
        if self._certificate_pem is not None:
            max_local_load = MAX_LOCAL_LOAD / _TLS_COST_FACTOR if self._local_read_budget.is_available() else 0
            max_new_count = _MAX_HANDSHAKE_COUNT
        if (is_relay_busy := self._relay_share > _BUSY_RELAY_SHARE) or self.processes:
            max_local_load = 0 if is_relay_busy and self.processes else min(max_local_load, _BUSY_RELAY_LOCAL_LOAD)
        local_load = local_worker.load.project_load(len(local_worker.transports))
        if local_load < max_local_load and self._is_burst_below_target(local_worker):
            return local_worker
        processes = [process for process in self.processes if not process.child.is_blocked]
        # A further start would wait for the same disk.
        is_start_blocked = any(each.child.is_blocked and not each.has_reported for each in self.processes)
        if is_start_blocked:
            processes = [process for process in processes if process.has_reported]
            self._restart_time_s = time.monotonic() + RESTART_DELAY_S
        for process in processes:
            is_below_target = process.load.is_below_target(len(process.transports))
            if len(process.new_transports) < max_new_count and is_below_target and self._is_burst_below_target(process):
                return process
        if len(self.processes) < self.max_process_count and time.monotonic() >= self._restart_time_s:
            try:
                return self._start_process()
            except OSError as error:
                _logger.error("viewer_worker_not_started", error=str(error))
                self._restart_time_s = time.monotonic() + RESTART_DELAY_S
        workers: list[WorkerHandle] = [*processes] or [local_worker]
        return min(
            workers, key=lambda each: each.load.rank_for_connection(len(each.transports), self._count_pending(each))
        )

    def _count_pending(self, worker: WorkerHandle) -> int:
        """Return an upper bound on the connections of `worker` whose first request is still to be decided."""
        return max(min(len(worker.transports) - worker.load.admitted_count, len(self._unauthenticated_transports)), 0)

    def _is_burst_below_target(self, worker: WorkerHandle) -> bool:
        size_bytes = worker.load.bursts.total_bytes + self._count_pending(worker) * self.max_keyframe_bytes
        return worker.load.estimate_burst_duration_s(size_bytes) < TARGET_BURST_DURATION_S

    def _start_process(self) -> WorkerProcess:
        if self._store is None:
            self._store = FrameStore(self._report_number, _RETAINED_REPORT_COUNT)
            self._process_queue = ProcessQueue(self._send_to_processes, self._store)
        process = WorkerProcess(
            self._report_number,
            self._process_queue,
            self._handle_events,
            lambda each: self._remove_process(each, "exited"),
        )
        self.processes.append(process)
        _logger.info("viewer_worker_started", pid=process.pid, worker_count=len(self.processes))
        return process

    def _send_to_processes(self, batch: messages.CommandBatch) -> None:
        if all(type(command) is messages.WriteRecords for command in batch.commands):
            data = encode_message(batch)
            for process in self.processes:
                process.child.pipe.send_encoded(data)
            return
        commands_by_pid: dict[int, list[messages.Command]] = {process.pid: [] for process in self.processes}
        for command in batch.commands:
            if (pid := self._find_recipient_pid(command)) is None:
                for commands in commands_by_pid.values():
                    commands.append(command)
            elif pid in commands_by_pid:
                commands_by_pid[pid].append(command)
        for process in self.processes:
            if commands := commands_by_pid[process.pid]:
                process.child.pipe.send_message(messages.CommandBatch(batch.time_s, commands, batch.send_time_s))

    def _find_recipient_pid(self, command: messages.Command) -> int | None:
        """Return None for a command to all processes, and 0 if its connection has closed."""
        if (connection_id := getattr(command, "connection_id", None)) is None:
            return getattr(command, "pid", None)
        transport = self._transports.get(connection_id)
        return 0 if transport is None else transport.worker.pid

    def _send_sockets(self) -> None:
        for worker, sockets in list(self._unsent_sockets.items()):
            self._update_certificate(worker)
            if not worker.has_reported:  # Another worker may have to take them.
                continue
            while batch := dict(itertools.islice(sockets.items(), ACCEPT_BATCH_SIZE)):
                try:
                    worker.send_sockets(batch)
                except OSError:  # The process is busy or has exited. The next round of reports tries again.
                    break
                for connection_id in batch:
                    sockets.pop(connection_id).close()
            else:
                del self._unsent_sockets[worker]

    def _reassign_unsent_sockets(self, process: WorkerProcess) -> None:
        for connection_id, client_socket in self._unsent_sockets.pop(process, {}).items():
            transport = process.transports.pop(connection_id)
            del process.new_transports[transport]
            transport.worker = self._select_worker()
            self._add_transport(transport, client_socket)

    def _add_transport(self, transport: WorkerTransport, client_socket: socket.SocketType) -> None:
        worker, connection_id = transport.worker, transport.connection_id
        worker.transports[connection_id], worker.new_transports[transport] = transport, None
        self._transports[connection_id] = transport
        if isinstance(worker, WorkerProcess):
            self._unsent_sockets[worker][connection_id] = client_socket
        else:
            self._update_certificate(worker)
            self.local_worker.adopt_connection(connection_id, client_socket)

    def _is_unsent(self, transport: WorkerTransport) -> bool:
        """Return whether the worker lacks the socket, and so would ignore a command for it."""
        return any(transport.connection_id in sockets for sockets in self._unsent_sockets.values())

    def _load_certificate(self, pem: bytes) -> None:
        """Select `pem` for the workers, unless their TLS library rejects it, which is stricter than `ssl`."""
        from relaytree.node.io.tls import session

        if pem is self._checked_pem:
            return
        self._checked_pem = pem
        try:
            check_handshake(session.TlsSession(session.create_context(pem)).continue_handshake)
        except session.CERTIFICATE_ERRORS as error:
            if self._certificate_pem is None:
                raise InputError(f"cannot load the HTTPS key and certificate chain: {error}") from error
            _logger.warning("certificate_not_reloaded", error=str(error))
        else:
            self._certificate_pem = pem

    def _update_certificate(self, worker: WorkerHandle) -> None:
        if self._settings.certificate is not None:
            self._load_certificate(self._settings.certificate.get_loaded_pem())
        if self._certificate_pem is not None and self._certificate_pem is not worker.certificate_pem:
            worker.certificate_pem = self._certificate_pem
            worker.queue.add_command(messages.SetCertificate(self._certificate_pem))
            if worker is self.local_worker:  # Its connections bypass the queue.
                worker.queue.flush_commands()

    def _handle_events(self, worker: WorkerHandle, events: list[messages.Event]) -> None:
        now_s, worker.has_sent_events = time.monotonic(), True
        for event in events:
            if isinstance(event, messages.Report):
                self._record_report(worker, event)
            elif isinstance(event, hls_messages.RequestLease | hls_messages.Fetch):
                self.handle_hls_event(worker, event)
            elif (transport := worker.transports.get(event.connection_id)) is None:
                continue
            elif isinstance(event, hls_messages.Detached):
                worker.new_transports.pop(transport, None)
                self.record_authentication(transport.connection_id)
                transport.detach_protocol()
            elif isinstance(event, messages.StreamFailed):
                if transport.handle_stream_failure is not None:
                    transport.handle_stream_failure(event.refusal)
            else:
                if isinstance(event, messages.Closed):
                    self._remove_transport(transport)
                    self._set_accepting(True)
                elif transport in worker.new_transports:
                    if not transport.scan_for_end_of_headers(event.data):
                        self.requests.add_incomplete_input(transport, event.data)
                        continue
                    del worker.new_transports[transport]
                self._request_duration_s += EVENT_DURATION_S
                self.requests.add_event(transport, event.data if isinstance(event, messages.Received) else None, now_s)

    def _remove_transport(self, transport: WorkerTransport) -> None:
        del transport.worker.transports[transport.connection_id], self._transports[transport.connection_id]
        transport.worker.new_transports.pop(transport, None)
        self._excess_transports.discard(transport)
        self._unauthenticated_transports.pop(transport.connection_id, None)

    def _record_report(self, worker: WorkerHandle, report: messages.Report) -> None:
        worker.report_number, worker.late_channels = report.number, report.late_channels
        worker.congestion = report.congestion
        # After a long start, the first reports answer old requests.
        age_s = (self._report_number - report.number) * REPORT_INTERVAL_S
        if not worker.has_reported and age_s < SILENCE_TIMEOUT_S / 2:
            worker.has_reported = True
            self._send_sockets()
        worker.load.record_report(report)
        if worker is self.local_worker:
            self._request_duration_s += report.background_duration_s
            if self._report_timer is not None and not worker.load.is_settled(len(worker.transports)):
                self._schedule_reports()
        self.sent_bytes += report.sent_bytes
        self.delay_frame_counts = add_histograms(self.delay_frame_counts, report.delay_frame_counts)
        self.delay_sum_s += report.delay_sum_s

    def _request_reports(self) -> None:
        now_s = time.monotonic()
        self._update_shares(now_s)
        self._supervise_processes()
        self._set_accepting(True)
        self._send_sockets()
        for worker in self.list_workers():
            while (transport := next(iter(worker.new_transports), None)) is not None:
                if now_s < transport.connect_time_s + FIRST_REQUEST_TIMEOUT_S or self._is_unsent(transport):
                    break
                del worker.new_transports[transport]
                transport.close()
        self._refuse_idle_excess_connections(now_s)
        self.handle_reports()
        self._report_number += 1
        if self._store is not None:
            # A process that is still starting has no stream. Waiting for it would take new memory during a burst.
            answered_number = min((each.report_number for each in self.processes if each.has_sent_events), default=0)
            self._store.record_reports(self._report_number, answered_number)
        for queue in {worker.queue for worker in self.list_workers()}:
            queue.add_command(messages.RequestReport(self._report_number))
        self._report_timer = None
        if self.processes or self.local_worker.transports:
            self._schedule_reports()

    def _refuse_idle_excess_connections(self, now_s: float) -> None:
        for transport in self._excess_transports:
            new_transports = transport.worker.new_transports
            is_overdue = now_s >= transport.connect_time_s + _EXCESS_REQUEST_TIMEOUT_S
            if is_overdue and transport in new_transports and not self._is_unsent(transport):
                del new_transports[transport]
                if self._certificate_pem is None:
                    transport.receive_data(b"", now_s)  # Any input but a request to /v1/watch gets the refusal.
                else:
                    transport.close()

    def _schedule_reports(self) -> None:
        load, connection_count, interval_s = (
            self.local_worker.load,
            len(self.local_worker.transports),
            REPORT_INTERVAL_S,
        )
        if not self.processes and load.is_negligible(connection_count):
            interval_s = _SMALL_NODE_REPORT_INTERVAL_S
        elif not self.processes and load.is_settled(connection_count):
            interval_s = _SETTLED_NODE_REPORT_INTERVAL_S
        time_s = self._loop.time() + interval_s
        if self._report_timer is not None:
            if self._report_timer.when() <= time_s:
                return
            self._report_timer.cancel()
        self._report_timer = self._loop.call_at(time_s, self._request_reports)

    def _update_shares(self, now_s: float) -> None:
        cpu_time_s, local_load = time.thread_time() - self.get_subscription_cpu_time_s(), self.local_worker.load
        # Requests are left out, because refused clients' retries would otherwise keep the edge full.
        duration_s, self._request_duration_s = cpu_time_s - self._cpu_time_s - self._request_duration_s, 0.0
        relay_share = max(duration_s / (now_s - self._report_time_s) - local_load.busy_share, 0)
        self._relay_share += LOAD_SMOOTHING_WEIGHT * (relay_share - self._relay_share)
        self._report_time_s, self._cpu_time_s = now_s, cpu_time_s
        local_load.max_busy_share = MAX_BUSY_SHARE - self._relay_share
        self.congested_share = (self.congested_share + self._compute_congested_share()) / 2

    def _compute_congested_share(self) -> float:
        congestions, transports = [worker.congestion for worker in self.list_workers()], self._transports
        congested_ids = (connection_id for each in congestions for connection_id in each.congested_ids)
        hosts = [_get_host(transports[connection_id]) for connection_id in congested_ids if connection_id in transports]
        return compute_congested_share(hosts, congestions, self._count_streams)

    def _count_streams(self, host: str) -> int:
        streams = (each for each in self._transports.values() if each.handle_stream_failure is not None)
        return sum(_get_host(stream) == host for stream in streams)

    def _supervise_processes(self) -> None:
        for process in list(self.processes):
            is_idle = process.has_reported and not process.transports
            process.idle_report_count = process.idle_report_count + 1 if is_idle else 0
            if process.child.kill_if_silent(self._report_number - process.report_number, process.has_reported):
                self._remove_process(process, "silent")
            elif process.idle_report_count * REPORT_INTERVAL_S > IDLE_PROCESS_TIMEOUT_S:
                self._remove_process(process, None)
        if self.processes and self._store is not None and self._store.is_nearly_full():
            process = min(self.processes, key=lambda process: (not process.has_sent_events, process.report_number))
            process.child.process.kill()
            self._remove_process(process, "frame_store_full")
        for process in [each for each in self.processes if each.child.is_blocked]:
            self._reassign_unsent_sockets(process)

    def _remove_process(self, process: WorkerProcess, failure: str | None) -> None:
        if process not in self.processes:
            return
        process.queue.flush_commands()
        self.processes.remove(process)
        if not process.has_reported:
            self._restart_time_s = time.monotonic() + RESTART_DELAY_S
        if failure is not None:
            self._reassign_unsent_sockets(process)
        self._drop_connections(process)
        task = start_task(self._stop_process(process, failure))
        self._stop_tasks.add(task)
        task.add_done_callback(self._stop_tasks.remove)

    async def _stop_process(self, process: WorkerProcess, failure: str | None) -> None:
        exit_status = await process.child.stop()
        if failure is not None:
            self.failure_count += 1
            _logger.error("viewer_worker_failed", pid=process.pid, cause=failure, exit_status=exit_status)
        if not self.processes and self._store is not None:
            self._store.close()
            self._store = None

    def _drop_connections(self, worker: WorkerHandle) -> None:
        for client_socket in self._unsent_sockets.pop(worker, {}).values() if isinstance(worker, WorkerProcess) else ():
            client_socket.close()
        self.is_dropping_connections = True
        for transport in list(worker.transports.values()):
            self._remove_transport(transport)
            transport.handle_closed()
        self.is_dropping_connections = False
