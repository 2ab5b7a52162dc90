"""Plan entries that 5a5796e stored in the middle of a planned change of origin."""

import functools
from pathlib import Path

import msgspec

from relaytree.model.plan_delta import apply_delta, decode_delta
from relaytree.planning.tables.saved_state import decode_state
from tests.planning.test_origin_selection import BACKUP, CHANNELS, OriginDriver
from tests.support.planning import ORIGIN


def load_plan(name):
    entries = msgspec.msgpack.decode(Path(__file__).with_name("handover-5a5796e.msgpack").read_bytes())[name]
    return functools.reduce(apply_delta, map(decode_delta, entries), None)


def test_drain_continues_as_a_switchover():
    plan = load_plan("interrupted")
    assignments = [plan.origin_assignments[channel] for channel in CHANNELS]
    assert all(assignment.unused_epoch and assignment.unused_delay_ms for assignment in assignments)
    assert {(assignment.node, assignment.switchover) for assignment in assignments} == {(ORIGIN, None)}
    assert decode_state(plan.planner_state).standbys
    driver = OriginDriver(plan)
    assert driver.get_origins() == [BACKUP] * len(CHANNELS)
    assert not driver.has_failed_over() and not driver.has_refused_pair()


def test_origin_that_was_safe_to_stop_stays_closed():
    driver = OriginDriver(load_plan("safe"), publishing_origins=[ORIGIN]).replace_leader()
    assert driver.plan.directives.closed_origins == {ORIGIN}
