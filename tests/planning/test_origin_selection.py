"""The active origin depends on the viewers that each origin can serve, and on what the operator applied."""

import pytest
from msgspec.structs import replace

from relaytree.model.directives import Directives
from relaytree.model.plan_delta import apply_delta, compute_snapshot, decode_delta, encode_delta
from relaytree.model.reports import NodeReport
from relaytree.model.sizing import Descriptor
from relaytree.model.topology import Node, Site
from relaytree.planning.origins.switchovers import list_running_switchovers
from relaytree.planning.topology_transition import compute_target_topology
from tests.support.planning import LARGE_MBPS, ORIGIN, EngineDriver, create_channel, create_topology, create_trunk

WEST, EAST, BACKUP_SITE = 1, 2, 3
WEST_EDGE, EAST_EDGE, BACKUP, THIRD = 1, 3, 5, 6
CHANNELS = range(4)
PAIRS = [(channel, edge) for channel in CHANNELS for edge in (WEST_EDGE, EAST_EDGE)]
TRUNKS = (ORIGIN, WEST), (WEST, EAST), (EAST, WEST), (BACKUP_SITE, EAST)


class OriginDriver(EngineDriver):
    """Origins that report the final sequence number of each switchover that is ready."""

    keyframeless_channels = ()

    def __init__(self, start, pairs=PAIRS, publishing_origins=(ORIGIN, BACKUP)):
        super().__init__(start, pairs)
        self.publishing_origins = set(publishing_origins)
        self.run_switchovers()

    def send_reports(self):
        switchovers = list_running_switchovers(self.plan.origin_assignments).items()
        for node in (ORIGIN, BACKUP, THIRD):
            report = NodeReport(node, 1, self.plan.epoch, keyframeless_channels=self.keyframeless_channels)
            report.final_sequences = {
                index: 77 for index, switchover in switchovers if switchover.is_ready and switchover.predecessor == node
            }
            if node in self.publishing_origins:
                report.published_channels = list(CHANNELS)
            self.engine.handle_report(report)

    def run_switchovers(self, step_count=8):
        for _ in range(step_count):
            self.send_reports()
            self.run_for(0.5)

    def cut_trunks(self, *trunks):
        self.engine.set_lost(frozenset(), frozenset(trunks))

    def drain_origin(self):
        self.engine.set_directives(Directives(drained_nodes=frozenset([ORIGIN])))

    def apply_channels(self, **fields):
        topology = self.plan.topology
        channels = tuple(replace(channel, **fields) for channel in topology.channels)
        self.engine.set_topology(replace(topology, channels=channels))

    def get_origins(self):
        return [self.plan.get_active_origin(channel) for channel in CHANNELS]

    def has_refused_pair(self):
        return any(len(result.plan.refusals) for result in self.results)

    def has_failed_over(self):
        assignments = (each for result in self.results for each in result.plan.origin_assignments.values())
        return any(each.epoch and each.is_failover for each in assignments)

    def replace_leader(self):
        plan = apply_delta(None, decode_delta(encode_delta(compute_snapshot(self.plan))))
        return OriginDriver(plan, self.pairs, self.publishing_origins)


def create_network(extra_trunks=(), backup_egress_mbps=LARGE_MBPS, delay_bound_ms=400):
    channels = [replace(create_channel(index, 4000, delay_bound_ms), backup_origin=BACKUP) for index in CHANNELS]
    topology = create_topology([2, 2], [*(create_trunk(*sites) for sites in TRUNKS), *extra_trunks], channels)
    origins = (
        Node("backup", BACKUP_SITE, "origin", backup_egress_mbps),
        Node("third", BACKUP_SITE, "origin", LARGE_MBPS),
    )
    return replace(topology, sites=(*topology.sites, Site("backup", 0.5, 0.01)), nodes=(*topology.nodes, *origins))


