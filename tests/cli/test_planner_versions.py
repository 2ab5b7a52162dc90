"""An operator command that reads the answer refuses a leader of another version. A backup needs no such match."""

import asyncio
from unittest.mock import Mock

import pytest
from aiohttp import test_utils, web

from relaytree import __version__
from relaytree.cli import backup, bill, status
from relaytree.model.errors import OperationError
from relaytree.runtime.config import Endpoint
from relaytree.runtime.identity import create_cluster_directory
from tests.support.planning import create_topology


@pytest.fixture
async def request_paths(tmp_path):
    """Serve a leader of version 0.1.0, whose status has no version."""
    paths = []

    async def handle_request(request):
        paths.append(request.path)
        return web.json_response({"role": "leader"})

    async with test_utils.RawTestServer(handle_request) as server:
        planner = Endpoint("planner-1", "", "127.0.0.1:1", f"127.0.0.1:{server.port}")
        create_cluster_directory(tmp_path, create_topology([1], []), [planner], [])
        yield paths


@pytest.mark.parametrize("module", [status, bill])
async def test_leader_of_another_version_gets_no_request(tmp_path, request_paths, module):
    with pytest.raises(OperationError, match=f"planner-1 runs version 0.1.0; this command requires {__version__}"):
        await asyncio.to_thread(module.command, config_directory=tmp_path)
    assert request_paths == ["/v1/status"]


async def test_backup_is_fetched_from_a_leader_of_another_version(tmp_path, request_paths, monkeypatch):
    monkeypatch.setattr(backup, "read_backup", lambda _path: Mock())
    await asyncio.to_thread(backup.command, tmp_path / "backup", tmp_path)
    assert (tmp_path / "backup").read_bytes() == b'{"role": "leader"}'
    assert "/v1/backup" in request_paths
