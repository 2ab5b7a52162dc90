"""A periodic publisher of one channel."""

import asyncio
import math
import time
import zlib
from collections.abc import AsyncIterator
from typing import BinaryIO

import aiohttp

from relaytree.client import Client, Frame, RequestError
from relaytree.testbed.history.clients import PublisherConnection, WorkerHistory
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.history.tables import PUBLISHED_FRAMES
from relaytree.testbed.load.jobs import PublisherJob
from relaytree.testbed.load.payloads import create_payload
from relaytree.testbed.load.timing import RETRY_INTERVAL_S, sleep_until

# Like a live encoder, a publisher that its origin has blocked for longer than this skips to the present.
_MAX_BACKLOG_S = 0.5


class Publisher:
    def __init__(
        self, job: PublisherJob, settings: LoadSettings, start_time_s: float, file: BinaryIO, history: WorkerHistory
    ) -> None:
        self._job, self._file, self._history = job, file, history
        channel = job.channel
        self._period_s = settings.get_frame_period_s(channel)
        self._frames_per_keyframe = max(1, round(channel.keyframe_interval_s / self._period_s))
        self._keyframe_time_s = start_time_s + job.phase * self._frames_per_keyframe * self._period_s
        self._frame_size_bytes = int(channel.frame_size_bytes * settings.frame_size_scale)
        self._keyframe_size_bytes = int(channel.keyframe_size_bytes * settings.frame_size_scale)
        self._frame_number = 0

    async def publish_frames(self, client: Client) -> None:
        """Publish until cancelled, and reconnect after each failure."""
        while True:
            connection = PublisherConnection(self._job.channel_index, self._frame_number, time.time())
            self._history.publisher_connections.append(connection)
            try:
                await client.publish(self._job.origin_url, self._job.channel.name, self._generate_frames())
                connection.error = "the origin completed the request before the end of its body"
            except (RequestError, aiohttp.ClientError, OSError) as error:
                connection.error = f"{type(error).__name__}: {error}"
            finally:
                connection.end_time_s = time.time()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _generate_frames(self) -> AsyncIterator[Frame]:
        channel_index, period_index = self._job.channel_index, self._get_next_period_index()
        while True:
            due_time_s = self._keyframe_time_s + period_index * self._period_s
            if time.time() - due_time_s > _MAX_BACKLOG_S:
                period_index = self._get_next_period_index()
                continue
            await sleep_until(due_time_s)
            is_keyframe = period_index % self._frames_per_keyframe == 0
            size_bytes = self._keyframe_size_bytes if is_keyframe else self._frame_size_bytes
            payload = create_payload(channel_index, self._frame_number, size_bytes)
            row = (channel_index, self._frame_number, zlib.crc32(payload), is_keyframe, time.time())
            self._file.write(PUBLISHED_FRAMES.pack_row(*row))
            self._frame_number += 1
            period_index += 1
            yield Frame(payload, is_keyframe)

    def _get_next_period_index(self) -> int:
        return math.ceil((time.time() - self._keyframe_time_s) / self._period_s)