@pytest.mark.parametrize("has_new_leader", [False, True])
@pytest.mark.parametrize("trunk", [(ORIGIN, WEST), (WEST, EAST)], ids=["all viewers", "some viewers"])
def test_epoch_of_a_cut_fails_over_and_the_heal_does_not_fail_back(trunk, has_new_leader):
    driver = OriginDriver(create_network())
    driver = driver.replace_leader() if has_new_leader else driver
    epoch = driver.plan.epoch + 1
    driver.cut_trunks(trunk)
    driver.settle()
    assert {(each.node, each.epoch) for each in driver.plan.origin_assignments.values()} == {(BACKUP, epoch)}
    driver.cut_trunks()
    driver.run_switchovers(70)
    assert driver.get_origins() == [BACKUP] * 4 and not driver.has_refused_pair()


def test_working_origin_is_left_only_for_a_backup_that_can_start():
    driver = OriginDriver(create_network())
    driver.keyframeless_channels = (0,)
    driver.send_reports()
    driver.cut_trunks((WEST, EAST))
    driver.run_switchovers()
    assert driver.get_origins() == [ORIGIN, BACKUP, BACKUP, BACKUP]
    assert driver.get_refusal_reasons() == {(0, EAST_EDGE): "unreachable"}
    driver.keyframeless_channels = ()
    driver.run_switchovers(3)
    assert driver.get_origins() == [BACKUP] * 4 and not len(driver.plan.refusals) and not driver.has_failed_over()


def test_loss_of_the_only_neighbor_site_fails_over():
    driver = OriginDriver(create_network(), [(channel, EAST_EDGE) for channel in CHANNELS])
    driver.engine.set_lost(frozenset([WEST_EDGE, WEST_EDGE + 1]), frozenset())
    driver.settle()
    assert driver.get_origins() == [BACKUP] * 4 and not driver.has_refused_pair()


def test_cut_that_leaves_too_little_capacity_fails_over_the_excess_only():
    driver = OriginDriver(create_network([create_trunk(ORIGIN, EAST, price=5, capacity_mbps=12)]))
    driver.cut_trunks((ORIGIN, WEST))
    driver.settle()
    assert set(driver.get_origins()) == {ORIGIN, BACKUP} and not driver.has_refused_pair()


@pytest.mark.parametrize(("east_viewer_count", "expected_origin"), [(1, ORIGIN), (5, BACKUP)])
def test_partition_keeps_the_larger_audience_and_later_viewers_do_not_displace_it(east_viewer_count, expected_origin):
    driver = OriginDriver(create_network())
    driver.set_viewers([(0, EAST_EDGE)], east_viewer_count)
    driver.cut_trunks((WEST, EAST), (EAST, WEST))
    driver.settle()
    assert driver.get_origins()[0] == expected_origin
    driver.set_viewers([(0, EAST_EDGE if expected_origin == ORIGIN else WEST_EDGE)], 100)
    driver.run_switchovers(70)
    assert driver.get_origins()[0] == expected_origin


def test_first_viewer_after_a_cut_gets_the_backup_origin():
    driver = OriginDriver(create_network(), [])
    driver.cut_trunks((ORIGIN, WEST))
    driver.settle()
    driver.set_viewers([(0, WEST_EDGE)], 1, is_blocked=True)
    driver.settle(0.5)
    assert driver.get_origins()[0] == BACKUP and not driver.has_refused_pair()


def test_viewer_that_only_the_backup_reaches_causes_no_gap_for_others():
    driver = OriginDriver(create_network(), [(0, WEST_EDGE)])
    driver.cut_trunks((WEST, EAST))
    driver.settle()
    driver.set_viewers([(0, EAST_EDGE)], 1, is_blocked=True)
    driver.run_switchovers()
    driver.settle()
    assert driver.get_origins()[0] == BACKUP and not driver.has_failed_over() and not len(driver.plan.refusals)


def create_thin_network(thin_trunk, capacity_mbps):
    topology = create_network()
    trunks = (
        replace(trunk, capacity_mbps=capacity_mbps) if trunk.sites == thin_trunk else trunk for trunk in topology.trunks
    )
    return replace(topology, trunks=tuple(trunks))


