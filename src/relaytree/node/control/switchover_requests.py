"""Carries a successor's requests to stop channels, and their final sequence numbers. It needs no planner."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress

import msgspec

from relaytree.model.node_plan import NodePlan
from relaytree.model.origin_assignment import FinalSequence
from relaytree.node.control.peers import MAX_BATCH_COUNT, PeerConnection, PeerService, SwitchoverRequest
from relaytree.node.core.origin.origin_switchover import OriginSwitchovers
from relaytree.node.timing import CHECK_INTERVAL_S, CHILD_TIMEOUT_S, MIN_RETRY_DELAY_S, PARENT_TIMEOUT_S
from relaytree.runtime.tasks import start_task

_REQUEST_INTERVAL_S = CHECK_INTERVAL_S / 2

_epochs_decoder = msgspec.msgpack.Decoder(dict[int, int])
_answer_decoder = msgspec.msgpack.Decoder(list[FinalSequence])

# Receives a channel and a lead in seconds. Returns whether the predecessor should stop now.
ScheduleSwitchover = Callable[[int, float], bool]


class SwitchoverRequests:
    def __init__(
        self, plan: NodePlan, switchovers: OriginSwitchovers, peers: PeerService, schedule: ScheduleSwitchover
    ) -> None:
        self._plan, self._switchovers, self._peers, self._schedule_switchover = plan, switchovers, peers, schedule
        peers.handlers[SwitchoverRequest] = self._answer_requests

    async def run(self) -> None:
        clients: dict[int, asyncio.Task[None]] = {}  # By predecessor.
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(CHECK_INTERVAL_S)
                predecessors = self._switchovers.list_awaited_channels().keys()
                for predecessor in clients.keys() - predecessors:
                    clients.pop(predecessor).cancel()
                for predecessor in predecessors - clients.keys():
                    clients[predecessor] = tasks.create_task(self._keep_connection(predecessor))

    async def _keep_connection(self, predecessor: int) -> None:
        while True:
            nodes = self._plan.directory.nodes  # It shrinks after a loss of epochs.
            if predecessor < len(nodes) and (node := nodes[predecessor]).address is not None:
                with suppress(OSError):
                    await self._exchange_messages(predecessor, node.name, node.address)
            await asyncio.sleep(MIN_RETRY_DELAY_S)

    async def _exchange_messages(self, predecessor: int, name: str, address: str) -> None:
        """Requests do not wait for earlier answers, so that a long round trip does not delay one past its keyframe."""
        send_times_s = deque[float]()

        async def receive_answers() -> None:
            with suppress(OSError):
                while True:
                    async with asyncio.timeout(CHILD_TIMEOUT_S):
                        final_sequences = await connection.receive_message(_answer_decoder)
                    connection.round_trip_s = time.monotonic() - send_times_s.popleft()
                    for final_sequence in final_sequences:
                        self._switchovers.continue_channel(final_sequence)

        async with asyncio.timeout(2 * PARENT_TIMEOUT_S):  # The connection and its challenge each take a round trip.
            connection = await self._peers.send_request(name, address, SwitchoverRequest(self._plan.index))
        with closing(connection):
            connection.enable_full_duplex(is_client=True)
            receiver = start_task(receive_answers())
            try:
                while not receiver.done():
                    send_times_s.append(time.monotonic())
                    connection.send_message(self._select_due_channels(predecessor, connection.round_trip_s))
                    await asyncio.sleep(_REQUEST_INTERVAL_S)
            finally:
                receiver.cancel()

    def _select_due_channels(self, predecessor: int, round_trip_s: float) -> dict[int, int]:
        """Return by channel the epoch of its switchover."""
        switchovers, epochs = self._switchovers, {}
        for index in switchovers.list_awaited_channels().get(predecessor, [])[:MAX_BATCH_COUNT]:
            lead_s = switchovers.find_lead_s(index)
            if switchovers.is_repair_waiting(index) or (
                lead_s is not None and self._schedule_switchover(index, lead_s + round_trip_s)
            ):
                epochs[index] = self._plan.get_planned_assignment(index).epoch
        return epochs

    async def _answer_requests(self, connection: PeerConnection, request: SwitchoverRequest) -> None:
        connection.enable_full_duplex(is_client=False)
        sent_sequences = set[FinalSequence]()
        while True:
            async with asyncio.timeout(CHILD_TIMEOUT_S):
                await connection.streams.writer.drain()
                epochs = await connection.receive_message(_epochs_decoder)
            unsent_sequences = set(self._switchovers.answer_request(request.successor, epochs)) - sent_sequences
            connection.send_message(answer := sorted(unsent_sequences)[:MAX_BATCH_COUNT])
            sent_sequences.update(answer)
