"""Seeded sequences of changes and short faults on full trunks, with the admission rules as invariants.

No step lowers a capacity for longer than a stream waits. So a stream may end only for a higher priority that has a
publisher and gets a new stream, and no pair without a stream or a publisher may keep a live one out.
Every epoch fits the capacities, and counts each stream that lacks failure spare as unprotected.
Run `python -m tests.support.admission_sequences --count N` for more seeds than the tests have.
"""

import argparse
import random
import traceback

import numpy as np
from msgspec.structs import replace

from relaytree.model.directives import AudienceEvent, Directives
from relaytree.model.node_plan import NO_NODE
from relaytree.model.plan_delta import apply_delta, compute_snapshot
from relaytree.model.refusal import Resource
from relaytree.model.reports import NodeReport
from relaytree.model.topology import Node, Site, Topology
from relaytree.planning.engine import PlanningEngine
from relaytree.planning.topology_transition import compute_target_topology
from tests.support.plan_validation import PlanInspector
from tests.support.planning import LARGE_MBPS, EngineDriver, create_channel, create_trunk

ORIGINS = (0, 1)  # Each has its own site, with an ample trunk to the site of index 2.
STALL_TIMEOUT_S, STEP_S, CHANNEL_MBPS = 1.7, 0.1, 1.15


def create_network(generator):
    """Metros below the origins, whose trunks carry a few channels each."""
    metro_count, channel_count = generator.randint(2, 4), generator.randint(6, 12)
    sites = [Site(f"site-{index}", 0.5, 0.01) for index in range(2 + metro_count)]
    nodes = [Node(f"origin-{index}", index, "origin", LARGE_MBPS) for index in ORIGINS]
    trunks = [create_trunk(origin, 2) for origin in ORIGINS]
    for site in range(2, len(sites)):
        nodes += [Node(f"edge-{site}-{index}", site, "edge", LARGE_MBPS) for index in range(generator.randint(1, 2))]
        if site > 2:
            capacity_mbps = (generator.randint(2, 5) + 0.4) * CHANNEL_MBPS
            trunks.append(create_trunk(generator.randrange(2, site), site, capacity_mbps=capacity_mbps))
    if metro_count > 2 and generator.random() < 0.4:  # A second path to the last metro.
        sources = set(range(2, len(sites) - 1)) - {trunks[-1].source_site}
        trunks.append(create_trunk(generator.choice(sorted(sources)), len(sites) - 1, 0.3, 5, 2.4 * CHANNEL_MBPS))
    priorities = generator.choice([[0], [0, 0, 0, 1], [0, 0, 1, 2]])
    channels = [
        replace(
            create_channel(index), origin=index % 2, backup_origin=1 - index % 2, priority=generator.choice(priorities)
        )
        for index in range(channel_count)
    ]
    return Topology(tuple(sites), tuple(nodes), tuple(trunks), tuple(channels))