def test_first_viewer_of_a_channel_without_capacity_gets_the_backup_origin():
    driver = OriginDriver(create_thin_network((ORIGIN, WEST), 6), [(0, WEST_EDGE)])
    driver.set_viewers([(1, WEST_EDGE)], 1, is_blocked=True)
    driver.settle(0.5)
    assert driver.get_origins()[:2] == [ORIGIN, BACKUP] and not driver.has_refused_pair()


def test_viewer_that_only_the_backup_has_capacity_for_causes_no_gap_and_no_flapping():
    driver = OriginDriver(create_thin_network((WEST, EAST), 1), [(0, WEST_EDGE)])
    driver.set_viewers([(0, EAST_EDGE)], 1, is_blocked=True)
    driver.run_switchovers()
    assignment = driver.plan.origin_assignments[0]
    assert assignment.node == BACKUP and not driver.has_failed_over() and not len(driver.plan.refusals)
    driver.run_switchovers(70)
    assert driver.plan.origin_assignments[0] == assignment


def test_shortage_that_the_backup_shares_changes_no_origin():
    driver = OriginDriver(create_thin_network((EAST, WEST), 1), [(0, EAST_EDGE)])
    driver.engine.set_descriptors({0: Descriptor(2000 * LARGE_MBPS, 400, 100)})
    driver.run_switchovers(70)
    assert driver.get_origins() == [ORIGIN] * 4 and driver.get_refusal_reasons() == {(0, EAST_EDGE): "capacity"}


def test_stream_that_outgrows_its_path_continues_from_the_backup_origin():
    driver = OriginDriver(create_thin_network((ORIGIN, WEST), 6), [(0, WEST_EDGE)])
    driver.engine.set_descriptors({0: Descriptor(8000, 400, 100)})
    driver.run_switchovers()
    assert driver.get_origins()[0] == BACKUP and not driver.has_refused_pair() and not driver.has_failed_over()


def test_backup_whose_publisher_starts_after_the_cut_takes_over():
    driver = OriginDriver(create_network(), publishing_origins=[ORIGIN])
    driver.cut_trunks((ORIGIN, WEST))
    driver.settle(10)
    driver.publishing_origins.add(BACKUP)
    driver.run_switchovers(1)
    assert driver.get_origins() == [BACKUP] * 4 and not len(driver.plan.refusals)


PUBLISHED, STALLED, STARTING = ("published_channels",), ("stalled_channels",), ("stalled_channels", "starting_channels")


def report_publisher_states(driver, origin_fields, backup_fields):
    for node, fields in ((BACKUP, backup_fields), (ORIGIN, origin_fields)):
        driver.engine.handle_report(NodeReport(node, 1, driver.plan.epoch, **dict.fromkeys(fields, tuple(CHANNELS))))
    driver.run_for(0.5)


@pytest.mark.parametrize("is_origin_lost", [True, False], ids=["lost origin", "cut"])
@pytest.mark.parametrize(
    ("state_rows", "origin_after_loss", "origin_after_cut"),
    [
        pytest.param([(STALLED, STALLED)], BACKUP, BACKUP, id="during a shared stall"),
        pytest.param([(PUBLISHED, STALLED), (STALLED, STALLED)], BACKUP, BACKUP, id="backup stalls 0.5 s earlier"),
        pytest.param([(PUBLISHED, STALLED)] * 4 + [(STALLED, STALLED)], BACKUP, ORIGIN, id="backup stalls 2 s earlier"),
        pytest.param([(STALLED, STALLED), (PUBLISHED, STALLED)], BACKUP, ORIGIN, id="just after a shared stall"),
        pytest.param([(STALLED, STALLED), (PUBLISHED, STARTING)], BACKUP, BACKUP, id="backup has just resumed"),
        pytest.param(
            [(STALLED, STALLED), *[(PUBLISHED, STALLED)] * 3, (STALLED, STALLED)], BACKUP, ORIGIN, id="second stall"
        ),
        pytest.param([(PUBLISHED, ()), (PUBLISHED, STARTING)], BACKUP, BACKUP, id="new backup"),
        pytest.param([(PUBLISHED, STALLED)], ORIGIN, ORIGIN, id="backup's own stall"),
        pytest.param(
            [(STALLED, STALLED), (PUBLISHED, PUBLISHED), (PUBLISHED, STALLED)], ORIGIN, ORIGIN, id="later own stall"
        ),
    ],
)
def test_fault_selects_an_unready_backup_only_if_it_sends_or_shares_a_stall(
    is_origin_lost, state_rows, origin_after_loss, origin_after_cut
):
    """VT6, XE1 and XE2. After a cut, the change interrupts the other viewers, so it requires more evidence."""
    driver = OriginDriver(create_network())
    for states in state_rows:
        report_publisher_states(driver, *states)
        assert driver.get_origins() == [ORIGIN] * 4
    if is_origin_lost:
        driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    else:
        driver.cut_trunks((ORIGIN, WEST))
    driver.run_for(0.5)
    assert driver.get_origins() == [origin_after_loss if is_origin_lost else origin_after_cut] * 4


