"""The order in which channels get their updates."""

import math

from relaytree.node.core.update_queue import UpdateQueue, Urgency

CHANNELS = range(100)


def create_queue(urgencies):
    """A channel's number is its viewer count."""
    return UpdateQueue(lambda channel: urgencies.get(channel, Urgency.MOVE), lambda channel: (0, channel))


def pop_channels(queue, is_completion_required=False):
    queue.sort_requests()
    return list(iter(lambda: queue.pop_channel(is_completion_required), None))


def test_running_streams_precede_joins_and_moves_of_more_watched_channels():
    queue = create_queue({1: Urgency.COMPLETION, 2: Urgency.REPAIR, 3: Urgency.REPAIR, 4: Urgency.JOIN})
    queue.requests.update(dict.fromkeys(CHANNELS, False) | {3: True})
    assert pop_channels(queue) == [1, 2, 3, 4, *range(99, 4, -1), 0]
    assert not queue


def test_few_channels_ask_by_rank_alone():
    queue = create_queue({1: Urgency.COMPLETION})
    queue.requests.update({1: False, 2: True, 3: False})
    assert pop_channels(queue) == [3, 2, 1]


def test_waiting_channel_gets_one_update_at_its_highest_urgency():
    urgencies = {}
    queue = create_queue(urgencies)
    queue.requests.update(dict.fromkeys(CHANNELS, True))
    queue.sort_requests()
    urgencies[5], queue.requests[5] = Urgency.REPAIR, False
    queue.discard(7)
    assert pop_channels(queue) == [5, *(channel for channel in reversed(CHANNELS) if channel not in (5, 7))]


def test_extended_slice_starts_no_new_work():
    queue = create_queue({1: Urgency.COMPLETION, 2: Urgency.REPAIR})
    queue.requests.update(dict.fromkeys(CHANNELS, False))
    assert pop_channels(queue, is_completion_required=True) == [1]
    assert 2 in queue


def test_backlog_ends_with_the_last_channel():
    queue = create_queue(dict.fromkeys(CHANNELS, Urgency.REPAIR))
    queue.requests.update(dict.fromkeys(CHANNELS, False))
    queue.sort_requests()
    queue.record_slice_end(1.0)
    for channel in CHANNELS:
        queue.discard(channel)
    assert queue.backlog_start_s == math.inf


def test_waiting_moves_are_no_backlog():
    queue = create_queue({1: Urgency.JOIN})
    queue.requests.update(dict.fromkeys(CHANNELS, False))
    queue.sort_requests()
    for now_s in (1.0, 2.0):
        queue.record_slice_end(now_s)
    assert queue.backlog_start_s == 1.0
    assert queue.pop_channel(is_completion_required=False) == 1
    queue.record_slice_end(3.0)
    assert queue.backlog_start_s == math.inf
