"""A stall of the source that both encoders share causes no failover, although the backup origin's report is slower."""

import asyncio
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.records import RecordKind
from tests.virtual_time.test_origin_switchover import ORIGINS, RECOVERY_BOUND_S, create_topology, simulate_change


def create_topology_with_distant_backup(delay_ms):
    topology = create_topology()
    trunks = tuple(replace(trunk, delay_ms=delay_ms if trunk.source_site == 1 else 5.0) for trunk in topology.trunks)
    return replace(topology, trunks=trunks)


async def stall_publishers(origins, duration_s, broadcast):
    broadcast.silent_origins = set(origins)
    await asyncio.sleep(duration_s)
    broadcast.silent_origins = set()


@pytest.mark.parametrize("delay_ms", [130.0, 180.0])
def test_stall_of_both_publishers_causes_no_failover_to_a_distant_origin(tmp_path, delay_ms):
    change = partial(stall_publishers, ORIGINS, 1.3)
    for stream in simulate_change(tmp_path, change, create_topology_with_distant_backup(delay_ms)):
        assert not stream.interruptions and {frame.origin for frame in stream.frames} == {"main"}


def test_stall_of_the_main_publisher_fails_over_to_a_distant_origin_in_time(tmp_path):
    change = partial(stall_publishers, ["main"], 3)
    for stream in simulate_change(tmp_path, change, create_topology_with_distant_backup(130.0)):
        assert stream.interruptions == [RecordKind.GAP] and stream.frames[-1].origin == "backup"
        assert np.diff([frame.time_s for frame in stream.frames]).max() < RECOVERY_BOUND_S
