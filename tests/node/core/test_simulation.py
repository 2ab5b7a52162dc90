"""Random schedules keep every promise, and break one as soon as a safety rule is removed."""

import pytest

from relaytree.model import admission
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.node.core.connections import incoming as incoming_links
from relaytree.node.core.connections.outgoing import OutgoingLinkManager
from relaytree.node.core.forwarding import frames, replays
from relaytree.node.core.links import shaper
from relaytree.node.core.origin import origin
from relaytree.node.core.state import Channel
from relaytree.node.core.subscriptions import downstream, missing_frames, upstream
from relaytree.node.core.subscriptions.downstream import DownstreamManager
from relaytree.node.core.wire import LinkProtocolError
from tests.support.forwarding.checks import ViolationError
from tests.support.forwarding.outages import VARIABLE_SIZE_DEVIATION, run_outages
from tests.support.forwarding.schedules import run_schedule, run_tight_moves

SCHEDULE_COUNT = 500
OUTAGE_SCHEDULE_COUNT = 40
TIGHT_MOVE_SCHEDULE_COUNT = 6
# In these, a publisher above its envelope leaves a backlog.
BACKLOG_SEEDS = 12, 44, 138, 272, 288, 302, 3080, 5228, 5402, 200696, 5330760


@pytest.fixture(autouse=True)
def remove_queue_allowance(monkeypatch):
    """A node then expects an answer within twice `HOP_DELAY_MS`, which is sooner than on any planned link."""
    monkeypatch.setattr(admission, "TYPICAL_QUEUE_DELAY_MS", 0.0)


def test_random_schedules_keep_every_promise():
    for seed in range(SCHEDULE_COUNT):
        run_schedule(seed)


@pytest.mark.parametrize("seed", BACKLOG_SEEDS)
def test_new_viewers_are_live_or_refused_within_two_seconds_despite_a_backlog_at_the_origin(seed):
    run_schedule(seed)


@pytest.mark.parametrize("size_deviation", [0.0, VARIABLE_SIZE_DEVIATION], ids=["periodic", "variable"])
def test_random_outages_meet_every_deadline(size_deviation):
    for seed in range(OUTAGE_SCHEDULE_COUNT):
        if (seed, size_deviation) == (23, 0.0):  # test_heal_deadline.py expects it to miss the 2 s.
            run_outages(seed, heal_timeout_s=REPLAY_DURATION_S)
        else:
            run_outages(seed, size_deviation)


def test_random_moves_on_links_without_spare_delay_no_frame():
    for seed in range(TIGHT_MOVE_SCHEDULE_COUNT):
        run_tight_moves(seed)


def remove_watermark_rule(monkeypatch):
    monkeypatch.setattr(DownstreamManager, "is_feasible", lambda _self, _downstream: True)


def grant_equal_watermark(monkeypatch):
    monkeypatch.setattr(
        DownstreamManager, "is_feasible", lambda _self, child: child.channel.watermark >= child.watermark
    )


def remove_freeze(monkeypatch):
    monkeypatch.setattr(Channel, "is_frozen", property(lambda channel: channel.route.active is None))


def forward_watermark_while_frozen(monkeypatch):
    monkeypatch.setattr(frames, "replace_watermark", lambda frame, _channel, _watermark: frame)


def remove_replay(monkeypatch):
    monkeypatch.setattr(replays, "serve_requests", lambda *_: None)


def remove_backfill(monkeypatch):
    def require_own_frames(channel, frame_range, now_s, original=missing_frames.require_frames):
        if channel.buffer.last_sequence:
            original(channel, frame_range, now_s)

    monkeypatch.setattr(missing_frames, "require_frames", require_own_frames)


def remove_shaping(monkeypatch):
    def flush_links(manager, *arguments, original=OutgoingLinkManager.flush_links):
        for link in manager._node.outgoing_links.values():
            link.shaper.bucket.tokens = link.shaper.bucket.capacity
        return original(manager, *arguments)

    monkeypatch.setattr(OutgoingLinkManager, "flush_links", flush_links)


def refill_bucket_on_connection(monkeypatch):
    def set_connection(link_shaper, connection, original=shaper.Shaper.set_connection):
        original(link_shaper, connection)
        link_shaper.bucket.tokens = link_shaper.bucket.capacity

    monkeypatch.setattr(shaper.Shaper, "set_connection", set_connection)


def send_at_reserved_rate(monkeypatch):
    """The sender ignores a lowered limit, and yet acknowledges it."""

    def update_rate(_self, link):
        link.shaper.set_rate(link.row.reserved_kbps)
        link.shaper.rate_kbps = link.row.limit_kbps

    monkeypatch.setattr(DownstreamManager, "_update_rate", update_rate)


def ignore_epoch_in_handshake(monkeypatch):
    original = OutgoingLinkManager.can_accept_target
    monkeypatch.setattr(
        OutgoingLinkManager, "can_accept_target", lambda self, target, _epoch: original(self, target, 0)
    )


def drop_rate_to_limit(monkeypatch):
    monkeypatch.setattr(downstream.admission, "compute_link_requirement_kbps", lambda _link, _load: 0)


def reuse_sequence_numbers(monkeypatch):
    def start_channel(self, channel, original=origin.Origin.start_channel):
        plan = self._node.plan
        start, plan.origin_start = plan.origin_start, type(plan.origin_start)(0, 1)
        original(self, channel)
        plan.origin_start = start

    monkeypatch.setattr(origin.Origin, "start_channel", start_channel)


def remove_failure_detection(monkeypatch):
    monkeypatch.setattr(incoming_links, "SUSPICION_TIMEOUT_S", 1e9)


def remove_unsubscribe(monkeypatch):
    def close_upstream(self, subscription, is_known_to_parent=False, original=upstream.UpstreamManager.close_upstream):
        original(self, subscription, is_known_to_parent or subscription.channel.viewers.watcher is None)

    monkeypatch.setattr(upstream.UpstreamManager, "close_upstream", close_upstream)


# A first seed above 0 skips schedules that pass, which keeps the search short.
@pytest.mark.parametrize(
    ("remove_rule", "expected_kinds", "first_seed"),
    [
        (remove_watermark_rule, {"loop"}, 0),
        (grant_equal_watermark, {"loop"}, 0),
        (remove_freeze, {"loop"}, 0),
        (forward_watermark_while_frozen, {"loop"}, 0),
        (remove_replay, {"gap"}, 0),
        (remove_backfill, {"gap"}, 0),
        (remove_shaping, {"bytes"}, 0),
        (refill_bucket_on_connection, {"bytes"}, 0),
        (send_at_reserved_rate, {"bytes"}, 0),
        (ignore_epoch_in_handshake, {"bytes"}, 0),
        (drop_rate_to_limit, {"delay", "gap"}, 3663),
        (reuse_sequence_numbers, {"sequence"}, 0),
        (remove_failure_detection, {"gap", "liveness"}, 0),
        (remove_unsubscribe, {"liveness"}, 0),
    ],
)
def test_simulation_fails_without_rule(monkeypatch, remove_rule, expected_kinds, first_seed):
    remove_rule(monkeypatch)
    for seed in range(first_seed, first_seed + 3000):
        try:
            run_schedule(seed)
        except ViolationError as error:
            if error.kind in expected_kinds:
                return
        except LinkProtocolError:  # A weakened node may also break the protocol.
            continue
    pytest.fail(f"no schedule shows a violation of kind {expected_kinds}")
