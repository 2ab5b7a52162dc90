"""Seeded random schedules for the forwarding core. `python -m tests.support.forwarding.schedules --help`."""

import argparse
import itertools
import multiprocessing
import random
import sys
import time
from collections.abc import Callable
from functools import partial

import msgspec

from relaytree.model.node_plan import NO_NODE
from relaytree.model.sizing import KBIT_PER_BYTE
from tests.support.forwarding.checks import DELAY_BOUND_S, RECOVERY_BOUND_S, RecordingSink, require
from tests.support.forwarding.outages import VARIABLE_SIZE_DEVIATION, run_outages
from tests.support.forwarding.overlay import (
    DEFAULT_CHANNEL,
    Overlay,
    Parents,
    compute_limit_kbps,
    draw_tree,
    get_route_links,
)
from tests.support.forwarding.overloads import run_slowdown

CHANNEL_LIMIT_KBPS = 1700  # Twice the rate of one channel, so that replay is never the bottleneck.
TIGHT_LIMITS_KBPS = (0, 300, *[compute_limit_kbps(DEFAULT_CHANNEL)] * 2, 1700, 1700, 5000)
MAX_AGE_ERROR_S = 0.02
WARM_UP_DURATION_S = 0.7
# A resume that the links cannot replay is refused and retried until its frames have left the replay buffer.
RESUME_TIMEOUT_S = 8.0


def draw_arbitrary_parents(generator: random.Random, node_count: int) -> Parents:
    """Return parents that may form cycles, which is worse than any mix of epochs."""
    parents = {}
    for node in range(1, node_count):
        choices = [other for other in range(node_count) if other != node]
        parents[node] = generator.choice(choices), generator.choice([*choices, NO_NODE])
    return parents


