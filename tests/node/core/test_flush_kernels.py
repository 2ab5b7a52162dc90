"""The compiled flush takes a steady link exactly as far as its shaper would, and leaves every other link alone."""

import math
from array import array

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relaytree.node.core.buffers.send_queue import (
    NOT_SENT,
    SENT_SIZE,
    WRITE_FIELD_COUNT,
    RangeTable,
    can_stage_ranges,
    stage_range,
)
from relaytree.node.core.links.flush_kernels import finish_writes, start_writes
from relaytree.node.core.links.shaper import Shaper

RATE_KBPS = 8000  # A byte per microsecond.


class Connection:
    handle, record_size_bytes, record_overhead_bytes = 1, 16384, 22

    def set_unsent_limit(self, size):
        pass


class Link:
    def __init__(self) -> None:
        self.now_s, self.table = 0.0, RangeTable()
        self.shaper = Shaper(lambda: self.now_s, self.table.create_queue(), is_new_link=True)
        self.shaper.set_connection(Connection())
        self.shaper.set_rate(RATE_KBPS)
        self.shaper.heartbeat_time_s = math.inf
        self._writes, self._rows = array("q", [0] * WRITE_FIELD_COUNT), array("q", [0])

    def stage_bytes(self, size: int) -> None:
        assert can_stage_ranges(self.table.ranges, 1)
        stage_range(self.table.queues, self.table.ranges, self.shaper.queue_row, 0, 0, 0, size)

    def start_write(self) -> bool:
        """Return whether the link is steady."""
        addresses = array("q", [self.shaper.address])
        end, other_count = start_writes(addresses, self.table.queues, self.now_s, self._writes, self._rows)
        assert end == WRITE_FIELD_COUNT
        return not other_count

    def finish_write(self, sent_size: int) -> bool:
        """Return whether the kernel has finished it."""
        self._writes[SENT_SIZE] = sent_size
        return not finish_writes(self.table.queues, self.now_s, self._writes, self._rows)


@settings(deadline=None)
@given(st.lists(st.tuples(st.integers(1, 60_000), st.floats(0, 0.05), st.floats(0, 0.05)), max_size=30))
def test_steady_writes_pay_for_their_records_and_never_overdraw_the_bucket(steps):
    link, expected_size = Link(), 0
    expected_tokens = capacity = link.shaper.bucket.capacity
    for size, pause_s, write_duration_s in steps:
        link.now_s += pause_s
        link.stage_bytes(size)
        wire_size = size + 22 * math.ceil(size / 16384)
        expected_tokens = min(capacity, expected_tokens + 1e6 * pause_s)
        if not link.start_write():
            assert wire_size > expected_tokens - 0.01
            return
        assert wire_size < expected_tokens + 0.01
        link.now_s += write_duration_s
        assert link.finish_write(size) and not link.shaper.queue
        expected_tokens = min(capacity, expected_tokens + 1e6 * write_duration_s) - wire_size
        expected_size += wire_size
        assert link.shaper.bucket.tokens == pytest.approx(expected_tokens, abs=0.01)
        assert (link.shaper.sent_bytes, link.shaper.write_time_s) == (expected_size, link.now_s)


@pytest.mark.parametrize("state", ["message", "backlog", "heartbeat"])
def test_link_with_more_than_staged_frames_is_left_to_its_shaper(state):
    link = Link()
    if state == "message":
        link.shaper.queue.append(b"message")
    link.shaper.has_backlog = state == "backlog"
    link.shaper.heartbeat_time_s = 0.0 if state == "heartbeat" else math.inf
    link.stage_bytes(100)
    assert not link.start_write()


@pytest.mark.parametrize("sent_size", [NOT_SENT, 0, 99])
def test_incomplete_write_is_left_to_its_shaper(sent_size):
    link = Link()
    link.stage_bytes(100)
    assert link.start_write() and not link.finish_write(sent_size)
    assert (link.shaper.queue.size_bytes, link.shaper.sent_bytes) == (100, 0)
