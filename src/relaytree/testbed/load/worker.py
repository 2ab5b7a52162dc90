"""A load worker process.

It reads a WorkerJob from stdin as one JSON line, writes an empty line when it is ready, and then reads the start time.
It stops early when stdin closes, so it never outlives its launcher.
"""

import asyncio
import gc
import sys
from collections import Counter
from pathlib import Path

import msgspec
import uvloop

from relaytree.client import Client
from relaytree.runtime.limits import raise_descriptor_limit
from relaytree.runtime.tls import create_http_client_context
from relaytree.testbed.history.clients import WorkerHistory, get_worker_history_path
from relaytree.testbed.history.lag import record_scheduling_lag
from relaytree.testbed.history.tables import PUBLISHED_FRAMES, RECEIVED_FRAMES
from relaytree.testbed.load.jobs import PublisherJob, WorkerJob
from relaytree.testbed.load.publisher import Publisher, create_job_streams
from relaytree.testbed.load.timing import PUBLISHER_LEAD_S, sleep_until
from relaytree.testbed.load.viewer import follow_demand
from relaytree.testbed.priority import raise_session_priority
from relaytree.testbed.video.streams import Stream

# A full collection visits every open connection, and its pause would be measured as delay.
_GC_THRESHOLDS = (20_000, 20, 1_000)


async def run_job(job: WorkerJob, streams: list[Stream], start_time_s: float, stop_event: asyncio.Event) -> None:
    """Play `job` until its end or until `stop_event` is set, and write its history."""
    directory, history = Path(job.directory), WorkerHistory()
    frame_counts: Counter[int] = Counter()
    ssl_context = create_http_client_context(Path(job.config_directory)) if job.config_directory else None
    with (PUBLISHED_FRAMES if job.publishers else RECEIVED_FRAMES).open_file(directory, job.name) as file:
        async with Client(job.token, ssl_context, silence_timeout_s=None) as client, asyncio.TaskGroup() as task_group:

            async def publish_frames(publisher_job: PublisherJob, stream: Stream) -> None:
                channel_name = job.channels[publisher_job.channel_index].name
                publisher = Publisher(publisher_job, channel_name, stream, frame_counts, file, history)
                await sleep_until(start_time_s - job.settings.warm_up_s - PUBLISHER_LEAD_S)
                await publisher.publish_frames(client, start_time_s, job.is_hls)

            async def stop_at_end() -> None:
                # Publishers outlast viewers, which would otherwise see the end of the run as a stall.
                await sleep_until(start_time_s + job.duration_s + (PUBLISHER_LEAD_S if job.publishers else 0))
                stop_event.set()

            coroutines = [
                stop_at_end(),
                record_scheduling_lag(directory, job.name),
                follow_demand(client, job, start_time_s, file, history),
                *map(publish_frames, job.publishers, streams),
            ]
            tasks = [task_group.create_task(coroutine) for coroutine in coroutines]
            await stop_event.wait()
            for task in tasks:
                task.cancel()
    get_worker_history_path(directory, job.name).write_bytes(msgspec.json.encode(history))


async def _run_until_stdin_closes(job: WorkerJob, streams: list[Stream], start_time_s: float) -> None:
    stop_event = asyncio.Event()
    asyncio.get_running_loop().add_reader(sys.stdin, stop_event.set)
    await run_job(job, streams, start_time_s, stop_event)


def main() -> None:
    raise_descriptor_limit()
    job = msgspec.json.decode(sys.stdin.buffer.readline(), type=WorkerJob)
    raise_session_priority(len(job.edge_urls) + len(job.publishers))
    streams = create_job_streams(job)
    gc.freeze()
    gc.set_threshold(*_GC_THRESHOLDS)
    print(flush=True)
    if start_time_line := sys.stdin.buffer.readline():
        uvloop.run(_run_until_stdin_closes(job, streams, float(start_time_line)))


if __name__ == "__main__":
    main()
