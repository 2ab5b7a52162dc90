"""One plan on the nodes' forwarding code, with no later epoch: cold joins, the failure of a relay, and heals."""

import random
from collections.abc import Callable
from itertools import product

import msgspec
import pytest

from relaytree.model.node_plan import Directory, NodeUpdate, SiteUpdate, encode_directory
from relaytree.model.plan import Plan
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.timing import ADMISSION_TIMEOUT_S
from relaytree.planning.settings import PlannerSettings, Protection
from tests.support.forwarding.checks import RecordingSink
from tests.support.forwarding.network import Process
from tests.support.forwarding.overlay import DEFAULT_CHANNEL, Overlay
from tests.support.plan_validation import Pair, PlanInspector
from tests.support.planning import (
    ORIGIN,
    EngineDriver,
    create_channel,
    create_topology,
    create_trunk,
    create_video_descriptors,
)

EDGES, CHANNEL_COUNT = range(1, 13), 12
ALL_PAIRS = list(product(range(CHANNEL_COUNT), EDGES))


def create_random_demand(generator: random.Random) -> EngineDriver:
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 2.0), create_trunk(1, 2), create_trunk(2, 3)]
    channels = [
        msgspec.structs.replace(DEFAULT_CHANNEL, name=f"channel-{index}", bitrate_kbps=generator.choice([300, 800]))
        for index in range(CHANNEL_COUNT)
    ]
    pairs = [pair for pair in generator.sample(ALL_PAIRS, 50) if pair[0] < 8]
    return EngineDriver(create_topology([4, 4, 4], trunks, channels), pairs)


def plan_random_demand(generator: random.Random) -> PlanInspector:
    return create_random_demand(generator).settle(0)


class PlannedOverlay(Overlay):
    """Its nodes get the sites, routes and local trees of `plan`."""

    def __init__(self, plan: Plan) -> None:
        super().__init__(len(plan.topology.nodes), list(plan.topology.channels), max_delay_s=0.005)
        self.plan, self._directory = plan, encode_directory(Directory(plan.topology.nodes, plan.topology.channels))
        self._plans: dict[int, Plan] = {}

    def save_epoch(self) -> None:
        self._plans[self.epoch + 1] = self.plan
        super().save_epoch()

    def _adopt_epoch(self, process: Process, epoch: int, create: Callable[[bytes | None], NodeUpdate]) -> None:
        plan = self._plans[epoch]
        site = plan.topology.nodes[process.node].site
        update = SiteUpdate(None, plan.routes[site].tobytes(), plan.local_trees[site].tobytes())
        super()._adopt_epoch(process, epoch, lambda directory: msgspec.structs.replace(create(directory), site=update))


def save_plan(overlay: PlannedOverlay, inspector: PlanInspector) -> None:
    parents = zip(inspector.primary_parents.tolist(), inspector.backup_parents.tolist(), strict=True)
    overlay.routes = [dict(enumerate(zip(*rows, strict=True))) for rows in parents]
    overlay.plan, overlay.links = inspector.plan, dict(inspector.links)
    overlay.save_epoch()


def start_overlay(inspector: PlanInspector) -> Overlay:
    overlay = PlannedOverlay(inspector.plan)
    save_plan(overlay, inspector)
    overlay.start_publishers()
    overlay.network.run_for(1.0)
    return overlay


def request_pairs(overlay: Overlay, pairs: list[Pair]) -> dict[Pair, RecordingSink]:
    """Return the viewers that were admitted."""
    sinks = {(channel, edge): overlay.add_viewer(edge, channel) for channel, edge in pairs}
    overlay.network.run_for(2.0)
    return {pair: sink for pair, sink in sinks.items() if sink.refusal is None}


def select_relay(inspector: PlanInspector, generator: random.Random) -> int:
    return generator.choice(sorted({source for source, _ in inspector.link_channels} - {ORIGIN}))


@pytest.mark.parametrize("seed", range(5))
def test_relay_failure_after_any_number_of_cold_joins_loses_nothing(seed: int) -> None:
    generator = random.Random(seed)
    inspector = plan_random_demand(generator)
    overlay, relay = start_overlay(inspector), select_relay(inspector, generator)
    sinks = request_pairs(overlay, sorted(inspector.served_pairs))
    assert sinks.keys() == inspector.served_pairs
    cold_pairs = [pair for pair in ALL_PAIRS if pair not in sinks]
    cold_sinks = request_pairs(overlay, generator.sample(cold_pairs, len(cold_pairs)))
    assert len(EDGES) <= len(cold_sinks) < len(cold_pairs)
    overlay.network.kill_process(relay)
    overlay.network.run_for(3.0)
    for (channel, edge), sink in (sinks | cold_sinks).items():
        assert edge == relay or (sink.gaps, sink.refusal) == ([], None), f"channel {channel} at edge {edge}"


