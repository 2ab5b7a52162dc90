"""The timer that closes the open segments of all MPEG-TS publishers."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest

from relaytree.node.ingest import publication
from relaytree.node.ingest.publication import SEGMENT_TIMEOUT_S, SegmentTimer


def test_segments_of_one_poll_close_in_one_call(monkeypatch):
    clock, loop = SimpleNamespace(monotonic=lambda: now_s), Mock()
    monkeypatch.setattr(publication, "time", clock)
    monkeypatch.setattr(publication, "asyncio", SimpleNamespace(get_running_loop=lambda: loop))
    timer, parsers = SegmentTimer(MagicMock()), [Mock() for _ in range(31)]
    for index, parser in enumerate(parsers):
        now_s = 0.006 + index * 0.0001 if index else 0.0
        parser.deadline_s = timer.add_deadline(parser)
    assert loop.call_later.call_args.args[0] == pytest.approx(SEGMENT_TIMEOUT_S)  # A single one waits no longer.
    now_s = SEGMENT_TIMEOUT_S
    loop.call_later.call_args.args[1]()
    delay_s, close_segments = loop.call_later.call_args.args
    now_s += delay_s
    close_segments()
    assert [parser.close_segment.call_count for parser in parsers] == [1] * 31
    assert loop.call_later.call_count == 2
