"""A planned move onto a link that is much slower than its epoch assumes."""

import pytest

from tests.support.forwarding.publishers import VIDEO, RelayChain, create_pictures


@pytest.mark.parametrize("moving_node", [2, 3])
def test_move_waits_and_is_reported_until_its_link_is_fast_again(moving_node):
    chain = RelayChain(1, [20.0] * 3)
    chain.schedule_pictures(0, create_pictures(VIDEO, 16))
    core, link_keys = chain.overlay.get_process(moving_node).core, [(0, moving_node), (moving_node, 0)]
    chain.network.delays_s |= dict.fromkeys(link_keys, 0.005)
    for parent in (0, moving_node - 1):  # The link is then connected and idle.
        chain.set_parent(moving_node, parent)
        chain.network.run_for(2)
    link = core.state.incoming_links[0]
    chain.network.delays_s |= dict.fromkeys(link_keys, 0.085)
    chain.set_parent(moving_node, 0)
    chain.network.run_for(0.05)
    link.row = link.row._replace(hop_delay_ms=30.0, queue_delay_ms=25.0)  # As for a path near its delay bound.
    chain.network.run_for(1)
    for _ in range(8):
        chain.network.run_for(0.5)
        assert core.state.channels[0].route.active.link.source == moving_node - 1
        assert core.create_report(is_snapshot=False).slow_sources_ms[0] > link.row.hop_delay_ms + 70
    chain.network.delays_s |= dict.fromkeys(link_keys, 0.005)
    chain.network.run_for(8)
    assert core.state.channels[0].route.active.link is link
    chain.assert_complete_delivery()
