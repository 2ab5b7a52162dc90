"""Stops the busiest relay of random chains whose trunks are nearly full, on the virtual clock.

Usage: python -m benchmarks.stopping_relays FIRST_SEED COUNT
"""

import multiprocessing
import random
import statistics
import sys

from msgspec.structs import replace

from relaytree.model.admission import NO_LOAD, add_load
from relaytree.model.sizing import compute_channel_load, compute_declared_descriptor, compute_required_kbps
from tests.support.forwarding.convergence import is_served, start_cluster
from tests.support.planning import create_channel, create_topology, create_trunk

TIMEOUT_S = 40.0
WORKER_COUNT = 8


def stop_relay(seed: int) -> tuple[float, bool, float] | None:
    """Return the duration, whether a stream had a gap or an end, and the longest delay. None: the load did not fit."""
    generator = random.Random(seed)
    count, rate_kbps = generator.randint(3, 16), generator.choice((1500, 3000, 6000))
    if seed % 2:
        count, rate_kbps = generator.randint(6, 40), generator.choice((200, 500, 800))
    ratio, relay_count = generator.choice((1, 5, 10)), generator.randint(2, 4)
    delay_ms, spare_share = generator.choice((5, 25)), generator.choice((0.1, 0.3, 0.6, 1.5))
    channels = [replace(create_channel(index, rate_kbps), keyframe_ratio=ratio) for index in range(count)]
    load = add_load(NO_LOAD, compute_channel_load(compute_declared_descriptor(channels[0])), count)
    capacity_mbps = (compute_required_kbps(*load, 130.0) + spare_share * rate_kbps + 100) / 1000
    trunks = [create_trunk(site, site + 1, capacity_mbps=capacity_mbps, delay_ms=delay_ms) for site in range(2)]
    cluster = start_cluster(create_topology([relay_count, 1], trunks, channels), seed)
    for channel in range(count):
        cluster.add_viewers(channel, relay_count + 1, delay_s=0.05 * channel)
    network = cluster.network
    network.run_for(14)
    if not all(map(is_served, cluster.sinks.values())):
        return None
    streams, start_time_s = [sinks[-1] for sinks in cluster.sinks.values()], network.now_s
    for sink in streams:
        sink.max_delay_s = 0.0
    relays = filter(None, network.processes[1 : relay_count + 1])
    relay = max(relays, key=lambda process: process.core.count_child_subscriptions())
    relay.core.start_draining()
    while relay.core.count_child_subscriptions() and network.now_s < start_time_s + TIMEOUT_S:
        network.run_for(0.02)
    duration_s = network.now_s - start_time_s
    cluster.kill_nodes([relay.node])
    network.run_for(4)
    has_loss, delay_s = any(sink.gaps or sink.refusal for sink in streams), max(sink.max_delay_s for sink in streams)
    if has_loss or delay_s > 0.4 or duration_s > 10:
        inputs = f"{seed=} {count=} {rate_kbps=} {ratio=} {relay_count=} {delay_ms=} {spare_share=}"
        print(f"{inputs}: {duration_s=:.1f} {has_loss=} {delay_s=:.2f}", flush=True)
    return duration_s, has_loss, delay_s


def main() -> None:
    first_seed, count = map(int, sys.argv[1:])
    with multiprocessing.Pool(WORKER_COUNT) as pool:
        results = pool.map(stop_relay, range(first_seed, first_seed + count), 1)
    durations_s, losses, delays_s = zip(*filter(None, results), strict=True)
    print(
        f"{len(losses)} stops: {sum(losses)} with a gap or an end, {sum(delay_s > 0.4 for delay_s in delays_s)} with a "
        f"late frame, {sum(duration_s >= TIMEOUT_S for duration_s in durations_s)} unfinished, "
        f"{sum(duration_s > 10 for duration_s in durations_s)} over 10 s; median {statistics.median(durations_s):.1f} s"
    )


if __name__ == "__main__":
    main()
