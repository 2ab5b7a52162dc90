"""A node's choice of frontends, against connections that the test scripts."""

import asyncio
import time
from collections import Counter
from contextlib import asynccontextmanager

import msgspec

from relaytree.controller.report_table import ReportTable, compute_current_demand
from relaytree.model.control_messages import REPORT_INTERVAL_S, Acknowledgement, ReportRequest, SequencedReport
from relaytree.model.reports import NodeReport, pack_channel_values
from relaytree.node.control import sessions as control_sessions
from relaytree.node.control.sessions import SessionPool
from relaytree.node.timing import MAX_SUSPICION_EXTENSION_S
from relaytree.runtime.config import Endpoint
from relaytree.runtime.messages import LENGTH_PREFIX, encode_message
from tests.support.waiting import wait_until

SITES = ("home", "east", "west")


class ScriptedConnection:
    def __init__(self, network: "Network", site: str) -> None:
        self.site, self._network = site, network
        self._messages: asyncio.Queue = asyncio.Queue()
        self._messages.put_nowait(ReportRequest())
        self.reports: list[SequencedReport] = []

    def send_encoded(self, message: bytes) -> None:
        if message:
            self.reports.append(msgspec.msgpack.decode(message[LENGTH_PREFIX.size :], type=SequencedReport))
        if self.site not in self._network.silent_sites:
            answer = Acknowledgement(has_leader=self.site not in self._network.leaderless_sites)
            loop = asyncio.get_running_loop()
            time_s = max(loop.time() + self._network.delay_s, self._network.resume_times_s.get(self.site, 0.0))
            loop.call_at(time_s, self._messages.put_nowait, answer)

    async def dispatch_messages(self, handle_message):
        while (message := await self._messages.get()) is not None:
            if handle_message(message):
                return
        raise ConnectionResetError

    def has_recent_data(self, _max_age_s: float) -> bool:
        return self._network.is_sending_snapshot

    def close(self) -> None:
        self._messages.put_nowait(None)


class Network:
    """Also the pool's listener, for a node in the site "home" that sends a request every 50 ms."""

    def __init__(self, name: str, handshake_duration_s: float) -> None:
        self._handshake_duration_s = handshake_duration_s
        self.silent_sites: set[str] = set()
        self.leaderless_sites: set[str] = set()
        self.delay_s = 0.0
        self.node_count, self.is_sending_snapshot = 10, False
        self.resume_times_s: dict[str, float] = {}  # By the site of a paused frontend.
        self.attempt_counts: Counter[str] = Counter()
        self.tunnel_request_count = 0
        frontends = [Endpoint(site, site, "", "") for site in SITES]
        self.pool = SessionPool(name, "home", frontends, self.connect, self, self.open_tunnel)

    async def open_tunnel(self, _timeout_s: float, _is_cut_off: bool) -> None:
        self.tunnel_request_count += 1
        await asyncio.Future()

    async def connect(self, endpoint: Endpoint, timeout_s: float) -> ScriptedConnection:
        self.attempt_counts[endpoint.site] += 1
        if endpoint.site in self.silent_sites:
            await asyncio.sleep(timeout_s)
            raise TimeoutError
        async with asyncio.timeout(timeout_s):
            await asyncio.sleep(self._handshake_duration_s)
        return ScriptedConnection(self, endpoint.site)

    def handle_connection(self, session) -> None:
        self.pool.send_request(session, b"")

    def handle_message(self, session, message) -> None:
        pass

    def get_node_count(self) -> int:
        return self.node_count

    def get_sites_with_leader(self) -> set[str]:
        sites = {session.connection.site for session in self.pool.get_sessions() if session.has_leader}
        return sites - self.silent_sites - self.leaderless_sites

    async def send_requests(self) -> None:
        while True:
            await asyncio.sleep(0.05)
            for session in self.pool.get_sessions():
                self.pool.send_request(session, b"")


@asynccontextmanager
async def run_network(name: str = "node", handshake_duration_s: float = 0, node_count: int = 10):
    network = Network(name, handshake_duration_s)
    network.node_count = node_count
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(network.pool.run()), group.create_task(network.send_requests())]
        await wait_until(lambda: len(network.get_sites_with_leader()) >= (1 if handshake_duration_s else 2))
        yield network
        for task in tasks:
            task.cancel()


async def test_node_prefers_two_sites_other_than_its_own():
    for index in range(10):
        async with run_network(f"node-{index}") as network:
            assert network.attempt_counts == {"east": 1, "west": 1}


async def test_silent_frontend_is_not_replaced_at_once_while_the_other_works():
    async with run_network() as network:
        network.silent_sites.add("east")
        await asyncio.sleep(2 * control_sessions.SHORT_RESPONSE_TIMEOUT_S)
        assert network.attempt_counts.total() == 2


