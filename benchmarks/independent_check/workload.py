"""Seeded publishers, viewers and faults. All times are relative to the start of the run."""

import itertools
import random
from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from .network import Channel, Network

SLOW_READER_PAUSE_S = 25.0
FIRST_FAULT_TIME_S = 12.0
QUIET_END_S = 8.0
OUTAGE_DURATION_S = 11.0
PUBLISHER_JITTER_S = 0.08


@dataclass
class PublisherPlan:
    channel: Channel
    clip: np.ndarray
    # (start, end, is_half_open). A half-open connection stays open after its last frame.
    periods: list[tuple[float, float, bool]]
    jitter_s: float


@dataclass
class ViewerPlan:
    channel: str
    behavior: str  # steady, keyframe, roaming or slow
    edges: list[str]  # A roaming viewer resumes at each of them in turn.
    start_time_s: float
    end_time_s: float
    viewer_counts: list[tuple[float, int]] = field(default_factory=lambda: [(0.0, 1)])
    steered_viewer: int | None = None
    site_edges: list[str] = field(default_factory=list)  # A steered viewer retries at these in turn.


@dataclass
class FaultPlan:
    time_s: float
    action: str
    target: str
    duration_s: float


def select_channels(
    network: Network, demand: list[dict[str, str]], load_share: float, generator: random.Random
) -> list[Channel]:
    """Return random channels that deliver at most `load_share` of the frames of time 0, so seeds have equal loads."""
    frame_rates: Counter[str] = Counter()
    for row in demand:
        if float(row["time_s"]) == 0:
            frame_rates[row["channel"]] += network.channels[row["channel"]].fps
    # The scenario's flash crowd is on the channel with the largest viewer count, so that channel is always played.
    surge_name = max(demand, key=lambda row: int(row["viewers"]))["channel"]
    remaining_rate = load_share * frame_rates.total() - frame_rates[surge_name]
    names = []
    for name in generator.sample(list(network.channels), len(network.channels)):
        if name != surge_name and frame_rates[name] <= remaining_rate:
            names.append(name)
            remaining_rate -= frame_rates[name]
    # The first channel is played without its demand.
    names.insert(0, names.pop(min(range(len(names)), key=lambda index: frame_rates[names[index]])))
    names.insert(2, surge_name)
    return [network.channels[name] for name in names]


def plan_publishers(
    channels: list[Channel], clips: list[np.ndarray], duration_s: float, generator: random.Random
) -> list[PublisherPlan]:
    """Of every six publishers, one starts late, one leaves for 3 s, one jitters and one replaces its connection."""
    plans = []
    for index, channel in enumerate(channels):
        time_s, end_time_s = generator.uniform(5, duration_s - 10), duration_s + 1
        periods = {
            1: [(generator.uniform(3, 8), end_time_s, False)],
            3: [(-1, time_s, False), (time_s + 3, end_time_s, False)],
            5: [(-1, time_s, True), (time_s, end_time_s, False)],
        }.get(index % 6, [(-1, end_time_s, False)])
        plans.append(PublisherPlan(channel, clips[index], periods, PUBLISHER_JITTER_S * (index % 6 == 4)))
    return plans


