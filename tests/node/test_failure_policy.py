"""A bug in the core stops the node, and one in the handling of a client's input fails only that client."""

import asyncio
import subprocess
import sys

import aiohttp
import pytest

from relaytree.model.records import RecordKind, encode_record
from relaytree.node import process
from relaytree.node.core import wire
from relaytree.node.output import invitations
from relaytree.node.workers import pool
from tests.support.edges import serve_live_edge
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until

FRAMES_PATH = "/v1/channels/channel-1/frames?token="
RECORD = encode_record(RecordKind.FRAME, b"payload", flags=1)


def raise_in_core(*_arguments, **_options):
    wire.encode_frame(0, 0, 0, "no sequence", 0, b"", 0)


def raise_outside_core(*_arguments, **_options):
    raise KeyError("bug")


@pytest.fixture
async def exit_statuses(monkeypatch):
    statuses = []
    monkeypatch.setattr(process, "os", type("FakeOs", (), {"_exit": statuses.append}))
    asyncio.get_running_loop().set_exception_handler(process._handle_loop_exception)
    return statuses


async def fetch_status(method, url, **options):
    try:
        async with asyncio.timeout(10), aiohttp.request(method, url, **options) as response:
            return response.status
    except aiohttp.ClientError:
        return 500


@pytest.mark.parametrize("raise_error", [raise_in_core, raise_outside_core])
@pytest.mark.parametrize("headers", [{}, {"Content-Range": f"bytes 0-{len(RECORD) - 1}/*"}])
async def test_error_in_a_publishers_frame(exit_statuses, monkeypatch, raise_error, headers):
    async with serve_fake_node(FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))) as node:
        monkeypatch.setattr(node.data_plane, "publish_frame", raise_error)
        await fetch_status("PUT", f"{node.url}{FRAMES_PATH}publish-token", data=RECORD, headers=headers)
        await wait_until(lambda: not node.api._publishing.publications)
    assert bool(exit_statuses) == (raise_error is raise_in_core)


@pytest.mark.parametrize("raise_error", [raise_in_core, raise_outside_core])
async def test_error_in_a_viewers_request(exit_statuses, monkeypatch, raise_error):
    async with serve_live_edge() as edge:
        monkeypatch.setattr(edge.node.data_plane, "admit_channel", raise_error)
        assert await fetch_status("GET", f"{edge.node.url}{FRAMES_PATH}view-token") == 500
    assert bool(exit_statuses) == (raise_error is raise_in_core)


async def test_error_in_the_answer_to_a_refused_viewer_only_closes_its_connection(exit_statuses, monkeypatch):
    async with serve_live_edge() as edge:
        monkeypatch.setattr(edge.node.api._server, "encode_error", raise_outside_core)
        assert await fetch_status("GET", f"{edge.node.url}{FRAMES_PATH}") == 500
    assert not exit_statuses


async def test_error_in_a_background_task_stops_the_node(exit_statuses, monkeypatch):
    monkeypatch.setattr(invitations, "CHECK_INTERVAL_S", 0)
    monkeypatch.setattr(invitations.Invitations, "invite_viewers", raise_outside_core)
    async with serve_live_edge() as edge:
        await edge.subscribe()
        edge.node.api._subscriptions._invitations.start_checks()
        await wait_until(lambda: exit_statuses, 5)


async def test_error_in_an_event_of_a_worker_process_stops_the_node(exit_statuses, monkeypatch):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    async with serve_live_edge(max_worker_count=1) as edge:
        await edge.subscribe()
        monkeypatch.setattr(edge.node.pool.processes[0].load, "record_report", raise_outside_core)
        await wait_until(lambda: exit_statuses, 5)


def test_node_imports_the_token_library_at_its_start():
    script = "import sys, relaytree.node.process; sys.exit('jwt' not in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0
