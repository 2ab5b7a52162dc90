"""Planned moves between a long and a short path lose no frame, however the publisher sends."""

import random
from functools import partial

import msgspec
import pytest

from tests.support.forwarding.publishers import VIDEO, RelayChain, add_stall, create_pictures


def test_move_to_a_shorter_path_loses_no_frame_of_publishers_that_send_batches():
    channel = msgspec.structs.replace(VIDEO, bitrate_kbps=100, delay_bound_ms=700)
    chain = RelayChain(40, [20.0] * 3, channel)
    for index in range(40):
        start_s, pictures = 2 + 0.037 * index, create_pictures(channel, 8, phase=index)
        waits_s = [(start_s - each.time_s) % 0.21 * (each.time_s > start_s) for each in pictures]
        batches = [each._replace(time_s=each.time_s + wait_s) for each, wait_s in zip(pictures, waits_s, strict=True)]
        chain.schedule_pictures(index, batches)
    chain.network.delays_s |= dict.fromkeys([(0, 1), (1, 2), (2, 3)], 0.06)
    chain.network.call_later(6, partial(chain.set_parent, 3, 0))
    chain.network.run_for(9)
    chain.assert_complete_delivery()


@pytest.mark.parametrize("seed", [*range(8), 14, 51, 139, 156, 172, 183])
def test_moves_during_a_catch_up_lose_no_frame(seed):
    generator = random.Random(seed)
    chain = RelayChain(2, [generator.choice([1.0, 1.3, 20.0]) for _ in range(4)])
    chain.network.delays_s[1, 2] = generator.uniform(0.01, 0.08)
    pictures = add_stall(create_pictures(VIDEO, 8), 1.0, generator.uniform(0.2, 2))
    pictures[120] = pictures[120]._replace(size_bytes=generator.uniform(0, 500_000))
    chain.schedule_pictures(0, pictures)
    chain.schedule_pictures(1, create_pictures(VIDEO, 12, phase=20))
    for index in range(6):
        chain.network.call_later(1.5 + index + generator.random(), partial(chain.set_parent, 3, 2 * (index % 2)))
    chain.network.run_for(15)
    chain.assert_complete_delivery()
