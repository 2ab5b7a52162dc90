"""The publisher of one channel."""

import asyncio
import time
import zlib
from collections import Counter
from collections.abc import AsyncIterator
from typing import BinaryIO

import aiohttp

from relaytree.client import Client, Frame, RequestError
from relaytree.testbed.history.clients import PublisherConnection, WorkerHistory
from relaytree.testbed.history.tables import BACKUP_FLAG, PUBLISHED_FRAMES
from relaytree.testbed.load.jobs import PublisherJob, WorkerJob
from relaytree.testbed.load.payloads import create_payload
from relaytree.testbed.load.timing import RETRY_INTERVAL_S, sleep_until
from relaytree.testbed.load.transport_stream import encode_frames
from relaytree.testbed.video.streams import Stream, create_streams

# Like a live encoder, a publisher that its origin has blocked for longer than this skips to the present.
_MAX_BACKLOG_S = 0.5


class Publisher:
    def __init__(
        self,
        job: PublisherJob,
        channel_name: str,
        stream: Stream,
        frame_counts: Counter[int],
        file: BinaryIO,
        history: WorkerHistory,
    ) -> None:
        self._job, self._channel_name, self._stream = job, channel_name, stream
        self._file, self._history = file, history
        self._frame_counts = frame_counts  # By channel. The publishers at both origins of a channel share its count.

    async def publish_frames(self, client: Client, start_time_s: float, is_mpegts: bool = False) -> None:
        """Publish until cancelled, and reconnect after each failure."""
        job = self._job
        while True:
            connection = PublisherConnection(
                job.channel_index, self._frame_counts[job.channel_index], time.time(), is_backup=job.is_backup
            )
            self._history.publisher_connections.append(connection)
            try:
                frames = self._generate_frames(connection, start_time_s)
                if is_mpegts:
                    await client.publish_mpegts(
                        job.origin_url, self._channel_name, encode_frames(frames, self._stream.period_s)
                    )
                else:
                    await client.publish(job.origin_url, self._channel_name, frames)
                connection.error = "the origin completed the request before the end of its body"
            except (RequestError, aiohttp.ClientError, OSError) as error:
                connection.error = f"{type(error).__name__}: {error}"
            finally:
                connection.end_time_s = time.time()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _generate_frames(self, connection: PublisherConnection, start_time_s: float) -> AsyncIterator[Frame]:
        channel_index, stream = self._job.channel_index, self._stream
        frame_index = stream.get_next_index(time.time() - start_time_s)
        while True:
            due_time_s = start_time_s + self._delay_for_stalls(stream.get_time_s(frame_index))
            if time.time() - due_time_s > _MAX_BACKLOG_S:
                frame_index = stream.get_next_index(time.time() - start_time_s)
                continue
            await sleep_until(due_time_s)
            size_bytes, is_keyframe = stream.get_frame(frame_index)
            frame_number, flags = self._frame_counts[channel_index], is_keyframe | BACKUP_FLAG * self._job.is_backup
            payload = create_payload(channel_index, frame_number, size_bytes)
            connection.max_frame_size_bytes = max(connection.max_frame_size_bytes, len(payload))
            row = (channel_index, frame_number, zlib.crc32(payload), flags, time.time())
            self._file.write(PUBLISHED_FRAMES.pack_row(*row))
            self._frame_counts[channel_index] += 1
            frame_index += 1
            yield Frame(payload, is_keyframe)

    def _delay_for_stalls(self, time_s: float) -> float:
        for start_time_s, end_time_s in self._job.stalls_s:
            if start_time_s <= time_s < end_time_s:
                time_s = end_time_s
        return time_s


def create_job_streams(job: WorkerJob) -> list[Stream]:
    """Return a stream for each of `job.publishers`. This can take a second, so it precedes the worker's readiness."""
    if not job.publishers:
        return []
    periods_s = [job.settings.get_frame_period_s(channel) for channel in job.channels]
    streams = create_streams(job.settings, job.channels, periods_s, job.settings.frame_size_scale)
    return [streams[publisher.channel_index] for publisher in job.publishers]