class Schedule:
    def __init__(self, seed: int) -> None:
        self._answering_nodes: set[int] = set()
        self.generator = generator = random.Random(seed)
        self.node_count = generator.randint(4, 6)
        channel_count = 1 + (generator.random() < 0.2)
        channels = [msgspec.structs.replace(DEFAULT_CHANNEL, name=f"channel-{index}") for index in range(channel_count)]
        self.overlay = Overlay(self.node_count, channels, seed)
        self.network = self.overlay.network
        self._fault_end_time_s = 0.0
        self._has_exceeded_envelope = False  # The publisher of channel 0.
        self._probes: dict[tuple[int, int], RecordingSink] = {}
        self._set_valid_plan()
        self.overlay.start_publishers()
        self.network.run_for(0.1)
        self._pairs = [(node, channel) for node in range(1, self.node_count) for channel in range(channel_count)]
        self._sinks = {pair: self.overlay.add_viewer(*pair) for pair in self._pairs if generator.random() < 0.7}
        self.network.run_for(WARM_UP_DURATION_S)
        for pair, sink in self._sinks.items():
            require(sink.frame_count, "liveness", partial("the first viewer {} has no frame".format, pair))

    def run_moves(self) -> None:
        """No fault: every tree changes in every epoch, and some nodes adopt late."""
        generator, overlay = self.generator, self.overlay
        overlay.draw_adoption_delay_s = lambda _: generator.random() * (1.0 if generator.random() < 0.2 else 0.05)
        for _ in range(generator.randint(1, 4)):
            self._set_valid_plan()
            self.network.run_for(generator.uniform(0.0, 0.3))
            overlay.release_reservations()
            self.network.run_for(generator.uniform(0.0, 0.3))
        overlay.draw_adoption_delay_s = lambda _: 0.005
        overlay.release_reservations()
        self._wait_until(self._is_on_primary_parents, 6.0, "nodes are not on their primary parents")
        self._check_no_loss(self._sinks, DELAY_BOUND_S)

    def run_single_fault(self) -> None:
        """One relay fails, or is only suspected, and no epoch follows. No other edge loses a frame."""
        generator, network = self.generator, self.network
        node, action = generator.randrange(1, self.node_count), generator.randrange(4)
        duration_s = generator.uniform(0.15, 0.6) if generator.random() < 0.5 else 5.0
        if action == 0:
            network.kill_process(node)
        elif action == 1:
            network.pause_process(node, duration_s)
        elif action == 2:
            network.isolate_node(node, duration_s)
        else:
            network.cut_path(self.overlay.routes[0][node][0], node, duration_s)
        network.run_for(RECOVERY_BOUND_S)
        sinks = {pair: sink for pair, sink in self._sinks.items() if pair[0] != node}
        self._check_no_loss(sinks, RECOVERY_BOUND_S)
        self._check_live(sinks)

    def run_chaos(self) -> None:
        """Overlapping faults, invalid plans and tight links. Afterwards every viewer is served again."""
        generator, overlay = self.generator, self.overlay
        overlay.draw_adoption_delay_s = lambda _: generator.random() * (1.5 if generator.random() < 0.2 else 0.05)
        actions = [self._change_plan] * 4 + [overlay.release_reservations] * 2
        actions += [self._inject_fault] * generator.randint(0, 4) + [self._toggle_viewer, self._change_stream]
        for _ in range(generator.randint(3, 14)):
            generator.choice(actions)()
            self.network.run_for(generator.expovariate(1 / 0.1))
        overlay.size_factors = [1.0] * len(overlay.channels)
        overlay.draw_adoption_delay_s = lambda _: 0.005
        self.network.run_until(max(self.network.now_s, self._fault_end_time_s))
        self._set_valid_plan()
        self.network.run_for(0.01)
        if backlog_duration_s := self._compute_backlog_duration_s():
            self._check_catch_up(backlog_duration_s)
        else:
            self._wait_until(self._are_edges_serving, RECOVERY_BOUND_S, "new viewers get no frame")
            self._wait_until(self._are_viewers_live, RESUME_TIMEOUT_S, "viewers are not live")

    def run_reservation_changes(self) -> None:
        """Limits rise and fall on saturated links, with late adopters, broken connections and restarts."""
        generator, overlay, network = self.generator, self.overlay, self.network
        overlay.size_factors[0] = 6.0
        overlay.draw_adoption_delay_s = lambda _: generator.random() * (2.0 if generator.random() < 0.3 else 0.01)
        for _ in range(generator.randint(1, 3)):
            keys = get_route_links(overlay.routes)
            overlay.set_plan(overlay.routes, {key: generator.choice(TIGHT_LIMITS_KBPS) for key in keys})
            network.run_for(0.02)
            generator.choice((network.reset_connections, overlay.restart_node))(generator.randrange(self.node_count))
            network.run_for(0.03)
            overlay.release_reservations()
            network.run_for(generator.random())

    def check_release(self) -> None:
        """After the last viewer, no node holds a subscription or a frame."""
        for sink in list(self.overlay.viewers):
            self.overlay.remove_viewer(sink)
        self._wait_until(self._is_released, 8.0, "state remains after the last viewer")

    def _set_valid_plan(self) -> None:
        routes = [draw_tree(self.generator, self.node_count) for _ in self.overlay.channels]
        self.overlay.set_plan(routes, CHANNEL_LIMIT_KBPS * len(routes))

    def _change_plan(self) -> None:
        generator = self.generator
        draw_parents = generator.choice((draw_tree, draw_arbitrary_parents))
        routes = [draw_parents(generator, self.node_count) for _ in self.overlay.channels]
        if generator.random() < 0.25:
            routes = self.overlay.routes
        if generator.random() < 0.6:
            self.overlay.set_plan(routes, CHANNEL_LIMIT_KBPS * len(routes))
        else:
            self.overlay.set_plan(routes, {key: generator.choice(TIGHT_LIMITS_KBPS) for key in get_route_links(routes)})

    def _inject_fault(self) -> None:
        generator, network = self.generator, self.network
        node, peer = generator.sample(range(self.node_count), 2)
        duration_s = generator.choice((0.01, 0.3, 0.3, 1.0, 3.5)) * generator.random()
        self._fault_end_time_s = max(self._fault_end_time_s, network.now_s + duration_s)
        action = generator.randrange(7)
        if action < 2:
            network.kill_process(node)
            network.schedule(network.now_s + duration_s, None, partial(self.overlay.restart_node, node))
        elif action == 2:
            network.pause_process(node, duration_s)
        elif action == 3:
            network.isolate_node(node, duration_s)
        elif action == 4:
            network.cut_path(node, peer, duration_s)
        elif action == 5:
            network.reset_connections(node)
        elif (process := network.processes[node]) is not None:
            process.wall_clock_offset_s += generator.choice((-3600, 3600))

    def _change_stream(self) -> None:
        self.overlay.size_factors[0] = self.generator.choice((0.0, 1.0, 6.0))
        self._has_exceeded_envelope |= self.overlay.size_factors[0] > 1

    def _toggle_viewer(self) -> None:
        pair = self.generator.choice(self._pairs)
        if pair in self._sinks:
            self.overlay.remove_viewer(self._sinks.pop(pair))
        elif self._is_serving(pair[0]):
            self._sinks[pair] = self.overlay.add_viewer(*pair)

    def _is_serving(self, node: int) -> bool:
        process = self.network.processes[node]
        return process is not None and process.resume_time_s <= self.network.now_s and process.core.is_ready()

    def _compute_backlog_duration_s(self) -> float:
        """Return how long a link needs for what a publisher above its envelope has left in queues, without loss."""
        if not self._has_exceeded_envelope:
            return 0.0
        last_sequence = min([max(self.overlay.sources[0].numbering_times_s), *self._get_paced_sequences().values()])
        size = sum(len(frame[1]) for sequence, frame in self.overlay.published[0].items() if sequence > last_sequence)
        return size * KBIT_PER_BYTE / (CHANNEL_LIMIT_KBPS - DEFAULT_CHANNEL.bitrate_kbps) / len(self.overlay.channels)

    def _get_paced_sequences(self) -> dict[int, int]:
        """Return by node the newest frame of channel 0, if later ones wait for the rate of a link of its path."""
        channels = {each.node: each.core.state.channels.get(0) for each in filter(None, self.network.processes)}
        return {node: each.buffer.last_sequence for node, each in channels.items() if each and each.pacing_state.lag_ms}

    def _check_catch_up(self, backlog_duration_s: float) -> None:
        """New viewers start or are refused in time, and are live once the links have had `backlog_duration_s` more."""
        network, deadline_s = self.network, self.network.now_s + RECOVERY_BOUND_S
        are_edges_serving = partial(self._are_edges_serving, self._is_live_or_refused)
        self._wait_until(are_edges_serving, RECOVERY_BOUND_S, "new viewers get no frame and no refusal")
        resume_deadline_s = network.now_s + RESUME_TIMEOUT_S
        timeout_s = deadline_s + backlog_duration_s - network.now_s
        self._wait_until(self._are_edges_serving, timeout_s, "new viewers get no live frame")
        self._wait_until(self._are_viewers_live, resume_deadline_s - network.now_s, "viewers are not live")

    def _are_edges_serving(self, is_served: Callable[[int, RecordingSink], bool] | None = None) -> bool:
        is_served = is_served or self._is_live
        self._are_viewers_live()
        for pair, probe in self._probes.items():
            is_served(pair[1], probe)  # It may record a refusal, before the retry replaces that probe.
        for pair in self._sinks:
            if (pair not in self._probes or self._probes[pair].refusal is not None) and self._is_serving(pair[0]):
                self._probes[pair] = self.overlay.add_viewer(*pair)
        return all(pair in self._probes and is_served(pair[1], self._probes[pair]) for pair in self._sinks)

    def _is_live_or_refused(self, channel: int, sink: RecordingSink) -> bool:
        """Only channel 0 has a backlog. Its new viewers must not begin with a late frame."""
        if channel:
            return self._is_live(channel, sink)
        node = self.overlay.viewers[sink][0].node
        for time_s, send_time_s in sink.frame_times_s[:1]:
            is_timely = time_s - send_time_s < DELAY_BOUND_S + MAX_AGE_ERROR_S
            require(is_timely, "delay", lambda: f"a viewer of node {node} began with a late frame")
        if sink.frame_count or (sink.refusal is not None and sink.refusal.reason == "capacity"):
            self._answering_nodes.add(node)
        return node in self._answering_nodes

    def _are_viewers_live(self) -> bool:
        """Resume each ended stream with `after`, as a client does."""
        for (node, channel), sink in self._sinks.items():
            process = self.overlay.viewers[sink][0]
            if (sink.refusal is not None or process is not self.network.processes[node]) and self._is_serving(node):
                self.overlay.remove_viewer(sink)
                after_sequence = None if sink.next_sequence is None else sink.next_sequence - 1
                self._sinks[node, channel] = self.overlay.add_viewer(node, channel, after_sequence)
        return all(self._is_live(channel, sink) for (_, channel), sink in self._sinks.items())

    def _is_live(self, channel: int, sink: RecordingSink) -> bool:
        frame = self.overlay.published[channel].get((sink.next_sequence or 0) - 1)
        return sink.refusal is None and frame is not None and self.network.now_s - frame[0] < DELAY_BOUND_S

    def _is_on_primary_parents(self) -> bool:
        return all(
            self.overlay.get_parents(node, channel) == [self.overlay.routes[channel][node][0]]
            or (self.overlay.get_parents(node, channel) == [] and (node, channel) not in self._sinks)
            for node, channel in self._pairs
        )

    def _is_released(self) -> bool:
        statuses = [process.core.get_status() for process in filter(None, self.network.processes)]
        return not (
            self.network.loop_checker.active
            or any(status.channels for status in statuses if status.name != "node-0")
            or any(link.required_mbps for status in statuses for link in status.links)
        )

    def _check_no_loss(self, sinks: dict[tuple[int, int], RecordingSink], max_delay_s: float) -> None:
        for pair, sink in sinks.items():
            require(
                not sink.gaps and not sink.refusal, "gap", partial("{}: {} {}".format, pair, sink.gaps, sink.refusal)
            )
            require(sink.max_delay_s < max_delay_s, "delay", partial("{}: {:.3f} s".format, pair, sink.max_delay_s))

    def _check_live(self, sinks: dict[tuple[int, int], RecordingSink]) -> None:
        for (node, channel), sink in sinks.items():
            require(self._is_live(channel, sink), "liveness", partial("node {} is not live".format, node))

    def _wait_until(self, condition: Callable[[], bool], timeout_s: float, message: str) -> None:
        deadline_s = self.network.now_s + timeout_s
        while not condition():
            require(self.network.now_s < deadline_s, "liveness", lambda: f"{message} after {timeout_s} s")
            self.network.run_for(0.1)


