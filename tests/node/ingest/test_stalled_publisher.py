"""A stalled publisher returns while, or after, its backup takes over."""

import pytest

from tests.node.ingest import test_publishing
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
