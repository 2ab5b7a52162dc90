"""Invites steered viewers to leave an edge that is drained, or no longer named for their channel. None is forced to."""

import asyncio
import time
from collections.abc import Mapping
from weakref import WeakSet

from relaytree.model.records import RecordKind, encode_record
from relaytree.model.token_bucket import TokenBucket
from relaytree.node.core.streams.feed import ChannelFeed
from relaytree.node.core.streams.viewer import Sink, Viewer
from relaytree.node.output.responses import RecordResponse
from relaytree.node.output.steering import Router
from relaytree.runtime.tasks import start_task

# Each move is a request and a replay, so an edge invites this share of its streams per minute, after a first one.
MAX_INVITED_SHARE_PER_MINUTE = 0.001
CHECK_INTERVAL_S = 5.0
_MAX_SAVED_MINUTES = 10
_MOVE_RECORD = encode_record(RecordKind.MOVE)


class Invitations:
    def __init__(
        self, router: Router, feeds: Mapping[int, ChannelFeed], subscriptions: Mapping[str, tuple[ChannelFeed, Viewer]]
    ) -> None:
        self._router, self._feeds, self._subscriptions = router, feeds, subscriptions
        self._budget = TokenBucket(time.monotonic(), tokens=1.0)
        self._invited_sinks: WeakSet[RecordResponse] = WeakSet()
        self._task: asyncio.Task[None] | None = None

    def start_checks(self) -> None:
        """Check at intervals for as long as the edge has subscriptions."""
        if self._task is None or self._task.done():
            self._task = start_task(self._run_checks())

    async def invite_viewers(self, now_s: float) -> None:
        """Invite whole audiences, smallest first, because a branch closes only with its last viewer."""
        rate = MAX_INVITED_SHARE_PER_MINUTE * len(self._subscriptions)
        self._budget.set_rate(now_s, rate / 60, max(1.0, _MAX_SAVED_MINUTES * rate))
        for channel, sinks in self._list_movable_audiences():
            if len(sinks) > self._budget.tokens:
                return
            plan = self._router.plan
            edge = await self._router.select_edge(channel, [plan.index])
            if channel >= len(plan.directory.channels):  # The index became stale during a probe.
                return
            if edge is not None and (plan.is_drained or edge in plan.list_viewer_edges(channel)):
                self._budget.tokens -= len(sinks)
                self._invited_sinks.update(sinks)
                for sink in sinks:
                    if not sink.is_closed:
                        sink.write_data(_MOVE_RECORD)

    def has_invited(self, sink: Sink) -> bool:
        return sink in self._invited_sinks

    async def _run_checks(self) -> None:
        while self._subscriptions:
            await asyncio.sleep(CHECK_INTERVAL_S)
            await self.invite_viewers(time.monotonic())

    def _may_invite(self, sink: RecordResponse) -> bool:
        """A record would accept a request that still waits for its first frame."""
        return sink.has_started and sink not in self._invited_sinks

    def _list_movable_audiences(self) -> list[tuple[int, list[RecordResponse]]]:
        """Only a frames request can resume, and a viewer that has ignored an invitation keeps the branch open."""
        plan = self._router.plan
        audiences: dict[ChannelFeed, tuple[int, list[RecordResponse]]] = {}
        feeds = {feed for feed, _ in self._subscriptions.values()}
        for channel, feed in self._feeds.items():
            if channel >= len(plan.directory.channels):
                continue
            if feed in feeds and (plan.is_drained or plan.index not in plan.list_viewer_edges(channel)):
                audiences[feed] = channel, []
        for feed, viewer in self._subscriptions.values() if audiences else ():
            sink = viewer.sink
            if not viewer.is_steered or type(sink) is not RecordResponse or not self._may_invite(sink):
                audiences.pop(feed, None)
            elif feed in audiences:
                audiences[feed][1].append(sink)
        return sorted(audiences.values(), key=lambda audience: len(audience[1]))
