"""Iteration over a subscription of the Python client."""

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from relaytree.client import Client
from relaytree.model.records import RecordKind, encode_record


async def test_records_of_one_read_survive_the_end_of_a_loop():
    async def send_records(_request):
        body = b"".join(encode_record(RecordKind.FRAME, bytes([index])) for index in range(5))
        return web.Response(body=body, headers={"Subscription-Id": "1"})

    async with (
        RawTestServer(send_records) as server,
        Client("token") as client,
        client.subscribe(f"http://{server.host}:{server.port}", "news") as subscription,
    ):
        records = []
        for _ in range(2):
            async for record in subscription:
                records.append(record)
                break
        records += await subscription.read_records()
        assert [record.payload[0] for record in records] == list(range(5))