@pytest.mark.parametrize("is_variable", [False, True])
@pytest.mark.parametrize("site", [1, 2, 3])
@pytest.mark.parametrize("seed", [*range(3), 11])
def test_standby_failure_after_any_number_of_cold_joins_ends_no_stream(seed: int, site: int, is_variable: bool) -> None:
    generator = random.Random(seed)
    driver = create_random_demand(generator)
    if is_variable:
        driver.engine.set_descriptors(create_video_descriptors(driver.plan.topology))
    inspector = driver.settle(0)
    overlay, standby = start_overlay(inspector), int(inspector.backup_parents[0, 4 * site - 3])
    sinks = request_pairs(overlay, sorted(inspector.served_pairs))
    cold_pairs = [pair for pair in ALL_PAIRS if pair not in sinks]
    cold_sinks = request_pairs(overlay, generator.sample(cold_pairs, len(cold_pairs)))
    assert len(EDGES) <= len(cold_sinks) < len(cold_pairs)
    overlay.network.kill_process(standby)
    overlay.network.run_for(2.0)
    for sink in cold_sinks.values():
        sink.gaps.clear()
    overlay.network.run_for(2.0)
    for (channel, edge), sink in (sinks | cold_sinks).items():
        assert edge == standby or (sink.gaps, sink.refusal) == ([], None), f"channel {channel} at edge {edge}"


@pytest.mark.parametrize(
    ("keyframe_ratio", "seed", "site"),
    [(10, 20, 1), (10, 25, 2), (8, 31, 2), (8, 34, 2), (10, 51, 1)],
)
def test_standby_failure_ends_no_stream_with_large_keyframes(monkeypatch, keyframe_ratio, seed, site) -> None:
    channel = msgspec.structs.replace(DEFAULT_CHANNEL, keyframe_ratio=keyframe_ratio, keyframe_interval_s=2.0)
    monkeypatch.setitem(globals(), "DEFAULT_CHANNEL", channel)
    test_standby_failure_after_any_number_of_cold_joins_ends_no_stream(seed, site, is_variable=False)


def test_cut_of_a_trunk_with_full_protection_ends_no_stream() -> None:
    trunks = [create_trunk(0, 1, 0.5), create_trunk(0, 2, 0.6), create_trunk(1, 2), create_trunk(2, 1)]
    channels = [msgspec.structs.replace(DEFAULT_CHANNEL, name=f"channel-{index}") for index in range(6)]
    pairs, settings = list(product(range(6), (1, 2, 6, 7))), PlannerSettings(protection=Protection.TRUNK)
    overlay = start_overlay(EngineDriver(create_topology([4, 4], trunks, channels), pairs, settings).settle(0))
    sinks = request_pairs(overlay, pairs)
    for edge in range(1, 5):
        overlay.network.cut_path(ORIGIN, edge, 10.0)
        overlay.network.cut_path(edge, ORIGIN, 10.0)
    overlay.network.run_for(5.0)
    assert [pair for pair, sink in sinks.items() if sink.refusal is None] == pairs


@pytest.mark.parametrize("seed", range(5))
def test_repairs_leave_the_join_headroom_free(seed: int) -> None:
    generator = random.Random(seed)
    inspector = plan_random_demand(generator)
    overlay, relay = start_overlay(inspector), select_relay(inspector, generator)
    request_pairs(overlay, sorted(inspector.served_pairs))
    overlay.network.kill_process(relay)
    overlay.network.run_for(3.0)
    pairs = [(CHANNEL_COUNT - 1, edge) for edge in EDGES if edge != relay]
    assert list(request_pairs(overlay, pairs)) == pairs


def play_partition(
    driver: EngineDriver,
    overlay: Overlay,
    lost_nodes: list[int],
    lost_trunks: list[tuple[int, int]],
    duration_s: float,
    adoption_delay_s: float,
) -> None:
    """Save the one epoch that declares the loss, and run until the heal. `lost_nodes` adopt that epoch late."""
    sites = [node.site for node in driver.plan.topology.nodes]
    for source, target in product(range(len(sites)), repeat=2):
        if (source in lost_nodes) != (target in lost_nodes) or (sites[source], sites[target]) in lost_trunks:
            overlay.network.cut_path(source, target, duration_s)
    overlay.draw_adoption_delay_s = lambda node: adoption_delay_s * (node in lost_nodes)
    driver.engine.set_lost(frozenset(lost_nodes), frozenset(lost_trunks))
    driver.run_for(0, is_acknowledging=False)
    save_plan(overlay, PlanInspector(driver.plan, ()))
    overlay.network.run_for(duration_s)


