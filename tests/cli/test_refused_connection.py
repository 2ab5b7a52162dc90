"""The client of the operator's commands."""

import asyncio
import socket

import aiohttp
import pytest
from yarl import URL

from relaytree.cli.admin_client import NoLeaderError, _send_request


async def test_change_whose_connection_is_refused_can_be_sent_to_the_next_leader() -> None:
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = URL(f"http://127.0.0.1:{closed_socket.getsockname()[1]}/v1/topology")
        async with aiohttp.ClientSession() as session:
            with pytest.raises(NoLeaderError):
                await _send_request(session, "PUT", url, {}, asyncio.timeout(5))
