"""Promises to viewers that an edge does not keep yet."""

import asyncio
import time

import pytest

from relaytree.node.workers.connection import Connection
from tests.node.output.test_feed import Edge
from tests.support.edges import serve_live_edge


@pytest.mark.xfail(reason="V10", strict=True, raises=AssertionError)
def test_request_between_two_frames_that_are_5_s_apart_gets_a_frame_or_a_refusal_in_2_s() -> None:
    edge = Edge()
    sink = edge.add_viewer()
    edge.send_keepalives(2, has_publisher=True)
    assert sink.items or sink.refusal


@pytest.mark.xfail(reason="K7", strict=True, raises=AssertionError)
async def test_burst_of_expensive_handshakes_is_answered_in_2_s(monkeypatch) -> None:
    read_data = Connection.read_data

    def read_slowly(connection: Connection) -> bytes:
        time.sleep(0.05 * (connection.format is None))  # Each stands for many TLS handshakes.
        return read_data(connection)

    monkeypatch.setattr(Connection, "read_data", read_slowly)
    async with serve_live_edge() as edge:
        start_time_s = time.monotonic()
        await asyncio.gather(*(edge.subscribe() for _ in range(60)), return_exceptions=True)
        assert time.monotonic() - start_time_s < 2
