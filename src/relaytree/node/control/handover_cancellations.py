"""Carries the cancellation of overdue handovers from the active origin to their successors. It needs no planner."""

import asyncio
from contextlib import closing, suppress
from typing import Protocol

import msgspec

from relaytree.model.node_plan import NodePlan
from relaytree.model.origin_assignment import HandoverCancellation
from relaytree.node.control.peers import MAX_BATCH_COUNT, FenceRequest, PeerConnection, PeerService
from relaytree.node.timing import CHECK_INTERVAL_S, CHILD_TIMEOUT_S, MAX_RETRY_DELAY_S

_answer_decoder = msgspec.msgpack.Decoder(list[HandoverCancellation])


class CancelingNode(Protocol):
    @property
    def plan(self) -> NodePlan: ...

    def has_leader_contact(self) -> bool: ...

    def collect_cancellations(self, has_leader: bool) -> dict[int, list[HandoverCancellation]]: ...

    def add_handover_fence(self, request: HandoverCancellation) -> bool: ...

    def confirm_cancellation(self, successor: int, request: HandoverCancellation) -> None: ...


class HandoverCancellations:
    def __init__(self, node: CancelingNode, peers: PeerService) -> None:
        self._node, self._peers = node, peers
        peers.handlers[FenceRequest] = self._answer_request

    async def run(self) -> None:
        """Attempts overlap, so that one that began during a partition does not delay the next after the heal."""
        retry_times_s: dict[tuple[int, HandoverCancellation], float] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(CHECK_INTERVAL_S)
                now_s = asyncio.get_running_loop().time()
                retry_times_s = {key: time_s for key, time_s in retry_times_s.items() if time_s > now_s}
                for successor, requests in self._node.collect_cancellations(self._node.has_leader_contact()).items():
                    batch = [each for each in requests if (successor, each) not in retry_times_s][:MAX_BATCH_COUNT]
                    retry_times_s |= {(successor, each): now_s + MAX_RETRY_DELAY_S for each in batch}
                    if batch:
                        tasks.create_task(self._request_fences(successor, FenceRequest(batch)))

    async def _request_fences(self, successor: int, request: FenceRequest) -> None:
        nodes = self._node.plan.directory.nodes  # It shrinks after a loss of epochs.
        if successor >= len(nodes) or (node := nodes[successor]).address is None:
            return
        with suppress(OSError):
            async with asyncio.timeout(CHILD_TIMEOUT_S):
                with closing(await self._peers.send_request(node.name, node.address, request)) as connection:
                    for cancellation in await connection.receive_message(_answer_decoder):
                        self._node.confirm_cancellation(successor, cancellation)

    async def _answer_request(self, connection: PeerConnection, request: FenceRequest) -> None:
        connection.send_message(list(filter(self._node.add_handover_fence, request.cancellations)))
        async with asyncio.timeout(CHILD_TIMEOUT_S):  # Closing first would discard the unsent part of the answer.
            await connection.streams.reader.read(1)
