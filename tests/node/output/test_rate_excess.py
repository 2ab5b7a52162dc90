import random

import pytest

from relaytree.node.core.streams.rate_meter import RateMeter
from relaytree.node.output.rate_excess import RateExcess


def test_total_follows_streams_planned_rates_and_received_rates() -> None:
    generator, meters = random.Random(1), {channel: RateMeter() for channel in (0, 3, 4, 700)}
    excess, planned_mbps, stream_counts = RateExcess(meters.__getitem__), {}, {}

    def compute_excess_mbps(channel: int) -> float:
        difference_mbps = (meters[channel].rate_mbps or planned_mbps[channel]) - planned_mbps[channel]
        return difference_mbps if abs(difference_mbps) > 0.05 * planned_mbps[channel] else 0.0

    excess.update_rates()
    assert (excess.total_mbps, excess.get_stream_mbps(-1), excess.get_stream_mbps(3)) == (0, 0, 0)
    for _ in range(2000):
        channel, rate_mbps, choice = generator.choice(list(meters)), generator.uniform(3, 5), generator.randrange(5)
        if channel not in planned_mbps:
            planned_mbps[channel], stream_counts[channel] = rate_mbps, 0
            excess.add_channel(channel, rate_mbps)
            excess.update_rates()
        elif choice == 0:
            excess.remove_channel(channel)
            excess.add_streams(channel, -stream_counts.pop(channel))
            del planned_mbps[channel]
        elif choice == 1:
            planned_mbps[channel] = rate_mbps
            excess.set_planned_rate(channel, rate_mbps)
        elif choice == 2:
            meters[channel].rate_mbps = generator.choice((0, rate_mbps))
            excess.update_rates()
        else:
            stream_counts[channel] += 1
            excess.add_streams(channel, 1)
        assert all(excess.get_stream_mbps(each) == compute_excess_mbps(each) for each in planned_mbps)
        expected_mbps = sum(count * compute_excess_mbps(each) for each, count in stream_counts.items())
        assert excess.total_mbps == pytest.approx(expected_mbps, abs=1e-9)
