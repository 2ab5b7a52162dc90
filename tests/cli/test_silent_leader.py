"""An operator command does not wait for a leader that stops answering after it was found."""

import asyncio

import pytest
from aiohttp import test_utils, web

from relaytree import __version__
from relaytree.cli import admin_client
from relaytree.model.errors import OperationError
from relaytree.runtime.config import Endpoint
from relaytree.runtime.identity import create_cluster_directory
from tests.support.planning import create_topology


async def test_change_fails_as_unconfirmed_when_the_leader_pauses(tmp_path, monkeypatch) -> None:
    methods = []

    async def handle_request(request: web.BaseRequest) -> web.Response:
        methods.append(request.method)
        if "PUT" in methods:
            await asyncio.sleep(10)
        return web.json_response({"role": "leader", "version": __version__})

    monkeypatch.setattr(admin_client, "LEADER_TIMEOUT_S", 2.0)
    async with test_utils.RawTestServer(handle_request) as server:
        planner = Endpoint("planner-1", "", "127.0.0.1:1", f"127.0.0.1:{server.port}")
        create_cluster_directory(tmp_path, create_topology([1], []), [planner], [])
        with pytest.raises(OperationError, match="may or may not be saved"):
            await asyncio.to_thread(admin_client.AdminClient(tmp_path, None).call_leader, "PUT", "drains", "node:a")