async def test_reports_for_a_frontend_that_is_behind_are_merged():
    async with run_network() as network:
        session, table = network.pool.get_sessions()[0], ReportTable()
        network.resume_times_s[session.connection.site] = asyncio.get_running_loop().time() + 4 * REPORT_INTERVAL_S
        await wait_until(lambda: session.get_waiting_time_s(asyncio.get_running_loop().time()) > REPORT_INTERVAL_S)
        for sequence in range(100):
            counts = pack_channel_values({sequence % 10: sequence})
            report = SequencedReport(1, sequence, NodeReport(1, 1, 1, is_snapshot=not sequence), counts)
            network.pool.send_report(session, report, encode_message(report))
        (report,) = await wait_until(lambda: session.connection.reports)
    assert table.is_next(report)
    assert compute_current_demand([report]).viewer_counts.tolist() == list(range(90, 100))


async def test_node_falls_back_to_its_own_site_and_returns(monkeypatch):
    monkeypatch.setattr(control_sessions, "FALLBACK_DURATION_S", 0.3)
    async with run_network() as network:
        network.silent_sites.add("east")
        network.leaderless_sites.add("west")
        await wait_until(lambda: network.get_sites_with_leader() == {"home"}, control_sessions.LONG_TIMEOUT_S - 1)
        network.silent_sites.clear()
        network.leaderless_sites.clear()
        await wait_until(lambda: network.get_sites_with_leader() == {"east", "west"})


async def test_isolated_node_reconnects_before_the_long_timeout():
    async with run_network() as network:
        old_sessions = network.pool.get_sessions()
        network.silent_sites.update(SITES)
        await wait_until(lambda: network.attempt_counts.total() >= 4, control_sessions.LONG_TIMEOUT_S - 1)
        network.silent_sites.clear()
        await wait_until(lambda: set(network.pool.get_sessions()) - set(old_sessions), timeout_s=2)


async def test_starting_node_outlasts_a_queue_of_handshakes(monkeypatch):
    monkeypatch.setattr(control_sessions, "LONG_TIMEOUT_S", 0.1)
    async with run_network(handshake_duration_s=0.3) as network:
        assert network.attempt_counts.total() <= 6


async def test_starting_node_opens_no_further_route_until_its_slow_snapshot_stops():
    async with run_network(node_count=0) as network:
        network.is_sending_snapshot, network.delay_s = True, 60
        route_counts = network.tunnel_request_count, network.attempt_counts.total()
        await asyncio.sleep(1.5)
        assert (network.tunnel_request_count, network.attempt_counts.total()) == route_counts
        network.is_sending_snapshot = False
        await wait_until(lambda: network.tunnel_request_count > route_counts[0])


async def test_growing_response_times_cause_no_reconnection():
    async with run_network() as network:
        for network.delay_s in (0.3, 0.9, 1.8):
            await asyncio.sleep(network.delay_s + 0.2)
        assert network.attempt_counts.total() == 2


async def test_pause_of_one_frontend_lengthens_no_timeout():
    async with run_network() as network:
        loop = asyncio.get_running_loop()
        network.resume_times_s["east"], timeouts_s = loop.time() + 2, []
        handle_acknowledgement = network.pool._handle_acknowledgement

        def record_timeout(*arguments) -> None:
            handle_acknowledgement(*arguments)
            timeouts_s.append(network.pool.ping_timeout_s)

        network.pool._handle_acknowledgement = record_timeout
        await asyncio.sleep(2.2)
        assert max(timeouts_s) < control_sessions.LONG_TIMEOUT_S


async def test_outage_of_all_planners_causes_no_tunnel_request_and_silent_frontends_do(monkeypatch):
    monkeypatch.setattr(control_sessions, "MIN_ROTATION_INTERVAL_S", 0.05)
    monkeypatch.setattr(control_sessions, "RESPONSE_CHECK_INTERVAL_S", 1.0)  # Above any stall of the test's process.
    async with run_network() as network:
        network.leaderless_sites.update(SITES)
        await wait_until(lambda: network.attempt_counts.total() >= 5)
        assert network.attempt_counts["home"] and network.tunnel_request_count == 0
        network.silent_sites.update(("east", "west"))
        await wait_until(lambda: network.tunnel_request_count)


async def test_node_on_a_saturated_host_waits_longer_before_it_asks_for_a_tunnel():
    async with run_network() as network:
        network.pool.measure_host_delay = lambda _max_age_s: MAX_SUSPICION_EXTENSION_S
        await wait_until(lambda: network.pool.host_delay_s > 0.4)
        network.silent_sites.update(("east", "west"))
        start_time_s, request_count = time.monotonic(), network.tunnel_request_count
        await wait_until(lambda: network.tunnel_request_count > request_count)
        assert time.monotonic() - start_time_s > 0.4
