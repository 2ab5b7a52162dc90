"""Real worker processes against a scripted HTTP server."""

import asyncio
import time
import zlib

import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from relaytree.model.json_files import read_json_file
from relaytree.model.records import RecordKind, RecordParser, encode_record
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.testbed.history.clients import WorkerHistory, get_worker_history_path
from relaytree.testbed.history.manifest import LoadSettings, create_run_directory
from relaytree.testbed.history.tables import PUBLISHED_FRAMES, RECEIVED_FRAMES
from relaytree.testbed.load.launcher import start_load
from relaytree.testbed.load.payloads import create_payload
from tests.support.history import TOPOLOGY

SETTINGS = LoadSettings(warm_up_s=0.1)
PAYLOAD = create_payload(0, 7, 100)


async def play_load(directory, routes, node, demand_rows, duration_s, settings=SETTINGS):
    """Return the history of the one worker that loads `node`."""
    scenario = Scenario(TOPOLOGY, np.array(demand_rows, DEMAND_DTYPE))
    create_run_directory(directory, scenario)
    application = web.Application()
    application.add_routes(routes)
    async with TestServer(application) as server:
        urls = {node: f"http://127.0.0.1:{server.port}"}
        async with start_load(directory, scenario, duration_s, urls, "publish", "view", settings) as load:
            await load.wait_until_finished()
    (name,) = load.workers
    return name, read_json_file(get_worker_history_path(directory, name), WorkerHistory, "run")


async def test_viewer_retries_resumes_and_follows_demand(tmp_path):
    queries, viewer_counts = [], []
    scripts = [
        None,
        encode_record(RecordKind.FRAME, PAYLOAD, 1, 10) + encode_record(RecordKind.KEEPALIVE),
        encode_record(RecordKind.GAP, b'{"last_sequence": 14, "reason": "lost"}', sequence=11)
        + encode_record(RecordKind.END, b'{"reason": "unreachable", "message": "no parent"}'),
        encode_record(RecordKind.FRAME, PAYLOAD, 0, 15) * 2,
    ]

    async def get_frames(request):
        queries.append(dict(request.query))
        if (script := scripts.pop(0)) is None:
            return web.json_response({"reason": "capacity", "message": "full"}, status=503)
        response = web.StreamResponse(headers={"Subscription-Id": "1"})
        await response.prepare(request)
        await response.write(script)
        if not scripts:
            await asyncio.Event().wait()
        return response

    async def patch_subscription(request):
        viewer_counts.append((await request.json())["viewers"])
        return web.json_response({})

    routes = [web.get("/v1/channels/news/frames", get_frames), web.patch("/v1/subscriptions/1", patch_subscription)]
    name, history = await play_load(tmp_path, routes, "east-1", [(0, 0, 1, 3), (2, 0, 1, 8), (2.5, 0, 1, 0)], 3)

    assert [query.get("after") for query in queries] == [None, None, "10", "14"]
    assert (queries[0]["viewers"], viewer_counts) == ("3", [8])
    assert [request.outcome for request in history.requests] == ["refused", "lost", "ended", "closed"]
    assert [request.is_retry for request in history.requests] == [False, True, True, True]
    assert len(history.requests[1].keepalive_times_s) == 1
    assert msgspec.structs.astuple(history.requests[2].gaps[0])[1:] == (0, 11, 14, "lost")
    rows = RECEIVED_FRAMES.read_rows(RECEIVED_FRAMES.get_path(tmp_path, name))
    checksum = zlib.crc32(PAYLOAD)
    assert [row[:-1] for row in rows.tolist()] == [(1, 10, 7, checksum, 1), *[(3, 15, 7, checksum, 0)] * 2]


async def test_publisher_sends_scaled_frames_and_reconnects(tmp_path):
    connections = []

    async def put_frames(request):
        connections.append(records := [])
        parser = RecordParser()
        async for chunk in request.content.iter_any():
            records += [record for record in parser.parse_chunk(chunk) if record.kind == RecordKind.FRAME]
            if len(connections) == 1 and len(records) >= 3:
                request.transport.abort()

    settings = LoadSettings(frame_rate_scale=0.5, frame_size_scale=0.1, has_aligned_keyframes=True, warm_up_s=0)
    name, history = await play_load(
        tmp_path, [web.put("/v1/channels/news/frames", put_frames)], "origin", [], 0.5, settings
    )

    assert [bool(connection.error) for connection in history.publisher_connections] == [True, False]
    rows = PUBLISHED_FRAMES.read_rows(PUBLISHED_FRAMES.get_path(tmp_path, name))
    assert rows["frame_number"].tolist() == list(range(len(rows)))
    assert np.median(np.diff(rows["send_time_s"])) == pytest.approx(0.08, abs=0.01)
    records, first_number = connections[1], history.publisher_connections[1].first_frame_number
    assert [zlib.crc32(record.payload) for record in records] == rows["checksum"][first_number:][
        : len(records)
    ].tolist()
    assert {(record.is_keyframe, len(record.payload)) for record in records} == {(True, 2314), (False, 462)}


async def test_workers_stop_and_write_history_when_launcher_leaves_early(tmp_path):
    scenario = Scenario(TOPOLOGY, np.array([(0, 0, 1, 3)], DEMAND_DTYPE))
    create_run_directory(tmp_path, scenario)
    async with TestServer(web.Application()) as server:
        urls = dict.fromkeys(("origin", "east-1"), f"http://127.0.0.1:{server.port}")
        async with start_load(tmp_path, scenario, 3600, urls, "publish", "view", SETTINGS) as load:
            pass
    assert time.time() < load.end_time_s
    assert [worker.returncode for worker in load.workers.values()] == [0, 0]
    assert all(get_worker_history_path(tmp_path, name).exists() for name in load.workers)