def run_tight_moves(seed: int, epoch_count: int = 12) -> None:
    """Every tree changes in every epoch, on links with no spare and paths whose delays differ by several frames."""
    channel = msgspec.structs.replace(DEFAULT_CHANNEL, bitrate_kbps=4000, fps=60, keyframe_ratio=2)
    overlay = Overlay(7, [channel], seed, max_delay_s=0.025)
    generator, network = overlay.generator, overlay.network
    limits_kbps = dict.fromkeys(itertools.permutations(range(7), 2), compute_limit_kbps(channel))
    overlay.set_plan([draw_tree(generator, 7)], limits_kbps)
    network.run_for(0.5)
    overlay.start_publishers()
    sinks = [overlay.add_viewer(node) for node in range(1, 7)]
    overlay.draw_adoption_delay_s = lambda _: generator.random() * 0.1
    for _ in range(epoch_count):
        network.run_for(generator.uniform(0.1, 0.6))
        overlay.set_plan([draw_tree(generator, 7)], limits_kbps)
    network.run_for(RECOVERY_BOUND_S)
    results = [(sink.gaps, sink.refusal, round(sink.max_delay_s, 3)) for sink in sinks]
    is_intact = all(not gaps and not refusal and delay_s < DELAY_BOUND_S for gaps, refusal, delay_s in results)
    require(is_intact, "gap", lambda: f"gaps, refusal and delay by node: {results}")