@pytest.mark.xfail(reason="XE1", strict=True, raises=AssertionError)
def test_cut_does_not_select_a_backup_that_hung_long_before_the_leader_changed():
    driver = OriginDriver(create_network())
    for _ in range(10):
        report_publisher_states(driver, PUBLISHED, STALLED)
    driver = driver.replace_leader()
    report_publisher_states(driver, STALLED, STALLED)
    driver.cut_trunks((ORIGIN, WEST))
    driver.run_for(0.5)
    assert driver.get_origins() == [ORIGIN] * 4


def test_silent_origin_stays_active_while_its_backup_is_cut_off():
    driver = OriginDriver(create_network())
    driver.cut_trunks((BACKUP_SITE, EAST))
    driver.settle()
    driver.publishing_origins = {BACKUP}
    driver.run_switchovers()
    assert driver.get_origins() == [ORIGIN] * 4
    driver.cut_trunks()
    driver.settle(0)
    assert driver.get_origins() == [BACKUP] * 4 and not driver.has_refused_pair()


def report_lag(driver, is_shedding, duration_s=1):
    """Let every child of the active origin report that its link lags."""
    origin, links = driver.plan.get_active_origin(0), driver.plan.links
    for sources, step_s in (((origin,), duration_s), ((), 1)):
        for child in links["target"][links["source"] == origin].tolist():
            fields = {"lagging_sources": sources, "shed_sources": sources if is_shedding else ()}
            driver.engine.handle_report(NodeReport(child, 1, driver.plan.epoch, **fields))
        driver.settle(step_s)


@pytest.mark.parametrize(("is_shedding", "expected_origin"), [(True, BACKUP), (False, ORIGIN)])
def test_slow_origin_fails_over_only_if_streams_are_shed(is_shedding, expected_origin):
    driver = OriginDriver(create_network())
    report_lag(driver, is_shedding, duration_s=0.4)
    assert driver.get_origins() == [expected_origin] * 4
    driver.run_switchovers(70)
    assert driver.get_origins() == [expected_origin] * 4


def test_switchover_waits_while_streams_of_the_successor_are_shed():
    driver = OriginDriver(create_network())
    driver.drain_origin()
    for shed_sources, expected_origin in (((BACKUP,), ORIGIN), ((), BACKUP)):
        driver.engine.handle_report(NodeReport(EAST_EDGE, 1, driver.plan.epoch, shed_sources=shed_sources))
        driver.run_switchovers()
        assert driver.get_origins() == [expected_origin] * 4


def test_slow_trunk_of_both_origins_causes_no_flapping():
    topology = create_network()
    nodes = tuple(replace(node, site=ORIGIN) if node.role == "origin" else node for node in topology.nodes)
    driver = OriginDriver(replace(topology, nodes=nodes))
    for _ in range(10):
        report_lag(driver, is_shedding=True)
        assert driver.get_origins() == [BACKUP] * 4
        driver.run_for(10)


