"""Frames lost and the longest stall when a relay fails silently, by suspicion timeout and spare rate.

The production cores run on the simulated network, with no planner. An edge receives 10 channels of 2 Mbit/s through two
relays. The first relay is isolated, and the repair climbs two standby nodes whose links have the given spare rate.
Run from the repository root: `python -m benchmarks.forwarding_failures`.
"""

import msgspec

from relaytree.model.topology import Channel
from relaytree.node.core.connections import incoming as incoming_links
from tests.support.forwarding.overlay import Overlay, compute_limit_kbps

CHANNEL = Channel("channel", 0, bitrate_kbps=2000, fps=30, keyframe_interval_s=2, keyframe_ratio=6)
CHANNEL_COUNT = 10
SEED_COUNT = 5
PARENTS = {1: (0, 3), 2: (1, 4), 3: (1, 0), 4: (2, 3), 5: (2, 4)}
SPARE_SHARES = (0.0, 0.1, 0.25, 0.5, 1.0)
TIMEOUTS_S = (None, 0.1, 0.2, 0.3, 0.5)  # None: the relay is killed, so its connections are reset.


def simulate_failure(timeout_s: float | None, spare_share: float, seed: int) -> tuple[float, float]:
    """Return the lost frames per channel and the longest stall."""
    incoming_links.SUSPICION_TIMEOUT_S = timeout_s or 1.0
    channels = [msgspec.structs.replace(CHANNEL, name=f"channel-{index}") for index in range(CHANNEL_COUNT)]
    overlay = Overlay(6, channels, seed, max_delay_s=0.01)
    overlay.set_plan([PARENTS] * CHANNEL_COUNT, int(compute_limit_kbps(CHANNEL, CHANNEL_COUNT) * (1 + spare_share)))
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    sinks = [overlay.add_viewer(5, channel) for channel in range(CHANNEL_COUNT)]
    overlay.network.run_for(2.0 + overlay.generator.random())
    if timeout_s is None:
        overlay.network.kill_process(1)
    else:
        overlay.network.isolate_node(1, 60.0)
    overlay.network.run_for(3.0)
    lost_count = sum(gap.last_sequence - gap.first_sequence + 1 for sink in sinks for gap in sink.gaps)
    return lost_count / CHANNEL_COUNT, max(sink.max_stall_s for sink in sinks)


def main() -> None:
    print("Worst of", SEED_COUNT, "seeds: lost frames per channel / longest stall in ms")
    print(f"{'timeout':>8}", *(f"{f'spare {share:.0%}':>12}" for share in SPARE_SHARES))
    for timeout_s in TIMEOUTS_S:
        cells = []
        for share in SPARE_SHARES:
            lost_counts, stalls_s = zip(
                *(simulate_failure(timeout_s, share, s) for s in range(SEED_COUNT)), strict=True
            )
            cells.append(f"{f'{max(lost_counts):.1f} / {max(stalls_s) * 1000:.0f}':>12}")
        print(f"{'killed' if timeout_s is None else f'{timeout_s:g} s':>8}", *cells, flush=True)


if __name__ == "__main__":
    main()
