"""Metros with lanes and standbys, retrying viewers and variable frame sizes, for slow and throttled paths."""

import itertools
import math
import random
from functools import partial

from relaytree.model.topology import Channel
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S, RecordingSink, require
from tests.support.forwarding.overlay import Overlay, Parents, compute_limit_kbps

RETRY_INTERVAL_S = 0.2
PLANNING_INTERVAL_S = 0.1
REPLAY_SHARE = 0.15  # The planner's spare for replay on a backup link.
LANE_COUNT = 2
SITE_SIZE = 4  # Edges with viewers. The first `LANE_COUNT` are gateways, and the site's standby follows the last.

Pair = tuple[int, int]  # An edge and a channel.


class Metros:
    """The origin feeds the first site, and each site the next. A channel with a lower index has more viewers."""

    def __init__(
        self,
        seed: int = 0,
        channel_count: int = 20,
        site_count: int = 2,
        bitrate_kbps: int = 600,
        size_deviation: float = 0.0,
        grants_rate: bool = False,
    ) -> None:
        channels = [Channel(f"channel-{index}", 0, bitrate_kbps, 20, 2, 5) for index in range(channel_count)]
        self.sites = [
            range(first, first + SITE_SIZE) for first in range(1, site_count * (SITE_SIZE + 1), SITE_SIZE + 1)
        ]
        self.edges, self.standbys = list(itertools.chain(*self.sites)), [site.stop for site in self.sites]
        self.overlay = Overlay(self.standbys[-1] + 1, channels, seed, max_delay_s=0.008, size_deviation=size_deviation)
        self.network = self.overlay.network
        self.network.socket_buffer_bytes = 1 << 20
        self.sinks: dict[Pair, list[RecordingSink]] = {}  # One for each request.
        self.max_requested_kbps = 0  # Above the standing limits, summed over all links.
        routes = [self._create_route(index % LANE_COUNT) for index in range(channel_count)]
        lane_kbps = compute_limit_kbps(channels[0], math.ceil(channel_count / LANE_COUNT), size_deviation)
        self._limits_kbps = {}
        for node, (primary, backup) in itertools.chain(*(route.items() for route in routes)):
            self._limits_kbps[primary, node] = lane_kbps
            self._limits_kbps[backup, node] = int((1 + REPLAY_SHARE) * lane_kbps)
        self.overlay.set_plan(routes, self._limits_kbps)
        self.overlay.start_publishers()
        self.network.run_for(0.5)
        self._answer_reports(grants_rate)

    def watch_channels(self, channels: range | None = None) -> list[Pair]:
        pairs = list(itertools.product(self.edges, channels or range(len(self.overlay.channels))))
        for pair in pairs:
            self.sinks[pair] = []
            self.network.call_later(
                self.overlay.generator.random() * RETRY_INTERVAL_S, partial(self._poll_client, pair)
            )
        return pairs

    def find_defect(self, pair: Pair, start_s: float, end_s: float) -> str | None:
        """Describe the first gap, end, late frame or stall of `pair` between the two times."""
        live_times_s = [start_s]
        for sink in self.sinks[pair]:
            for time_s, _ in sink.gap_records:
                if start_s < time_s < end_s:
                    return f"gap at {time_s:.3f} s"
            if sink.frame_count and start_s < sink.close_time_s < end_s:
                return f"end at {sink.close_time_s:.3f} s: {sink.refusal}"
            for time_s, publish_time_s in sink.frame_times_s:
                if start_s < time_s < end_s:
                    if time_s - publish_time_s > DELAY_BOUND_S:
                        return f"frame {time_s - publish_time_s:.3f} s late at {time_s:.3f} s"
                    live_times_s.append(time_s)
        for time_s, next_time_s in itertools.pairwise([*live_times_s, end_s]):
            if next_time_s - time_s > DELAY_BOUND_S:
                return f"no frame from {time_s:.3f} to {next_time_s:.3f} s"
        return None

    def find_defects(self, start_s: float, end_s: float, excluded_edge: int | None = None) -> dict[Pair, str]:
        defects = {pair: self.find_defect(pair, start_s, end_s) for pair in self.sinks if pair[0] != excluded_edge}
        return {pair: defect for pair, defect in defects.items() if defect}

    def get_refusal_reasons(self) -> set[str]:
        return {sink.refusal.reason for sinks in self.sinks.values() for sink in sinks if sink.refusal}

    def _create_route(self, lane: int) -> Parents:
        parents, primary_source, backup_source = {}, 0, 0
        for site in self.sites:
            gateway, standby = site[lane], site.stop
            parents |= dict.fromkeys(site, (gateway, standby))
            parents |= {gateway: (primary_source, standby), standby: (gateway, backup_source)}
            primary_source, backup_source = gateway, standby
        return parents

    def _poll_client(self, pair: Pair) -> None:
        self.network.call_later(RETRY_INTERVAL_S, partial(self._poll_client, pair))
        process, sinks = self.network.processes[pair[0]], self.sinks[pair]
        if process is not None and process.resume_time_s <= self.network.now_s and (not sinks or sinks[-1].refusal):
            next_sequence = sinks[-1].next_sequence if sinks else None
            viewer_count = len(self.overlay.channels) - pair[1]
            sinks.append(self.overlay.add_viewer(*pair, next_sequence and next_sequence - 1, viewer_count))

    def _answer_reports(self, grants_rate: bool) -> None:
        self.network.call_later(PLANNING_INTERVAL_S, partial(self._answer_reports, grants_rate))
        limits_kbps = self.overlay.add_requested_rates(self._limits_kbps)
        requested_kbps = sum(limits_kbps.values()) - sum(self._limits_kbps.values())
        self.max_requested_kbps = max(self.max_requested_kbps, requested_kbps)
        if grants_rate and any(self.overlay.links[key].limit_kbps != limit for key, limit in limits_kbps.items()):
            self.overlay.set_plan(self.overlay.routes, limits_kbps)


def run_slowdown(seed: int) -> None:
    """One gateway is slow or throttled, or its trunk is. Every other edge is live after 2 s, and stays so."""
    generator = random.Random(seed)
    action, level = generator.choice(("slow", "throttle", "throttle_trunk")), generator.uniform(0.02, 0.98)
    period_s, is_fair = generator.choice((0.1, 0.3, 0.6, 1.0)), generator.random() < 0.5
    options = generator.choice((2, 6, 16)), 2, 600, generator.choice((0.0, 0.4)), generator.random() < 0.5
    metros, duration_s = Metros(seed, *options), generator.choice((5.0, 18.0))
    network, site_index = metros.network, generator.randrange(2)
    gateway = metros.sites[site_index][0]
    try:
        metros.watch_channels()
        network.run_for(3.0 + generator.random())
        start_s = network.now_s
        if action == "slow":
            network.slow_process(gateway, level, period_s, duration_s)
        elif action == "throttle":
            network.throttle_node(gateway, level, duration_s, is_fair)
        else:
            network.throttle_path((metros.overlay.routes[0][gateway][0], gateway), level, duration_s)
        network.run_for(duration_s + RECOVERY_BOUND_S)
        excluded_edge = None if action == "throttle_trunk" else gateway
        defects = metros.find_defects(start_s + RECOVERY_BOUND_S, network.now_s, excluded_edge)
        require(not defects, "slowdown", lambda: f"from {start_s:.2f} s, {len(defects)} like {min(defects.items())}")
    except Exception as error:
        error.add_note(f"seed {seed} ({action} {gateway} at {level:.2f}, period {period_s} s, {is_fair=}, {options})")
        raise