TIGHT_MOVES_PERIOD = 97  # Such a schedule costs as much as twenty others.
MODES = (*[Schedule.run_chaos, Schedule.run_moves] * 2, Schedule.run_single_fault, Schedule.run_reservation_changes)


def run_schedule(seed: int) -> None:
    """Raise `ViolationError`, with the seed in a note, if the schedule breaks a promise."""
    is_tight, mode = seed % TIGHT_MOVES_PERIOD == TIGHT_MOVES_PERIOD - 1, MODES[seed % len(MODES)]
    try:
        if is_tight:
            run_tight_moves(seed)
        else:
            schedule = Schedule(seed)
            mode(schedule)
            schedule.check_release()
    except Exception as error:
        error.add_note(f"seed {seed} ({(run_tight_moves if is_tight else mode).__name__})")
        raise


def describe_failure(run_seed: Callable[[int], None], seed: int) -> str | None:
    try:
        run_seed(seed)
    except Exception as error:
        return f"{error.__notes__[-1]}: {type(error).__name__}: {error}"
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description="Run seeded schedules, and print the seed of each that fails.")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--workers", type=int, default=None)
    parser.add_argument("--outages", dest="run_seed", action="store_const", const=run_outages, default=run_schedule)
    run_variable_outages = partial(run_outages, size_deviation=VARIABLE_SIZE_DEVIATION)
    parser.add_argument("--variable-outages", dest="run_seed", action="store_const", const=run_variable_outages)
    parser.add_argument("--slowdowns", dest="run_seed", action="store_const", const=run_slowdown)
    arguments, start_time_s, failure_count = parser.parse_args(), time.monotonic(), 0
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with multiprocessing.Pool(arguments.workers) as pool:
        failures = pool.imap_unordered(partial(describe_failure, arguments.run_seed), seeds, chunksize=5)
        for failure in filter(None, failures):
            failure_count += 1
            print(failure, flush=True)
    print(f"{failure_count} of {len(seeds)} schedules failed, in {time.monotonic() - start_time_s:.0f} s")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
