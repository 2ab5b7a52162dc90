"""The connections between replicas."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from relaytree.consensus.transport import Transport
from relaytree.runtime.config import ProcessOptions, load_config
from tests.support.replicas import create_replica_config


@pytest.mark.parametrize("iteration_count", range(6))
async def test_cancellation_ends_a_transport_whose_connections_fail_at_that_moment(tmp_path, iteration_count):
    """A planner that is resumed and stopped at once finds all of its connections timed out."""

    async def receive():
        await has_timed_out.wait()
        raise TimeoutError

    create_replica_config(tmp_path)
    has_timed_out = asyncio.Event()
    transport = Transport(ProcessOptions(tmp_path, "planner-1", "", ""), load_config(tmp_path), Mock(), Mock(), Mock())
    transport._open_connection = AsyncMock(return_value=Mock(receive=receive))
    task = asyncio.create_task(transport.run())
    await asyncio.sleep(0.01)
    assert transport._open_connection.called
    has_timed_out.set()
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task], timeout=5)
    assert task.cancelled()
