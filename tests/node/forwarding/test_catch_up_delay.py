"""A publisher's backlog on links that have capacity, but no standing reservation for it."""

import pytest
from msgspec.structs import replace

from tests.support.forwarding.checks import DELAY_BOUND_S
from tests.support.forwarding.publishers import VIDEO, RelayChain, add_stall, create_pictures


@pytest.mark.xfail(reason="B4", strict=True)
def test_backlog_on_an_empty_network_meets_the_bound():
    channel = replace(VIDEO, bitrate_kbps=4000)
    chain = RelayChain(1, [1000.0] * 4, channel)
    chain.network.delays_s = dict.fromkeys(chain.network.delays_s, 0.015)
    chain.schedule_pictures(0, add_stall(create_pictures(channel, 6), 2.1, 1.5))
    chain.network.run_for(7)
    assert chain.get_max_delay_s(0) < DELAY_BOUND_S