def test_drain_moves_only_the_channels_that_the_backup_has_capacity_for():
    driver = OriginDriver(create_network(backup_egress_mbps=12))
    driver.drain_origin()
    driver.run_switchovers(140)
    driver.settle()
    assert set(driver.get_origins()) == {ORIGIN, BACKUP} and not driver.has_refused_pair()
    remaining_channels = [channel for channel in CHANNELS if driver.plan.get_active_origin(channel) == ORIGIN]
    assert all(driver.plan.origin_assignments[channel].is_blocked for channel in remaining_channels)
    history = [
        result.plan.origin_assignments.get(channel) for result in driver.results for channel in remaining_channels
    ]
    assert not any(each and each.switchover for each in history)


@pytest.mark.parametrize("step_count", [0, 1], ids=["before the drain", "during the switchover"])
def test_drain_waits_while_the_backup_is_cut_off(step_count):
    driver = OriginDriver(create_network())
    driver.drain_origin()
    driver.run_switchovers(step_count)
    driver.cut_trunks((BACKUP_SITE, EAST))
    driver.run_switchovers()
    driver.settle()
    assert driver.get_origins() == [ORIGIN] * 4
    driver.cut_trunks()
    driver.run_switchovers()
    assert driver.get_origins() == [BACKUP] * 4 and not driver.has_refused_pair() and not driver.has_failed_over()


@pytest.mark.parametrize(("origin", "backup_origin"), [(THIRD, BACKUP), (THIRD, ORIGIN), (BACKUP, ORIGIN)])
def test_apply_reaches_the_named_origin_once_it_has_a_publisher(origin, backup_origin):
    driver = OriginDriver(create_network(), publishing_origins={ORIGIN, BACKUP} - {origin})
    driver.apply_channels(origin=origin, backup_origin=backup_origin)
    driver.run_switchovers()
    driver = driver.replace_leader()
    assert driver.get_origins() == [ORIGIN] * 4
    driver.publishing_origins.add(origin)
    driver.run_switchovers()
    assert driver.get_origins() == [origin] * 4 and not driver.has_failed_over()
    for publishing_origins in ({backup_origin}, {backup_origin, origin}):
        driver.publishing_origins = publishing_origins
        driver.run_switchovers()
        assert driver.get_origins() == [backup_origin] * 4


@pytest.mark.parametrize("is_lost", [False, True])
def test_removed_origin_serves_until_its_switchover_or_its_loss(is_lost):
    driver = OriginDriver(create_network(), publishing_origins=[ORIGIN])
    topology = driver.plan.topology
    channels = tuple(replace(channel, origin=THIRD, backup_origin=None) for channel in topology.channels)
    target = replace(
        topology, nodes=(replace(topology.nodes[ORIGIN], is_removed=True), *topology.nodes[1:]), channels=channels
    )
    driver.engine.set_topology(target)
    driver.run_switchovers()
    driver = driver.replace_leader()
    assert driver.get_origins() == [ORIGIN] * 4 and not driver.plan.topology.nodes[ORIGIN].is_removed
    assert compute_target_topology(driver.plan) == target
    if is_lost:
        driver.engine.set_lost(frozenset([ORIGIN]), frozenset())
    else:
        driver.publishing_origins.add(THIRD)
    driver.run_switchovers(10)
    assert driver.get_origins() == [THIRD] * 4 and driver.plan.topology == target
    assert not driver.has_refused_pair() and driver.has_failed_over() == is_lost


def test_switchover_waits_for_the_paths_and_not_for_a_long_delay_bound():
    driver = OriginDriver(create_network(delay_bound_ms=60_000))
    driver.drain_origin()
    driver.run_switchovers(1)
    assert all(100 < each.switchover.lead_ms <= 1000 for each in driver.plan.origin_assignments.values())


@pytest.mark.xfail(reason="VT9", strict=True, raises=AssertionError)
def test_viewers_that_only_different_origins_can_serve_are_all_served():
    topology = create_network()
    trunks = [
        replace(trunk, capacity_mbps=1) if trunk.source_site in (WEST, EAST) else trunk for trunk in topology.trunks
    ]
    driver = OriginDriver(replace(topology, trunks=tuple(trunks)), [(0, WEST_EDGE)])
    driver.set_viewers([(0, EAST_EDGE)], 1, is_blocked=True)
    driver.run_switchovers()
    assert not driver.get_refusal_reasons()
