"""The viewers of one (channel, edge) pair, as a single subscription."""

import asyncio
import itertools
import time
import zlib
from typing import BinaryIO

import aiohttp
import msgspec

from relaytree.client import Client, RequestError, Subscription, decode_end, decode_gap, decode_late
from relaytree.model.records import RecordKind, RecordSizeError
from relaytree.testbed.history.clients import GapRecord, LateRecord, ViewerRequest, WorkerHistory
from relaytree.testbed.history.tables import RECEIVED_FRAMES
from relaytree.testbed.load.hls_viewer import HlsViewer
from relaytree.testbed.load.jobs import DemandChange, WorkerJob
from relaytree.testbed.load.payloads import get_frame_number
from relaytree.testbed.load.timing import RETRY_INTERVAL_S, sleep_until

_FRAME_KIND = int(RecordKind.FRAME)


class Viewer:
    """It has no timeout and filters nothing, so stalls, duplicates and reordering all reach the history."""

    def __init__(self, job: WorkerJob, demand: DemandChange, file: BinaryIO, history: WorkerHistory) -> None:
        self._channel, self._edge, self._viewer_count = demand.channel, demand.edge, demand.viewer_count
        self._job, self._file, self._history = job, file, history
        self._request: ViewerRequest
        self._last_sequence: int | None = None
        self._count_changed = asyncio.Event()

    def set_viewer_count(self, viewer_count: int) -> None:
        self._viewer_count = viewer_count
        self._count_changed.set()

    async def watch_channel(self, client: Client) -> None:
        """Watch until cancelled; after an `end` record, a refusal or a lost connection, resume with `after`."""
        for attempt, edge in enumerate(itertools.cycle(self._job.list_entry_edges(self._edge))):
            self._start_request(edge, is_retry=attempt > 0)
            try:
                await self._send_request(client)
            except RequestError as error:
                self._request.outcome, self._request.status = "refused", error.status
                self._request.reason, self._request.message = error.refusal.reason, error.refusal.message
            except (aiohttp.ClientError, OSError, RecordSizeError, msgspec.DecodeError) as error:
                self._request.outcome = "lost"
                self._request.reason, self._request.message = type(error).__name__, str(error)
            finally:
                self._request.end_time_s = time.time()
            await asyncio.sleep(RETRY_INTERVAL_S)

    def _start_request(self, edge: int, is_retry: bool) -> None:
        requests = self._history.requests
        self._request = ViewerRequest(len(requests), self._channel, edge, time.time(), self._last_sequence, is_retry)
        self._request.demand_edge = None if edge == self._edge else self._edge
        requests.append(self._request)

    def _record_redirect(self, edge_url: str) -> None:
        edge = next((edge for edge, url in self._job.edge_urls.items() if url == edge_url), None)
        if edge is None:
            raise aiohttp.InvalidURL(edge_url, "the redirect names no node of this load")
        self._request.outcome, self._request.status, self._request.end_time_s = "redirected", 307, time.time()
        self._start_request(edge, is_retry=True)

    async def _send_request(self, client: Client) -> None:
        self._count_changed.clear()
        async with client.subscribe(
            self._job.edge_urls[self._request.edge],
            self._job.channels[self._channel].name,
            viewer_count=self._viewer_count,
            after=self._last_sequence,
            is_steered=self._job.settings.is_steered,
            on_redirect=self._record_redirect,
        ) as subscription:
            self._request.status = 200
            patch_task = asyncio.create_task(self._send_viewer_counts(subscription, self._request))
            try:
                await self._record_stream(subscription, self._request)
            finally:
                patch_task.cancel()

    async def _send_viewer_counts(self, subscription: Subscription, request: ViewerRequest) -> None:
        while True:
            await self._count_changed.wait()
            self._count_changed.clear()
            try:
                await subscription.set_viewer_count(self._viewer_count)
            except RequestError:
                request.failed_patch_times_s.append(time.time())
            except (aiohttp.ClientError, OSError):
                # The edge may close an idle pooled connection just as it is reused.
                await asyncio.sleep(RETRY_INTERVAL_S)
                self._count_changed.set()

    async def _record_stream(self, subscription: Subscription, request: ViewerRequest) -> None:
        write, pack_row, request_number, frame_count = self._file.write, RECEIVED_FRAMES.pack_row, request.number, 0
        while records := await subscription.read_records():
            now_s = time.time()
            for record in records:
                if record.kind == _FRAME_KIND:
                    self._last_sequence = sequence = record.sequence
                    frame_number, checksum = get_frame_number(record.payload), zlib.crc32(record.payload)
                    write(pack_row(request_number, sequence, frame_number, checksum, record.flags, now_s))
                    frame_count += 1
                elif record.kind == RecordKind.GAP:
                    gap = decode_gap(record)
                    self._last_sequence = gap.last_sequence
                    request.gaps.append(GapRecord(now_s, frame_count, record.sequence, gap.last_sequence, gap.reason))
                elif record.kind == RecordKind.KEEPALIVE:
                    request.keepalive_times_s.append(now_s)
                elif record.kind == RecordKind.LATE:
                    lateness = decode_late(record)
                    request.late_records.append(LateRecord(now_s, frame_count, lateness.is_late, lateness.delay_ms))
                elif record.kind == RecordKind.END:
                    refusal = decode_end(record)
                    request.outcome, request.reason, request.message = "ended", refusal.reason, refusal.message
                    return
        request.outcome, request.message = "lost", "the stream closed without an end record"


async def follow_demand(
    client: Client, job: WorkerJob, start_time_s: float, file: BinaryIO, history: WorkerHistory
) -> None:
    """Start, resize and stop viewers at the times of `job.demand`, until cancelled."""
    viewers: dict[tuple[int, int], tuple[Viewer | HlsViewer, asyncio.Task[None]]] = {}
    history.has_late_records = True
    async with asyncio.TaskGroup() as task_group:
        for change in job.demand:
            # Yielding for a change that is due would limit a busy worker to one change per loop iteration.
            if start_time_s + change.time_s > time.time():
                await sleep_until(start_time_s + change.time_s)
            pair = change.channel, change.edge
            if pair not in viewers:
                if change.viewer_count:
                    viewer = HlsViewer(job, change, history) if job.is_hls else Viewer(job, change, file, history)
                    viewers[pair] = viewer, task_group.create_task(viewer.watch_channel(client))
            elif change.viewer_count:
                viewers[pair][0].set_viewer_count(change.viewer_count)
            else:
                viewers.pop(pair)[1].cancel()
