"""A rotation without overlap ends the open requests of earlier credentials (U22)."""

import asyncio
import time

import aiohttp
import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from relaytree.client import Client, Frame, RequestError, decode_end
from relaytree.model.records import RecordKind, encode_record
from relaytree.node.workers import pool
from relaytree.runtime.config import hash_token
from relaytree.runtime.signed_tokens import encode_public_key
from tests.support.edges import read_frames, serve_live_edge
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node
from tests.support.waiting import wait_until


async def read_end_reason(subscription):
    async with asyncio.timeout(5):
        return [decode_end(record).reason async for record in subscription if record.kind == RecordKind.END]


@pytest.mark.parametrize("max_worker_count", [0, 1])
async def test_revocation_ends_the_streams_of_earlier_tokens_and_an_expiry_does_not(monkeypatch, max_worker_count):
    monkeypatch.setattr(pool, "MAX_LOCAL_LOAD", 0)
    async with serve_live_edge(max_worker_count) as edge, Client("third") as client:
        data_plane, old_stream = edge.node.data_plane, await edge.subscribe()
        data_plane.rotate_credential("view", hash_token("second"), 0.01)
        data_plane.rotate_credential("publish", hash_token("other"), 0)
        await read_frames(old_stream, 20)
        data_plane.rotate_credential("view", hash_token("third"), 0, is_staged=True)
        async with client.subscribe(edge.node.url, "channel-1") as new_stream:
            data_plane.rotate_credential("view", hash_token("third"), 0)
            assert await read_end_reason(old_stream) == ["unauthorized"]
            await read_frames(new_stream, 20)


async def test_revocation_of_a_key_ends_the_streams_of_its_signed_tokens():
    keys = [ec.generate_private_key(ec.SECP256R1()) for _ in range(2)]
    token = jwt.encode({"role": "view", "exp": time.time() + 600}, jwt.Key.load(keys[0], "ES256"))
    async with serve_live_edge() as edge, Client(token) as client:
        edge.node.data_plane.rotate_credential("key", encode_public_key(keys[0].public_key()), 0)
        async with client.subscribe(edge.node.url, "channel-1") as signed_stream:
            other_stream = await edge.subscribe()
            edge.node.data_plane.rotate_credential("key", encode_public_key(keys[1].public_key()), 0)
            assert await read_end_reason(signed_stream) == ["unauthorized"]
            await read_frames(other_stream, 20)


async def test_revocation_during_an_admission_ends_the_stream_at_its_start():
    async with serve_live_edge() as edge:
        data_plane = edge.node.data_plane
        request = asyncio.create_task(edge.subscribe(after=data_plane.last_sequence + 30))
        await wait_until(lambda: data_plane.viewer_count)
        data_plane.rotate_credential("view", hash_token("second"), 0)
        assert not request.done()
        assert await read_end_reason(await request) == ["unauthorized"]


async def test_revocation_ends_the_active_and_the_standby_publisher():
    async def generate_frames():
        while True:
            yield Frame(bytes(100), is_keyframe=True)
            await asyncio.sleep(0.02)

    async def generate_records():
        async for frame in generate_frames():
            yield encode_record(RecordKind.FRAME, frame.payload, flags=1)

    async def publish_as_standby():
        url = f"{node.url}/v1/channels/channel-1/frames?role=backup&token=publish-token"
        async with aiohttp.request("PUT", url, data=generate_records()) as response:
            return response.status

    data_plane = FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))
    async with serve_fake_node(data_plane) as node, Client("publish-token") as client:
        active = asyncio.create_task(client.publish(node.url, "channel-1", generate_frames()))
        standby = asyncio.create_task(publish_as_standby())
        await wait_until(lambda: len(node.api._publishing.publications) == 2 and data_plane.child.frames)
        data_plane.rotate_credential("publish", hash_token("second"), 0.01)
        assert not (await asyncio.wait([active, standby], timeout=0.3))[0]
        data_plane.rotate_credential("publish", hash_token("third"), 0)
        last_sequence = data_plane.last_sequence
        with pytest.raises(RequestError, match="401 unauthorized"):
            await asyncio.wait_for(active, 5)
        assert (await asyncio.wait_for(standby, 5), data_plane.last_sequence) == (401, last_sequence)


async def test_revocation_does_not_abort_a_publisher_that_has_just_ended():
    async with serve_fake_node(FakeDataPlane("origin-1")) as node:
        errors = []
        task = asyncio.create_task(node.api._revocations.watch_publisher("publish-token", errors.append))
        await asyncio.sleep(0)
        task.cancel()
        node.data_plane.rotate_credential("publish", hash_token("second"), 0)
        assert errors == []
