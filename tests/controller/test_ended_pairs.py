"""The streams that the preview of `apply` names as ended."""

import pytest
from msgspec.structs import replace

from relaytree.controller.admin.estimates import Change
from relaytree.model.topology import Node
from tests.controller.test_previews import create_preview
from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

RING_TRUNKS = [
    create_trunk(*row)
    for row in [
        *((0, 2, 0.5, 8, 7), (0, 1, 0.5, 8, 3), (1, 2, 0.1, 30, 1.5), (2, 1, 0.1, 30, 2), (3, 2, 0.1, 3, 4)),
        *((3, 4, 0.1, 30, 4), (4, 3, 0.1, 30, 1.5), (4, 1, 0.1, 30, 1.5), (1, 4, 0.1, 30, 1.5), (2, 3, 0.1, 3, 3)),
    ]
]


async def test_refusals_that_are_withheld_while_channels_move_are_named():
    channels = [replace(create_channel(index, 500), keyframe_ratio=6) for index in range(10)]
    topology = create_topology([1, 1, 1, 2], RING_TRUNKS, channels)
    channels_by_edge = {1: [0, 3, 6, 8, 9], 2: [1], 4: [1, 2, 8], 5: [0, 5, 9]}
    driver = EngineDriver(topology, [(channel, edge) for edge, row in channels_by_edge.items() for channel in row])
    assert driver.settle().served_pairs == driver.pairs
    preview = await create_preview(driver, Change(replace(topology, trunks=topology.trunks[:-1])))
    assert preview.ended_pair_count == 4  # The remaining trunk into site 4 carries two of its six channels.


@pytest.mark.parametrize("is_old_trunk_kept", [False, True])
async def test_viewers_that_depend_on_an_added_node_are_named(is_old_trunk_kept):
    driver = EngineDriver(create_topology([1], [create_trunk(0, 1)]), [(0, 1)])
    driver.settle()
    trunks = [*[create_trunk(0, 1)] * is_old_trunk_kept, create_trunk(0, 2, 0.01), create_trunk(2, 1, 0.01)]
    preview = await create_preview(driver, Change(create_topology([1, 1], trunks)))
    assert [pair.edge for pair in preview.ended_pairs] == ([] if is_old_trunk_kept else ["node-1"])
    assert preview.after.refused_pair_count == 0


@pytest.mark.parametrize(("address", "expected_count"), [("host:1", 1), ("host:2", 0)])
async def test_viewers_of_an_origin_that_loses_its_address_are_named(address, expected_count):
    topology = create_topology([1], [create_trunk(0, 1)])
    origin, edge = replace(topology.nodes[0], address="host:1"), topology.nodes[1]
    driver = EngineDriver(replace(topology, nodes=(origin, edge)), [(0, 1)])
    driver.settle()
    nodes = replace(origin, is_removed=True), edge, Node("successor", 0, "origin", 100, address)
    change = Change(replace(topology, nodes=nodes, channels=(replace(topology.channels[0], origin=2),)))
    assert (await create_preview(driver, change)).ended_pair_count == expected_count