def assert_pairs_join_after_heal(
    driver: EngineDriver,
    pairs: list[Pair],
    lost_nodes: list[int],
    lost_trunks: list[tuple[int, int]],
    is_epoch_delivered: bool,
    loses_leader_contact: bool = False,
) -> None:
    overlay = start_overlay(driver.settle(0))
    sinks = request_pairs(overlay, pairs)
    play_partition(driver, overlay, lost_nodes, lost_trunks, 5.0, 5.0 if is_epoch_delivered else 60.0)
    assert any(sink.refusal for sink in sinks.values())
    for node in lost_nodes if loses_leader_contact else ():
        overlay.network.processes[node].core.set_leader_contact(False)
    assert list(request_pairs(overlay, pairs)) == pairs


@pytest.mark.parametrize(("is_epoch_delivered", "loses_leader_contact"), [(True, False), (False, False), (False, True)])
@pytest.mark.parametrize(
    ("lost_nodes", "lost_trunks"),
    [([5], []), ([9, 10, 11, 12], []), ([*range(5, 13)], []), ([], [(2, 3), (3, 2)])],
    ids=["edge", "leaf_site", "two_sites", "only_trunk"],
)
def test_edges_that_an_epoch_declared_lost_join_after_the_heal(
    lost_nodes: list[int], lost_trunks: list[tuple[int, int]], is_epoch_delivered: bool, loses_leader_contact: bool
) -> None:
    driver, pairs = create_random_demand(random.Random(0)), [(0, edge) for edge in EDGES]
    assert_pairs_join_after_heal(driver, pairs, lost_nodes, lost_trunks, is_epoch_delivered, loses_leader_contact)


def test_heal_headroom_precedes_the_unused_rate_of_departed_channels() -> None:
    channels = [create_channel(index) for index in range(8)]
    topology = create_topology([1, 1], [create_trunk(0, 1), create_trunk(0, 2)], channels, {ORIGIN: 17.0})
    pairs = list(product(range(8), (1, 2)))
    driver = EngineDriver(topology, pairs, PlannerSettings(protection=Protection.NONE, join_horizon_s=0.0))
    driver.settle(0)
    driver.engine.set_lost(frozenset([2]), frozenset())
    driver.set_viewers([(channel, 1) for channel in range(1, 8)], 0)
    driver.run_for(5.0)
    healed_pairs = [(channel, 2) for channel in range(8)]
    assert list(request_pairs(start_overlay(PlanInspector(driver.plan, ())), healed_pairs)) == healed_pairs


@pytest.mark.parametrize(
    "egress_mbps", [17.0, pytest.param(16.5, marks=pytest.mark.xfail(reason="K20", strict=True, raises=AssertionError))]
)
def test_site_behind_a_nearly_full_sender_regains_every_pair(egress_mbps: float) -> None:
    channels = [create_channel(index) for index in range(8)]
    topology = create_topology([1, 1], [create_trunk(0, 1), create_trunk(0, 2)], channels, {ORIGIN: egress_mbps})
    pairs = list(product(range(8), (1, 2)))
    driver = EngineDriver(topology, pairs, PlannerSettings(protection=Protection.NONE, join_horizon_s=0.0))
    assert list(request_pairs(start_overlay(driver.settle(0)), pairs)) == pairs
    driver.engine.set_lost(frozenset([2]), frozenset())
    driver.run_for(5.0)
    assert list(request_pairs(start_overlay(PlanInspector(driver.plan, ())), pairs)) == pairs


def test_lost_main_standby_regains_every_pair_with_its_old_epoch() -> None:
    driver = create_random_demand(random.Random(0))
    standby = int(driver.settle(0).backup_parents[0, 5])
    driver.set_viewers(pairs := [(channel, standby) for channel in range(CHANNEL_COUNT)], 1)
    driver.settle()
    assert_pairs_join_after_heal(driver, pairs, [standby], [], is_epoch_delivered=False, loses_leader_contact=True)


