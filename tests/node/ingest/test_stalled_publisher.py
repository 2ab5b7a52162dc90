"""A stalled publisher returns while, or after, its backup takes over."""

import pytest

from tests.node.ingest import test_publishing
from tests.node.ingest.test_origin_readiness import OTHER_NODE, OWN_NODE, OriginInput
from tests.node.ingest.test_publishing import SimulatedInput, list_frames


def test_stalled_publisher_continues_while_its_backup_waits_for_a_keyframe(monkeypatch: pytest.MonkeyPatch):
    monkeypatch.setattr(test_publishing, "GOP_FRAME_COUNT", 300)
    simulated = SimulatedInput("main", "backup")
    simulated.send_frames(3, "main", "backup")
    assert simulated.send_frames(1, "backup") == []
    assert simulated.send_frames(2, "main", "backup") == list_frames("main", 120, 180)


def test_stalled_publisher_returns_at_a_keyframe_after_its_backup_has_left():
    simulated = SimulatedInput("main", "backup")
    simulated.send_frames(2.5, "main", "backup")
    assert simulated.send_frames(1, "backup") == list_frames("backup", 60, 105)
    del simulated.input.publishers["backup"]
    assert simulated.send_frames(1, "main") == list_frames("main", 120, 135)


@pytest.mark.parametrize(
    ("active_node", "interval_s", "expected_ages_s"),
    [(OTHER_NODE, 10, [2, 3, 4, 5, 6, 7, 8]), (OTHER_NODE, 4, []), (OWN_NODE, 10, [])],
)
def test_standby_is_keyframeless_only_inside_a_long_gop(active_node, interval_s, expected_ages_s):
    origin, ages_s = OriginInput(active_node, keyframe_interval_s=interval_s), []
    for age_s in range(interval_s):
        origin.run_until(now_s := interval_s + age_s + 0.1, 30, range(0, 100, interval_s))
        ages_s += [age_s] * origin.input.is_keyframeless(now_s)
    assert ages_s == expected_ages_s


@pytest.mark.xfail(reason="TC1", strict=True, raises=AssertionError)
def test_backup_with_a_long_gop_replaces_a_lost_publisher_within_two_seconds(monkeypatch: pytest.MonkeyPatch):
    monkeypatch.setattr(test_publishing, "GOP_FRAME_COUNT", 300)
    simulated = SimulatedInput("main", "backup")
    simulated.send_frames(3, "main", "backup")
    assert simulated.send_frames(2, "backup")
