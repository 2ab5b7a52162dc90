"""Edges that cannot reach a parent in their own site."""

import pytest

from tests.support.planning import EngineDriver, create_channel, create_topology, create_trunk

SITE_EDGES = range(5, 11)


@pytest.mark.parametrize("channel_count", [2, 40])
@pytest.mark.parametrize("partitioned_count", [1, 2])
def test_partitioned_edges_have_trunk_branches_until_the_heal(channel_count, partitioned_count) -> None:
    def list_links(duration_s: float) -> list[tuple[int, int]]:
        inspector = driver.settle(duration_s)
        assert inspector.served_pairs == driver.pairs
        return [link for link, channels in inspector.link_channels.items() for _ in channels if link[1] in SITE_EDGES]

    trunks = [create_trunk(0, 1), create_trunk(1, 2)]
    topology = create_topology([4, 6], trunks, map(create_channel, range(channel_count)))
    driver = EngineDriver(topology, [(channel, edge) for channel in range(1, channel_count) for edge in SITE_EDGES])
    edges = sorted({target for source, target in list_links(3) if source in SITE_EDGES})[-partitioned_count:]
    driver.engine.set_partitioned_nodes(frozenset(edges))
    for duration_s, joining_edges in ((0, []), (3, SITE_EDGES[:1]), (3, edges), (65, [])):
        driver.set_viewers([(0, edge) for edge in joining_edges], 1)
        assert not [link for link in list_links(duration_s) if link[0] in SITE_EDGES and link[1] in edges]
    driver.engine.set_partitioned_nodes(frozenset())
    assert sum(source not in SITE_EDGES for source, _ in list_links(3)) == channel_count
