"""Tells a channel's active origin whether a publisher stands by at its other origin. It needs no planner.

A silent channel is idle if none does. Otherwise it waits for a failover, and its streams must end if that is late.
A publisher without pictures does not stand by for television, because the planner does not change to it.
"""

import asyncio
import time
from collections.abc import Callable, Set
from typing import Protocol

import msgspec

from relaytree.model.control_messages import REPORT_INTERVAL_S
from relaytree.model.node_plan import NodePlan
from relaytree.node.control.peers import PeerConnection, PeerService, StandbyRequest
from relaytree.node.timing import KEEPALIVE_INTERVAL_S, MAX_RETRY_DELAY_S, PARENT_TIMEOUT_S

_channels_decoder = msgspec.msgpack.Decoder(dict[int, bool | None])  # With their entries of `NodeReport.has_video`.
_REPORT_DELAY_S = 2 * REPORT_INTERVAL_S  # Until the planner knows that a channel's pictures have stopped.


class OriginNode(Protocol):
    @property
    def plan(self) -> NodePlan: ...

    def get_standby_channels(self) -> Set[int]: ...

    def set_standby_channels(self, origin: int, channels: Set[int]) -> None: ...

    def mark_origin_unreachable(self, origin: int) -> None: ...


class StandbyPublishers:
    def __init__(
        self, node: OriginNode, peers: PeerService, get_video_states: Callable[[float], dict[int, bool]]
    ) -> None:
        self._node, self._peers, self._get_video_states = node, peers, get_video_states
        peers.handlers[StandbyRequest] = self._send_channels

    async def run(self) -> None:
        plan, directory, watchers = self._node.plan, None, dict[int, asyncio.Task[None]]()
        async with asyncio.TaskGroup() as tasks:
            while True:
                if plan.directory is not directory:
                    directory, origins = plan.directory, self._find_other_origins()
                    for origin in watchers.keys() - origins:
                        watchers.pop(origin).cancel()
                        self._node.set_standby_channels(origin, frozenset())
                    for origin in origins - watchers.keys():
                        watchers[origin] = tasks.create_task(self._watch_origin(origin))
                await asyncio.sleep(KEEPALIVE_INTERVAL_S)

    def _find_other_origins(self) -> set[int]:
        plan = self._node.plan
        return {
            channel.backup_origin if channel.origin == plan.index else channel.origin
            for channel in plan.directory.channels
            if channel.backup_origin is not None
            and plan.index in (channel.origin, channel.backup_origin)
            and not channel.is_removed
        }

    async def _watch_origin(self, origin: int) -> None:
        while True:
            nodes = self._node.plan.directory.nodes  # It shrinks after a loss of epochs.
            if origin < len(nodes) and (node := nodes[origin]).address is not None:
                try:
                    await self._receive_channels(origin, node.name, node.address)
                except ConnectionError:  # Its process has ended, and its publishers with it.
                    self._node.set_standby_channels(origin, frozenset())
                except OSError:
                    self._node.mark_origin_unreachable(origin)
            await asyncio.sleep(MAX_RETRY_DELAY_S)

    async def _receive_channels(self, origin: int, name: str, address: str) -> None:
        async with asyncio.timeout(2 * PARENT_TIMEOUT_S):  # The connection and its challenge each take a round trip.
            connection = await self._peers.send_request(name, address, StandbyRequest(self._node.plan.index))
        try:
            while True:
                async with asyncio.timeout(PARENT_TIMEOUT_S):
                    states = await connection.receive_message(_channels_decoder)
                own_states = self._get_video_states(time.monotonic() - _REPORT_DELAY_S)
                channels = {index for index, state in states.items() if state is not False or not own_states.get(index)}
                self._node.set_standby_channels(origin, channels)
        finally:
            connection.close()

    async def _send_channels(self, connection: PeerConnection, request: StandbyRequest) -> None:
        plan = self._node.plan
        while not connection.streams.writer.transport.get_write_buffer_size():
            channels, states = self._node.get_standby_channels(), self._get_video_states(time.monotonic())
            connection.send_message(
                {each: states.get(each) for each in channels if plan.get_assignment(each).node == request.origin}
            )
            await asyncio.sleep(KEEPALIVE_INTERVAL_S)
