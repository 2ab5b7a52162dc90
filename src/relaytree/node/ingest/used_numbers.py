"""Tells a channel's other origins which HLS numbers and table versions this one has used, so that they repeat none.

It needs no planner, and no change of origin waits for it. See journal/bugs/U5-PV1-origins-repeat-numbers.md.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Mapping

import msgspec

from relaytree.model.node_plan import NodePlan
from relaytree.node.control.peers import PeerConnection, PeerService, UsedNumbersRequest
from relaytree.node.ingest.hls_numbering import Program
from relaytree.node.ingest.mpegts_tables import TableVersions, UsedVersions
from relaytree.node.timing import CHILD_TIMEOUT_S, KEEPALIVE_INTERVAL_S, MAX_RETRY_DELAY_S, PARENT_TIMEOUT_S


class _UsedNumbers(msgspec.Struct, frozen=True, array_like=True):
    """It has names, because the two origins may have different epochs."""

    channel_name: str
    program_name: str
    segment_index: int
    table_versions: UsedVersions


_numbers_decoder = msgspec.msgpack.Decoder(_UsedNumbers | None)  # None ends a batch, and is acknowledged.
_acknowledgement_decoder = msgspec.msgpack.Decoder(None)


class UsedNumbersExchange:
    def __init__(
        self, plan: NodePlan, programs: dict[str, Program], table_versions: Mapping[int, TableVersions]
    ) -> None:
        """`table_versions` has the channels that have had an MPEG-TS publisher at this origin."""
        self.peer_versions = defaultdict[str, UsedVersions](dict)  # By channel name. Each is updated in place.
        self._plan, self._programs, self._table_versions = plan, programs, table_versions

    async def exchange_numbers(self, peers: PeerService) -> None:
        peers.handlers[UsedNumbersRequest] = self._receive_numbers
        senders: dict[int, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                origins = {origin for channel in self._table_versions for origin in self._list_other_origins(channel)}
                for origin in senders.keys() - origins:
                    senders.pop(origin).cancel()
                for origin in origins - senders.keys():
                    senders[origin] = tasks.create_task(self._update_origin(peers, origin))
                await asyncio.sleep(KEEPALIVE_INTERVAL_S)

    def _list_other_origins(self, channel: int) -> list[int]:
        definition = self._plan.directory.channels[channel]
        origins = () if definition.is_removed else (definition.origin, definition.backup_origin)
        return [origin for origin in origins if origin is not None and origin != self._plan.index]

    def _collect_numbers(self, channel: int) -> _UsedNumbers:
        definition = self._plan.directory.channels[channel]
        program = self._programs.get(program_name := definition.program or definition.name)
        # A restarted origin also learns the numbers of its own previous process.
        segment_index = 0 if program is None else max(program.last_segment_index, program.peer_segment_index)
        return _UsedNumbers(definition.name, program_name, segment_index, self._table_versions[channel].used_versions)

    async def _update_origin(self, peers: PeerService, origin: int) -> None:
        while True:
            nodes = self._plan.directory.nodes  # It shrinks after a loss of epochs.
            if origin < len(nodes) and (address := nodes[origin].address) is not None:
                with contextlib.suppress(OSError):
                    async with asyncio.timeout(2 * PARENT_TIMEOUT_S):
                        connection = await peers.send_request(nodes[origin].name, address, UsedNumbersRequest())
                    with contextlib.closing(connection):
                        await self._send_changes(connection, origin)
            await asyncio.sleep(MAX_RETRY_DELAY_S)

    async def _send_changes(self, connection: PeerConnection, origin: int) -> None:
        sent_numbers: dict[int, _UsedNumbers] = {}
        while True:
            for channel in self._table_versions:
                if origin not in self._list_other_origins(channel):
                    continue
                if (numbers := self._collect_numbers(channel)) != sent_numbers.get(channel):
                    connection.send_message(numbers)
                    sent_numbers[channel] = numbers
            connection.send_message(None)
            async with asyncio.timeout(PARENT_TIMEOUT_S):
                await connection.receive_message(_acknowledgement_decoder)
            await asyncio.sleep(KEEPALIVE_INTERVAL_S)

    async def _receive_numbers(self, connection: PeerConnection, _request: UsedNumbersRequest) -> None:
        while True:
            async with asyncio.timeout(CHILD_TIMEOUT_S):
                while (numbers := await connection.receive_message(_numbers_decoder)) is not None:
                    program = self._programs.setdefault(numbers.program_name, Program())
                    program.record_peer_index(numbers.segment_index, time.time_ns() // 1000)
                    self.peer_versions[numbers.channel_name].update(numbers.table_versions)
            connection.send_message(None)