def plan_viewers(
    network: Network, channels: list[Channel], demand: list[dict[str, str]], duration_s: float, generator: random.Random
) -> list[ViewerPlan]:
    """Compress `demand` into `duration_s`, and add a surge on the unwatched channels[0] and the other behaviors."""
    names = [channel.name for channel in channels[1:]]
    time_scale = duration_s / (float(demand[-1]["time_s"]) + 1)
    plans: list[ViewerPlan] = []
    open_plans: dict[tuple[str, str], ViewerPlan] = {}
    for row in demand:
        pair, time_s, count = (row["channel"], row["edge"]), float(row["time_s"]) * time_scale, int(row["viewers"])
        if pair in open_plans and count == 0:
            open_plans.pop(pair).end_time_s = time_s
        elif pair in open_plans:
            open_plans[pair].viewer_counts.append((time_s, count))
        elif count > 0 and pair[0] in names:
            open_plans[pair] = ViewerPlan(pair[0], "steady", [pair[1]], time_s, duration_s, [(time_s, count)])
            plans.append(open_plans[pair])
    demand_plans = list(plans)
    for edge in network.edges:
        time_s = duration_s * 0.3 + generator.uniform(0, 10)
        plans.append(ViewerPlan(channels[0].name, "steady", [edge], time_s, duration_s * 0.9, [(time_s, 500)]))
    for _ in range(int(duration_s * 2)):
        # Half of the short sessions share a pair with another viewer; the others are mostly cold joins.
        other = generator.choice(demand_plans)
        channel, edges = other.channel, other.edges
        if generator.random() < 0.5:
            channel, edges = generator.choice(names), [generator.choice(network.edges)]
        time_s = generator.uniform(3, duration_s - 3)
        end_time_s = min(duration_s, time_s + generator.uniform(2.5, 10))
        plans.append(ViewerPlan(channel, generator.choice(["steady", "keyframe"]), edges, time_s, end_time_s))
    for _ in range(6):
        edges = generator.choices(network.edges, k=int(duration_s / 5))
        plans.append(ViewerPlan(generator.choice(names), "roaming", edges, generator.uniform(3, 8), duration_s))
    for edge in generator.choices(network.edges, k=3):
        time_s = 3.0  # A zapping viewer leaves some channels before their first frame.
        while (end_time_s := time_s + generator.uniform(0.1, 2.5)) < duration_s:
            plans.append(ViewerPlan(generator.choice(names), "keyframe", [edge], time_s, end_time_s))
            time_s = end_time_s
    fastest_channel = max(channels[1:], key=lambda channel: channel.bitrate_kbps).name
    for other in [plan for plan in demand_plans if plan.channel == fastest_channel][:4]:
        plans.append(ViewerPlan(fastest_channel, "slow", other.edges, 9, min(duration_s, 14 + SLOW_READER_PAUSE_S)))
    return plans


def steer_viewers(network: Network, plans: list[ViewerPlan], share: float, generator: random.Random) -> None:
    for index, plan in enumerate(plans):
        if plan.behavior in ("steady", "keyframe") and generator.random() < share:
            edges = [edge for edge in network.edges if network.node_sites[edge] == network.node_sites[plan.edges[0]]]
            plan.steered_viewer, plan.site_edges = index, generator.sample(edges, len(edges))


def plan_faults(duration_s: float, mean_interval_s: float, generator: random.Random) -> list[FaultPlan]:
    """Overlap a sequence of planner faults with a Poisson process of other faults.

    One planner fault stops every replica. During it, a partition or pause heals, and then the busiest relay fails.
    """
    last_time_s = duration_s - QUIET_END_S
    outage_time_s = generator.uniform(0.55, 0.65) * duration_s
    node_actions = ["kill", "pause", "isolate"]
    healing_fault = generator.choice([*itertools.product(["pause", "isolate"], ["edge", "site"]), ("cut", "trunk")])
    plans = [
        FaultPlan(outage_time_s, generator.choice(node_actions), "planner:all", OUTAGE_DURATION_S),
        FaultPlan(outage_time_s + 1, *healing_fault, generator.uniform(0.5, 3)),
        FaultPlan(outage_time_s + 6.5, generator.choice(["kill", *node_actions]), "relay:busiest", 3),
    ]
    data_faults = [*itertools.product(node_actions, ["relay:busiest", "edge", "origin", "site"]), ("cut", "trunk")]
    data_faults += [("cut", "trunk"), ("kill", "relay:two"), ("throttle", "trunk")]
    data_faults += itertools.product(["slow", "throttle"], ["relay:busiest", "edge", "origin"])
    planner_faults = list(itertools.product([*node_actions, "kill_wipe", "kill_rollback"], ["planner:leader"]))
    planner_faults += [("kill_wipe", "planner:follower"), ("pause", "site:leader"), ("isolate", "site:leader")]
    planner_faults += [("slow", "planner:leader"), ("kill", "planner:frontend")]
    for combinations in (data_faults, planner_faults):
        generator.shuffle(combinations)
        remaining = itertools.cycle(combinations)
        time_s = FIRST_FAULT_TIME_S + generator.uniform(0, 2)
        while time_s < last_time_s - 1:
            fault_duration_s = min(generator.uniform(0.3, 6), last_time_s - time_s)
            if outage_time_s - 4 - fault_duration_s < time_s < outage_time_s + OUTAGE_DURATION_S + 3:
                time_s += 1
                continue
            plans.append(FaultPlan(time_s, *next(remaining), fault_duration_s))
            if combinations is data_faults:
                time_s += generator.expovariate(1 / mean_interval_s)
            else:
                time_s += fault_duration_s + generator.uniform(4, 6)
    return sorted(plans, key=lambda plan: plan.time_s)
