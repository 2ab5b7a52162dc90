"""Changes of the active origin on random trees, which the nodes adopt in any order. The network checks for loops."""

import itertools
from functools import partial

import pytest
from msgspec.structs import replace

from relaytree.model.node_plan import Directory, OriginStart, encode_directory
from relaytree.model.origin_assignment import OriginAssignment, Switchover
from relaytree.model.topology import Node
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay, draw_tree

NODE_COUNT, LIMIT_KBPS = 8, 10_000
ORIGINS, EDGES = (0, NODE_COUNT - 1), range(1, NODE_COUNT - 1)


class TwoOriginOverlay(Overlay):
    def __init__(self, seed: int) -> None:
        super().__init__(NODE_COUNT, [DEFAULT_CHANNEL], seed, max_delay_s=0.008)
        nodes = [Node(f"node-{node}", node, "edge" if node in EDGES else "origin", 1e6) for node in range(NODE_COUNT)]
        self._directory = encode_directory(Directory(tuple(nodes), (DEFAULT_CHANNEL,)))
        self.assignments: dict[int, OriginAssignment] = {}  # By epoch.
        self.is_silent = False
        self.assign_origin(OriginAssignment(ORIGINS[0]))
        for node, index in itertools.product(ORIGINS, range(1, 200)):
            self.network.schedule(index / DEFAULT_CHANNEL.fps, self.get_process(node), partial(self._send_frame, node))

    def assign_origin(self, assignment: OriginAssignment) -> None:
        self.assignments[self.epoch + 1] = assignment
        tree = {
            node: (primary or assignment.node, backup or assignment.node)
            for node, (primary, backup) in draw_tree(self.generator, NODE_COUNT - 1).items()
        }
        self.set_plan([tree], LIMIT_KBPS)

    def begin_switchover(self, successor: int) -> None:
        former = self.assignments[self.epoch]
        switchover = Switchover(former.node, former.epoch, is_ready=True)
        self.assign_origin(OriginAssignment(successor, self.epoch + 1, switchover=switchover))

    def request_stop(self, is_answer_lost: bool = False) -> int:
        """Exchange the messages of the running switchover, and return its final sequence number."""
        assignment = self.assignments[self.epoch]
        predecessor, successor = map(self.get_process, (assignment.switchover.predecessor, assignment.node))
        (answer,) = predecessor.core.switchovers.answer_request(successor.node, {0: assignment.epoch})
        if not is_answer_lost:
            time_s = self.network.now_s + self.generator.uniform(0, 0.05)
            self.network.schedule(time_s, successor, partial(successor.core.switchovers.continue_channel, answer))
        return answer.sequence

    def complete_switchover(self, final_sequence: int) -> None:
        assignment = replace(self.assignments[self.epoch], switchover=None, last_sequence=final_sequence)
        self.assignments[self.epoch + 1] = assignment
        self.save_epoch()

    def _adopt_epoch(self, process, epoch, create) -> None:
        start, assignments = OriginStart(process.core.incarnation, 1), {0: self.assignments[epoch]}
        super()._adopt_epoch(
            process, epoch, lambda data: replace(create(data), origin_start=start, origin_assignments=assignments)
        )

    def _send_frame(self, node: int) -> None:
        process, payload = self.get_process(node), self.generator.randbytes(1000)
        if process.core.plan.can_publish(0) and not self.is_silent:
            if not process.core.state.get_or_create_channel(0).stream.has_publisher:
                process.core.set_publisher_state(0, True)
            sequence = process.core.publish_frame(0, payload, 0, int(process.get_wall_time_s() * 1e6))
            assert sequence not in self.published[0]
            self.published[0][sequence] = self.network.now_s, payload


@pytest.mark.parametrize("change", ["failover", "paused origin", "switchover"])
@pytest.mark.parametrize("first_seed", [0, 20])
def test_viewers_follow_two_changes_of_the_origin(change, first_seed):
    for seed in range(first_seed, first_seed + 20):
        overlay = TwoOriginOverlay(seed)
        network = overlay.network
        network.run_for(0.5)
        sinks = [overlay.add_viewer(edge) for edge in overlay.generator.sample(EDGES, 4)]
        network.run_for(1.5)
        overlay.draw_adoption_delay_s = lambda _node, overlay=overlay: overlay.generator.uniform(0, 0.15)
        for former_origin, origin in (ORIGINS, ORIGINS[::-1]):
            if change == "paused origin":
                network.pause_process(former_origin, 0.6 + overlay.generator.uniform(0, 0.3))
                network.run_for(0.6)
            if change == "switchover":
                core = overlay.get_process(former_origin).core
                core.report_input(0, core.plan.get_descriptor(0), is_flowing=True)
                overlay.begin_switchover(origin)
                network.run_for(0.2)
                final_sequence = overlay.request_stop()
                network.run_for(overlay.generator.choice([0, 0.45]))
                overlay.complete_switchover(final_sequence)
            else:
                overlay.assign_origin(OriginAssignment(origin, overlay.epoch + 1))
            network.run_for(3.0)
        expected_gap_count = 0 if change == "switchover" else 2
        for sink in sinks:
            assert (sink.refusal, len(sink.gaps)) == (None, expected_gap_count), f"seed {seed}: {sink.gaps}"
            assert sink.frame_time_s > network.now_s - 0.3 and sink.max_stall_s < 2, f"seed {seed}"


def test_silent_channel_keeps_its_streams_while_the_plan_blocks_its_failover():
    overlay = TwoOriginOverlay(seed=1)
    network, origin = overlay.network, overlay.get_process(ORIGINS[0]).core
    network.run_for(0.5)
    sinks = [overlay.add_viewer(edge) for edge in EDGES]
    origin.set_standby_channels(ORIGINS[1], {0})
    origin.state.has_leader = True
    network.run_for(1.5)
    overlay.is_silent = True
    overlay.assign_origin(OriginAssignment(ORIGINS[0], is_blocked=True))
    network.run_for(4)
    assert [sink.refusal for sink in sinks] == [None] * len(sinks)


@pytest.mark.parametrize("situation", ["publisher at the backup", "unfinished switchover", "no other publisher"])
def test_without_an_epoch_silent_channel_ends_in_time_unless_it_has_no_publisher(situation):
    overlay = TwoOriginOverlay(seed=1)
    network, origin = overlay.network, overlay.get_process(ORIGINS[0]).core
    network.run_for(0.5)
    sinks = [overlay.add_viewer(edge) for edge in EDGES]
    origin.set_standby_channels(ORIGINS[1], {0} if situation == "publisher at the backup" else set())
    network.run_for(1.5)
    if situation == "unfinished switchover":
        origin.report_input(0, origin.plan.get_descriptor(0), is_flowing=True)
        overlay.begin_switchover(ORIGINS[1])
        network.run_for(0.1)
        overlay.request_stop(is_answer_lost=True)
    else:
        overlay.is_silent = True
    network.run_for(1.5)
    assert [sink.refusal for sink in sinks] == [None] * len(sinks)
    network.run_for(0.3)
    reasons = {sink.refusal and sink.refusal.reason for sink in sinks}
    assert reasons == {
        {"publisher at the backup": "no_publisher", "unfinished switchover": "unreachable"}.get(situation)
    }