class AdmissionSequence:
    """The nodes adopt each epoch at once. A viewer whose request is refused, or whose stream ends, keeps retrying."""

    def __init__(self, seed):
        self.generator = generator = random.Random(seed)
        self.driver = EngineDriver(topology := create_network(generator))
        self.edges = [index for index, node in enumerate(topology.nodes) if node.role == "edge"]
        self.channel_count = len(topology.channels)
        self.live_channels = {index for index in range(self.channel_count) if generator.random() < 0.8}
        self.stalled_origins, self.directives = set(), Directives()
        self.viewer_counts, self.unplanned_pairs = {}, set()
        self.streamless_channels = {}  # By edge, as the leader knows them.
        self.streams = {}  # By pair: since when it has had no route, or None.
        self.served_pairs, self.recent_streams, self.was_interrupted, self.log = set(), set(), {}, []
        self.run_for(1)

    def report_state(self):
        engine, plan = self.driver.engine, self.driver.plan
        switchovers = {index: 1 for index, each in plan.origin_assignments.items() if each.switchover}
        for origin in set(ORIGINS) - plan.lost_nodes:
            field = "stalled_channels" if origin in self.stalled_origins else "published_channels"
            fields = {field: sorted(self.live_channels), "final_sequences": switchovers}
            engine.handle_report(NodeReport(origin, 1, plan.epoch, **fields))
        for edge in self.edges:
            channels = {channel for channel, node in self.viewer_counts.keys() - self.streams.keys() if node == edge}
            channels -= self.live_channels
            if channels != self.streamless_channels.get(edge):
                engine.handle_report(NodeReport(edge, 1, plan.epoch, streamless_channels=tuple(channels)))
                self.streamless_channels[edge] = channels
        engine.report_routes(plan.epoch, [(*pair, NO_NODE) for pair in self.viewer_counts.keys() - self.served_pairs])

    def run_for(self, duration_s):
        for _ in range(round(duration_s / STEP_S)):
            self.report_state()
            results = self.driver.run_for(STEP_S)
            self.unplanned_pairs = set() if results else self.unplanned_pairs
            self.update_streams()

    def update_streams(self):
        plan, now_s = self.driver.plan, self.driver.now_s
        rows = np.concatenate([plan.refusals, self.driver.engine.withheld_refusals]).tolist()
        resources = {(channel, edge): resource for edge, channel, resource, *_ in rows}
        pairs = self.viewer_counts.keys() - resources.keys() - self.unplanned_pairs
        self.served_pairs = {pair for pair in pairs if pair[1] not in plan.lost_nodes}
        new_streams = {pair for pair in self.served_pairs - self.streams.keys() if pair[0] in self.live_channels}
        self.recent_streams |= new_streams
        has_loss = bool(plan.lost_nodes or plan.lost_trunks)  # A repair may preempt too.
        priorities = [channel.priority for channel in plan.topology.channels]
        for pair, time_s in list(self.streams.items()):
            self.streams[pair] = None if pair in self.served_pairs else time_s or now_s
            if resources.get(pair, 0) >= Resource.PREEMPTED_TRUNK:
                resumed = {each for each in self.streams if self.was_interrupted.get(each) or has_loss}
                winners = [each for each in self.recent_streams | resumed if priorities[each[0]] > priorities[pair[0]]]
                assert winners, f"{pair} is preempted in epoch {plan.epoch}, and no higher priority has a new stream"
                del self.streams[pair]
            elif self.streams[pair] is not None and now_s > self.streams[pair] + STALL_TIMEOUT_S:
                winners = [each for each in self.recent_streams if priorities[each[0]] > priorities[pair[0]]]
                assert winners, f"the stream of {pair} ends in epoch {plan.epoch}: {resources.get(pair)}"
                del self.streams[pair]
        self.streams |= dict.fromkeys(new_streams)
        self.was_interrupted = {pair: time_s is not None for pair, time_s in self.streams.items()}

    def check_idle_pairs(self):
        """No trunk that refuses a live pair carries a channel only for viewers that wait for its publisher."""
        plan = self.driver.plan
        sites = [node.site for node in plan.topology.nodes]
        paths = PlanInspector(plan, self.served_pairs).paths
        trunks = {
            pair: set(zip((sites[each] for each in path[1:]), (sites[each] for each in path), strict=False))
            for pair, path in paths.items()
        }
        event_channels = {event.channel for event in self.directives.events}
        idle_trunks = {
            trunk
            for pair in paths.keys() - self.streams.keys()
            for trunk in trunks[pair]
            if pair[0] not in event_channels
            and not any(other[0] == pair[0] and trunk in trunks[other] for other in paths.keys() & self.streams.keys())
        }
        for edge, channel, resource, index, *_ in plan.refusals.tolist():
            if channel in self.live_channels and resource in (Resource.TRUNK, Resource.PREEMPTED_TRUNK):
                trunk = plan.topology.trunks[index].sites
                is_direct = trunk == (2, sites[edge])  # The pair requires no other trunk that may be full.
                assert not (is_direct and trunk in idle_trunks), f"idle pairs keep {channel, edge} off {trunk}"

    def check_protection(self):
        pairs = PlanInspector(self.driver.plan, self.served_pairs).find_unprotected_pairs() & self.streams.keys()
        count = self.driver.results[-1].statistics.unprotected_pair_count
        assert len(pairs) <= count, f"{pairs} lack failure spare; unprotected_pair_count is {count}"

    def set_viewers(self, pair, viewer_count):
        self.driver.set_viewers([pair], viewer_count, is_blocked=viewer_count > 0)
        self.unplanned_pairs.add(pair)
        self.viewer_counts[pair] = viewer_count
        if not viewer_count:
            del self.viewer_counts[pair]
            self.streams.pop(pair, None)
        self.served_pairs.discard(pair)

    def add_requests(self, count=2):
        for _ in range(count):
            pair = self.generator.randrange(self.channel_count), self.generator.choice(self.edges)
            if pair not in self.viewer_counts:
                self.set_viewers(pair, self.generator.choice([1, 10, 1000, 50_000]))

    def repeat_requests(self):
        for pair in sorted(self.viewer_counts.keys() - self.streams.keys()):
            if self.generator.random() < 0.3:
                viewer_count = self.viewer_counts[pair]
                self.set_viewers(pair, 0)
                self.run_for(STEP_S)
                self.set_viewers(pair, viewer_count)

    def remove_viewers(self):
        for pair in self.generator.sample(sorted(self.viewer_counts), min(2, len(self.viewer_counts))):
            self.set_viewers(pair, 0)

    def toggle_publisher(self):
        self.live_channels ^= {self.generator.randrange(self.channel_count)}

    def apply_topology(self):
        topology = compute_target_topology(self.driver.plan)
        trunks = [replace(trunk, price_per_mbps=self.generator.random()) for trunk in topology.trunks]
        channels = (*topology.channels, create_channel(len(topology.channels)))
        self.driver.engine.set_topology(replace(topology, trunks=tuple(trunks), channels=channels))

    def elect_leader(self):
        self.driver.engine = PlanningEngine(apply_delta(None, compute_snapshot(self.driver.plan)))
        for pair, viewer_count in self.viewer_counts.items():
            self.driver.set_viewers([pair], viewer_count)
        self.driver.engine.acknowledge_epoch(self.driver.plan.epoch)
        self.driver.engine.request_epoch()
        self.streamless_channels = {}

    def inject_loss(self, nodes=(), trunks=()):
        self.driver.engine.set_lost(frozenset(nodes), frozenset(trunks))
        self.run_for(0.5)
        self.generator.choice([self.add_requests, self.add_requests, self.apply_topology])()
        self.run_for(0.5)
        self.driver.engine.set_lost(frozenset(), frozenset())

    def cut_trunk(self):
        self.inject_loss(trunks=[self.generator.choice(self.driver.plan.topology.trunks).sites])

    def pause_node(self):
        self.inject_loss(nodes=[self.generator.choice([*ORIGINS, *self.edges])])

    def stall_publishers(self):
        self.stalled_origins = {self.generator.choice(ORIGINS)}
        self.run_for(1)
        self.stalled_origins = set()

    def drain_origin(self):
        origin = self.generator.choice(ORIGINS)
        self.driver.engine.set_directives(replace(self.directives, drained_nodes=frozenset([origin])))
        self.run_for(4)
        channels = [each for each in self.live_channels if self.driver.plan.get_active_origin(each) == origin]
        assert not channels, f"channels {channels} stay at the drained origin {origin}"
        self.driver.engine.set_directives(self.directives)

    def add_event(self):
        channel = self.generator.randrange(self.channel_count)
        event = AudienceEvent("final", channel, tuple(self.edges), 1000, 0.0, 1e6)
        self.directives = Directives(events=(event,) if not self.directives.events else self.directives.events)
        self.driver.engine.set_directives(self.directives)

    def wait_for_full_plan(self):
        self.run_for(3)
        self.driver.run_for(25)

    def run_steps(self, step_count):
        steps = [
            self.add_requests,
            self.repeat_requests,
            self.remove_viewers,
            self.toggle_publisher,
            self.apply_topology,
            self.elect_leader,
            self.cut_trunk,
            self.pause_node,
            self.stall_publishers,
            self.drain_origin,
            self.add_event,
            self.wait_for_full_plan,
        ]
        for _ in range(5):
            self.add_requests(6)
            self.run_for(0.5)
        self.run_for(3)
        for step in self.generator.choices(steps, k=step_count):
            self.log.append(step.__name__)
            self.recent_streams = set()
            self.add_requests(self.generator.randrange(3))
            step()
            self.run_for(3.5)
            self.check_idle_pairs()
            self.check_protection()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--count", type=int, default=100)
    arguments, failure_count = parser.parse_args(), 0
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
        sequence = AdmissionSequence(seed)
        try:
            sequence.run_steps(12)
        except AssertionError:
            failure_count += 1
            print(
                f"seed {seed}, step {len(sequence.log)} {sequence.log[-2:]}: {traceback.format_exc().splitlines()[-1]}"
            )
    print(f"{failure_count} of {arguments.count} sequences failed")


if __name__ == "__main__":
    main()