def test_lost_main_standby_joins_after_the_heal_with_its_old_epoch() -> None:
    driver = create_random_demand(random.Random(0))
    standby = int(driver.settle(0).backup_parents[0, 5])
    assert_pairs_join_after_heal(driver, [(CHANNEL_COUNT - 1, standby)], [standby], [], is_epoch_delivered=False)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("lost_nodes", "lost_trunks"),
    [
        *(([edge], []) for edge in range(5, 9)),
        ([1, 2, 3, 4], []),
        ([9, 10, 11, 12], []),
        ([5, 6, 7, 8], []),
        ([*range(5, 13)], []),
        ([], [(2, 3), (3, 2)]),
    ],
    ids=str,
)
def test_every_watched_pair_joins_after_the_heal(
    lost_nodes: list[int], lost_trunks: list[tuple[int, int]], seed: int
) -> None:
    driver = create_random_demand(random.Random(seed))
    assert_pairs_join_after_heal(driver, sorted(driver.pairs), lost_nodes, lost_trunks, is_epoch_delivered=True)


@pytest.mark.parametrize("lost_nodes", [[5], [5, 6, 7, 8]], ids=["edge", "site"])
def test_viewers_start_at_a_keyframe_after_the_heal(lost_nodes: list[int]) -> None:
    channels = [create_channel(index, bitrate_kbps=4000) for index in range(8)]
    pairs = list(product(range(8), (1, 5)))
    driver = EngineDriver(create_topology([4, 4], [create_trunk(0, 1), create_trunk(1, 2)], channels), pairs)
    overlay = start_overlay(driver.settle(0))
    driver.engine.set_lost(frozenset(lost_nodes), frozenset())
    driver.run_for(5.0)
    play_partition(driver, overlay, lost_nodes, [], duration_s=2.0, adoption_delay_s=2.0)
    sinks = [RecordingSink(overlay.network.get_time_s, published) for published in overlay.published]
    for channel, sink in enumerate(sinks):
        overlay.get_process(5).get_feed(channel).add_viewer(Viewer(sink, keyframe_timeout_s=ADMISSION_TIMEOUT_S))
    overlay.network.run_for(2.0)
    assert [(sink.refusal, sink.frame_count > 0) for sink in sinks] == [(None, True)] * 8


SHORT_PARTITIONS = pytest.mark.parametrize(
    ("lost_nodes", "lost_trunks"),
    [([5], []), ([9, 10, 11, 12], []), ([*range(5, 13)], []), ([], [(2, 3), (3, 2)])],
    ids=["edge", "leaf_site", "two_sites", "only_trunk"],
)


@SHORT_PARTITIONS
def test_stream_below_its_declared_frame_rate_resumes_within_two_seconds(
    lost_nodes: list[int], lost_trunks: list[tuple[int, int]]
) -> None:
    driver = create_random_demand(random.Random(0))
    overlay = start_overlay(driver.settle(0))
    overlay.channels = [msgspec.structs.replace(each, fps=0.5 * each.fps) for each in overlay.channels]
    sinks = request_pairs(overlay, sorted(driver.pairs))
    play_partition(driver, overlay, lost_nodes, lost_trunks, duration_s=2.4, adoption_delay_s=2.4)
    resumed_sinks = [
        overlay.add_viewer(edge, channel, after_sequence=sink.next_sequence - 1)
        for (channel, edge), sink in sinks.items()
        if sink.refusal is not None and sink.next_sequence is not None
    ]
    assert resumed_sinks
    overlay.network.run_for(0.6)  # Until then, `after` is within the replay buffers.
    assert not any(sink.gaps for sink in resumed_sinks)
    overlay.network.run_for(1.4)
    assert all(sink.refusal is None and sink.frame_count and len(sink.gaps) <= 1 for sink in resumed_sinks)


@pytest.mark.parametrize("is_new_join", [False, True], ids=["repair", "join"])
@SHORT_PARTITIONS
def test_viewers_that_resume_after_a_short_partition_get_every_missed_frame(
    lost_nodes: list[int], lost_trunks: list[tuple[int, int]], is_new_join: bool
) -> None:
    driver = create_random_demand(random.Random(0))
    overlay = start_overlay(driver.settle(0))
    sinks = request_pairs(overlay, sorted(driver.pairs))
    disconnected_edges = lost_nodes or EDGES[-4:]
    sinks = {pair: sink for pair, sink in sinks.items() if pair[1] in disconnected_edges}
    if is_new_join:  # Otherwise each edge still has the request of its ended stream, and continues that repair.
        for sink in sinks.values():
            overlay.remove_viewer(sink)
    play_partition(driver, overlay, lost_nodes, lost_trunks, duration_s=2.0, adoption_delay_s=2.0)
    resumed_sinks = {
        (channel, edge): overlay.add_viewer(edge, channel, after_sequence=sink.next_sequence - 1)
        for (channel, edge), sink in sinks.items()
    }
    overlay.network.run_for(2.0)
    assert resumed_sinks
    for pair, sink in resumed_sinks.items():
        assert (sink.refusal, sink.gaps) == (None, []) and sink.frame_count > 0, pair
