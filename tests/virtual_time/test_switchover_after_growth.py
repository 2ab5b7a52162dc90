"""A stream that outgrows a trunk of its origin's tree, and so changes to the backup origin."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from tests.virtual_time import test_origin_switchover as switchovers


async def raise_bitrate(factor, broadcast):
    """Affects only the interpreter of the run."""
    switchovers.CHANNEL = replace(switchovers.CHANNEL, bitrate_kbps=factor * switchovers.CHANNEL.bitrate_kbps)
    await broadcast.wait_for_origin("backup")
    await asyncio.sleep(2)


def count_interruptions(directory, delay_ms, factor, has_slow_start):
    topology = switchovers.create_topology()
    trunks = [replace(trunk, delay_ms=delay_ms) for trunk in topology.trunks]
    trunks[1] = replace(trunks[1], capacity_mbps=1.3)
    change, topology = partial(raise_bitrate, factor), replace(topology, trunks=tuple(trunks))
    edges = "west-1", "east-1"
    streams = switchovers.simulate_change(directory, change, topology, edges=edges, has_slow_start=has_slow_start)
    return sum(len(stream.interruptions) for stream in streams)


@pytest.mark.xfail(reason="SW6", strict=True, raises=AssertionError)
def test_change_of_origin_after_growth_gives_no_gap(tmp_path):
    """Each case shows the same issue, so a change of timing that hides it in one does not pass the test."""
    for index, case in enumerate([(20.0, 3, False), (20.0, 6, True), (90.0, 3, False)]):
        assert count_interruptions(tmp_path / str(index), *case) == 0
