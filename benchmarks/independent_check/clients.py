"""Publishers and viewers, which record every frame that they send or receive."""

import asyncio
import contextlib
import gc
import itertools
import os
import random
import time
import zlib
from collections.abc import AsyncIterator
from urllib.parse import urlencode

import aiohttp
import numpy as np
import uvloop

from .machine import raise_priority
from .record import FRAME, GAP, LAG_ROW, RECEIVED_ROW, SENT_ROW, Observations, Publication, PublisherConnection, Request
from .responses import FRAME_NUMBER, HEADER, Response, ResponsePoller
from .workload import SLOW_READER_PAUSE_S, PublisherPlan, ViewerPlan

RETRY_INTERVAL_S = 0.25


class Worker:
    def __init__(self, urls: dict[str, str], tokens: dict[str, str], start_time_s: float) -> None:
        self.urls = urls
        self.tokens = tokens
        self.start_time_s = start_time_s
        self.observations = Observations()
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True), timeout=aiohttp.ClientTimeout()
        )
        self.poller = ResponsePoller()
        self.background_tasks: list[asyncio.Task] = []

    def get_time_s(self) -> float:
        return time.time() - self.start_time_s

    async def sleep_until(self, time_s: float) -> None:
        await asyncio.sleep(max(0.0, time_s - self.get_time_s()))

    def create_headers(self, role: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[role]}"}

    async def run_publisher(self, plan: PublisherPlan) -> None:
        rows: list[tuple] = []
        connections: list[PublisherConnection] = []
        await asyncio.gather(*(self.publish_frames(plan, each, rows, connections) for each in plan.channel.origins))
        self.observations.publications.append(Publication(plan.channel.name, connections, np.array(rows, SENT_ROW)))

    async def publish_frames(
        self, plan: PublisherPlan, origin: str, rows: list[tuple], connections: list[PublisherConnection]
    ) -> None:
        """The publisher at a backup origin starts with the main one, and never leaves."""
        is_backup = origin != plan.channel.origin
        periods = [(plan.periods[0][0], plan.periods[-1][1], False)] if is_backup else plan.periods
        for start_time_s, end_time_s, is_half_open in periods:
            await self.sleep_until(start_time_s)
            while self.get_time_s() < end_time_s - 0.1:
                connection = PublisherConnection(time.time(), is_backup=is_backup)
                connections.append(connection)
                body = self.generate_frames(plan, rows, len(connections) - 1, end_time_s, is_half_open)
                url = f"{self.urls[origin]}/v1/channels/{plan.channel.name}/frames"
                task = asyncio.create_task(self.send_body(url, body))
                self.background_tasks.append(task)
                await asyncio.wait([task], timeout=end_time_s - self.get_time_s())
                connection.close_time_s = time.time()
                if task.done() and task.result() is not None:
                    connection.error = task.result()
                    await asyncio.sleep(0.1)

    async def send_body(self, url: str, body: AsyncIterator[bytes]) -> str | None:
        """Return the error that ended the connection, if any."""
        try:
            async with self.session.put(url, data=body, headers=self.create_headers("publish")) as response:
                return None if response.status == 200 else f"{response.status} {await response.text()}"
        except aiohttp.ClientError as error:
            return repr(error)

    async def generate_frames(
        self, plan: PublisherPlan, rows: list[tuple], connection_index: int, end_time_s: float, is_half_open: bool
    ) -> AsyncIterator[bytes]:
        channel, generator = plan.channel, random.Random(plan.channel.name)
        content = os.urandom(plan.clip["size_bytes"].max())
        tick = int(np.ceil(self.get_time_s() * channel.fps))
        while tick / channel.fps < end_time_s - plan.jitter_s - 0.01:
            await self.sleep_until(tick / channel.fps + generator.uniform(0, plan.jitter_s))
            size_bytes, flags = plan.clip[tick % len(plan.clip)].item()
            payload = FRAME_NUMBER.pack(len(rows)) + content[4:size_bytes]
            rows.append((time.time(), flags, zlib.crc32(payload), connection_index))
            yield HEADER.pack(FRAME, flags, len(payload), 0, 0) + payload
            # A live source drops the frames that were due while its socket was blocked.
            tick = max(tick + 1, int((self.get_time_s() - 0.1) * channel.fps))
        if is_half_open:
            await asyncio.Event().wait()

    async def run_viewer(self, plan: ViewerPlan) -> None:
        await self.sleep_until(plan.start_time_s)
        after, retry_edges = None, itertools.cycle(plan.site_edges)
        for first_edge, end_time_s in zip(
            plan.edges, np.linspace(plan.start_time_s, plan.end_time_s, len(plan.edges) + 1)[1:], strict=True
        ):
            edge, close_time_s, location = first_edge, None, None
            while self.get_time_s() < end_time_s - 0.01:
                is_keyframe_start = plan.behavior == "keyframe" and after is None
                request = Request(plan.channel, edge, plan.behavior, after, is_keyframe_start, time.time())
                request.previous_close_time_s, request.steered_viewer = close_time_s, plan.steered_viewer
                response = Response(request)
                if location is None:
                    first_request = request
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(end_time_s - self.get_time_s()):
                        await self.read_response(plan, response, location)
                self.poller.close_response(response)
                request.rows = np.frombuffer(response.packed_rows, RECEIVED_ROW)
                request.redirect_duration_s = request.start_time_s - first_request.start_time_s
                request.is_retry = first_request.previous_close_time_s is not None
                close_time_s = None if request.outcome == "left" else request.close_time_s
                self.observations.requests.append(request)
                covering_rows = request.rows[request.rows["kind"] <= GAP]
                if len(covering_rows):
                    after = int(covering_rows[-1]["number" if covering_rows[-1]["kind"] == GAP else "sequence"])
                if plan.behavior == "slow" and request.status == 200:
                    return
                location = response.headers["location"] if request.outcome == "redirected" else None
                if location:
                    (edge,) = (name for name, url in self.urls.items() if location.startswith(f"{url}/"))
                elif request.outcome != "left":
                    edge = next(retry_edges, edge)
                    await asyncio.sleep(RETRY_INTERVAL_S)

    async def read_response(self, plan: ViewerPlan, response: Response, location: str | None) -> None:
        request = response.request
        counts = [count for time_s, count in plan.viewer_counts if time_s <= self.get_time_s()]
        parameters = {"viewers": str(counts[-1] if counts else plan.viewer_counts[0][1])}
        if request.after is not None:
            parameters["after"] = str(request.after)
        if request.is_keyframe_start:
            parameters["start"] = "keyframe"
        collection = "channels" if plan.steered_viewer is None else "watch"
        url = location or f"{self.urls[request.edge]}/v1/{collection}/{request.channel}/frames?{urlencode(parameters)}"
        self.poller.poll_if_due()
        await response.send_request(url, self.tokens["view"])
        self.poller.add_response(response)
        await response.has_headers.wait()
        if request.status != 200:
            await response.is_finished.wait()
            return
        url = f"{self.urls[request.edge]}/v1/subscriptions/{response.headers['subscription-id']}"
        updates = asyncio.create_task(self.update_viewer_count(plan, url))
        try:
            if plan.behavior == "slow":
                self.poller.remove_response(response)
                await asyncio.sleep(SLOW_READER_PAUSE_S)
                self.poller.add_response(response)
            await response.is_finished.wait()
        finally:
            updates.cancel()

    async def update_viewer_count(self, plan: ViewerPlan, url: str) -> None:
        for time_s, count in plan.viewer_counts:
            if time_s > self.get_time_s():
                await self.sleep_until(time_s)
                with contextlib.suppress(aiohttp.ClientError):  # The stream's own outcome shows a dead edge.
                    async with self.session.patch(url, json={"viewers": count}, headers=self.create_headers("view")):
                        pass


def run_worker(
    name: str,
    plans: list[PublisherPlan | ViewerPlan],
    urls: dict[str, str],
    tokens: dict[str, str],
    start_time_s: float,
) -> Observations:
    async def play_plans() -> Observations:
        worker = Worker(urls, tokens, start_time_s)
        polling = asyncio.create_task(worker.poller.poll_responses())
        async with worker.session:
            await asyncio.gather(
                *(
                    worker.run_viewer(plan) if isinstance(plan, ViewerPlan) else worker.run_publisher(plan)
                    for plan in plans
                ),
            )
            if polling.done():
                polling.result()  # Raises the error of a response that could not be parsed.
            for task in [polling, *worker.background_tasks]:
                task.cancel()
        worker.observations.lags[name] = np.frombuffer(worker.poller.packed_lag_rows, LAG_ROW)
        return worker.observations

    os.setsid()  # Linux shares the CPU equally between sessions, and each node has its own.
    raise_priority()
    gc.disable()  # A full collection would delay the timestamps.
    return uvloop.run(play_plans())
