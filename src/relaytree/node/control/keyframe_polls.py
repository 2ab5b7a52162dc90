"""Tells the active origin of an offered handover when its successor expects the next keyframe. It needs no planner."""

import asyncio
import time
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from typing import Protocol

import msgspec

from relaytree.model.node_plan import NodePlan
from relaytree.model.origin_assignment import KeyframeSchedule
from relaytree.node.control.peers import MAX_BATCH_COUNT, KeyframePollRequest, PeerConnection, PeerService
from relaytree.node.timing import (
    CHECK_INTERVAL_S,
    CHILD_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    MAX_RETRY_DELAY_S,
    PARENT_TIMEOUT_S,
)

_channels_decoder = msgspec.msgpack.Decoder(list[int])
_answer_decoder = msgspec.msgpack.Decoder(dict[int, KeyframeSchedule])  # Its times are relative to its creation.


class PollingNode(Protocol):
    @property
    def plan(self) -> NodePlan: ...

    def collect_keyframe_polls(self) -> dict[int, list[int]]: ...

    def record_keyframe_schedules(self, successor: int, schedules: Mapping[int, KeyframeSchedule]) -> None: ...


class KeyframePolls:
    def __init__(
        self, node: PollingNode, peers: PeerService, predict_keyframes: Callable[[int, float], KeyframeSchedule | None]
    ) -> None:
        self._node, self._peers, self._predict_keyframes = node, peers, predict_keyframes
        self._channels: dict[int, list[int]] = {}  # By successor.
        peers.handlers[KeyframePollRequest] = self._answer_polls

    async def run(self) -> None:
        pollers: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(CHECK_INTERVAL_S)
                self._channels = self._node.collect_keyframe_polls()
                for successor in pollers.keys() - self._channels.keys():
                    pollers.pop(successor).cancel()
                for successor in self._channels.keys() - pollers.keys():
                    pollers[successor] = tasks.create_task(self._poll_successor(successor))

    async def _poll_successor(self, successor: int) -> None:
        while True:
            nodes = self._node.plan.directory.nodes  # It shrinks after a loss of epochs.
            if successor < len(nodes) and (node := nodes[successor]).address is not None:
                with suppress(OSError):  # Release 679ea37 closes the connection.
                    await self._receive_schedules(successor, node.name, node.address)
            self._node.record_keyframe_schedules(successor, {})
            await asyncio.sleep(MAX_RETRY_DELAY_S)

    async def _receive_schedules(self, successor: int, name: str, address: str) -> None:
        async with asyncio.timeout(PARENT_TIMEOUT_S):
            connection = await self._peers.send_request(name, address, KeyframePollRequest())
        with closing(connection):
            while successor in self._channels:
                request_time_s = time.monotonic()
                connection.send_message(self._channels[successor][:MAX_BATCH_COUNT])
                async with asyncio.timeout(PARENT_TIMEOUT_S):
                    answer = await connection.receive_message(_answer_decoder)
                answer_time_s = (request_time_s + time.monotonic()) / 2
                schedules = {index: each.shift_time(answer_time_s) for index, each in answer.items()}
                self._node.record_keyframe_schedules(successor, schedules)
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _answer_polls(self, connection: PeerConnection, _request: KeyframePollRequest) -> None:
        while True:
            async with asyncio.timeout(CHILD_TIMEOUT_S):
                await connection.streams.writer.drain()
                channels = await connection.receive_message(_channels_decoder)
            now_s = time.monotonic()
            schedules = {index: self._predict_keyframes(index, now_s) for index in channels}
            connection.send_message({index: each.shift_time(-now_s) for index, each in schedules.items() if each})
