"""A worker without connections gets no command, and must not take that time for a pause of its process."""

import asyncio

from relaytree.node.timing import RECOVERY_BOUND_S
from tests.support.edges import read_frames, serve_live_edge


async def test_first_stream_of_an_idle_edge_is_not_ended_as_stale() -> None:
    async with serve_live_edge() as edge:
        await asyncio.sleep(1.1 * RECOVERY_BOUND_S)
        await read_frames(await edge.subscribe(), 10)
