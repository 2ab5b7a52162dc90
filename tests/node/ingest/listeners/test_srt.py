"""SRT callers at an origin. srt-live-transmit forwards the datagrams that a test sends it."""

import asyncio
import subprocess
from contextlib import asynccontextmanager
from urllib.parse import quote

import aiohttp
import pytest
from structlog.testing import capture_logs

from relaytree.model.addresses import split_address
from relaytree.node.ingest.listeners.srt import PASSPHRASE_FILE
from relaytree.node.ingest.mpegts import NULL_PACKET
from relaytree.runtime.config import hash_token
from relaytree.runtime.identity import encode_key, generate_key
from relaytree.runtime.signed_tokens import Claims, encode_public_key, sign_token
from tests.support.headends import allocate_udp_address, create_pictures, open_sender, send_datagrams, split_datagrams
from tests.support.srt import open_lossy_proxy, requires_srt_tools, run_process
from tests.support.waiting import wait_until

pytestmark = requires_srt_tools

STREAM = b"".join(create_pictures(60))
OTHER_STREAM = b"".join(create_pictures(60, label=b"other"))
PASSPHRASE = "correct-horse-battery"


@pytest.fixture
async def address(origin):
    address = allocate_udp_address()
    origin.set_input_url(f"srt://{address}")
    return address


def call_listener(address, stream_id, query="", input_address=None):
    source_url, url = (
        f"udp://{input_address or allocate_udp_address()}?rcvbuf=4000000",
        f"srt://{address}?mode=caller{query}",
    )
    arguments = "-autoreconnect:no", source_url, f"{url}&streamid={quote(stream_id, safe='#!:=,')}"
    return run_process("srt-live-transmit", *arguments, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL)


@asynccontextmanager
async def connect_caller(origin, address, stream_id="publish-token", query="", role="main"):
    """Yield the function that sends a stream, once the origin has accepted the caller."""

    async def send_stream(stream):
        await send_datagrams(sender, split_datagrams(stream), 1, 0.003)

    def has_new_sender():
        return (health := origin.get_health(role)) and health.sender not in (None, old_health and old_health.sender)

    input_address, old_health = allocate_udp_address(), origin.get_health(role)
    async with call_listener(address, stream_id, query, input_address) as process:
        await wait_until(has_new_sender, 20)
        await asyncio.sleep(0.5)  # The caller discards its input until it has noticed the connection.
        with open_sender(input_address) as sender:
            send_stream.process, send_stream.sender = process, sender
            yield send_stream


@pytest.mark.parametrize("stream_id", ["publish-token", "#!::r=channel-1,m=publish,s=publish-token"])
async def test_encrypted_stream_arrives_unchanged(origin, address, tmp_path, stream_id):
    (tmp_path / PASSPHRASE_FILE).write_text(f"\ufeff{PASSPHRASE}\r\n")
    async with connect_caller(origin, address, stream_id, f"&passphrase={PASSPHRASE}") as send_stream:
        await send_stream(STREAM)
        await origin.wait_for_output(STREAM)
        assert (origin.get_health().protocol, origin.get_health().recent_errors) == ("srt", ())


async def test_retransmission_repairs_loss_and_the_rest_is_counted(origin, address):
    async with (
        open_lossy_proxy(address, delay_s=0.01) as proxy,
        connect_caller(origin, proxy.address, query="&latency=1500") as send_stream,
    ):
        proxy.loss_ratio = 0.05
        await send_stream(STREAM)
        proxy.loss_ratio = 0
        await send_stream(NULL_PACKET * 70)  # A later packet reveals the loss of the last ones.
        await wait_until(lambda: NULL_PACKET in origin.get_output())
        assert origin.get_output().partition(NULL_PACKET)[0] == STREAM
        assert proxy.lost_count > 10 and origin.get_health().recent_errors == ()

        proxy.loss_ratio = 1
        await send_stream(NULL_PACKET * 70)
        await asyncio.sleep(2.5)
        proxy.loss_ratio = 0
        await send_stream(NULL_PACKET * 70)
        await origin.wait_for_health(lambda health: health.counts.get("lost_datagrams", 0) >= 10)


@pytest.mark.parametrize(
    ("stream_id", "expected_status"),
    [
        ("", 401),
        ("mistyped-token", 401),
        ("view-token", 403),
        ("#!::r=channel-2,s=publish-token", 400),
        ("#!::m=request,s=publish-token", 400),
        ("#!::role=publish-token", 400),
    ],
)
async def test_caller_is_rejected_without_a_trace_of_its_stream_id(origin, address, capfd, stream_id, expected_status):
    with capture_logs() as logs:
        async with call_listener(address, stream_id):
            health = await origin.wait_for_health(lambda health: health.message)
    assert {log["status"] for log in logs if log["event"] == "publisher_rejected"} == {expected_status}
    assert (health.state, origin.data_plane.has_publisher) == ("absent", False)
    assert "-token" not in f"{logs} {health} {capfd.readouterr()}"


@pytest.mark.parametrize("query", ["", "&passphrase=another-passphrase"])
async def test_caller_without_the_passphrase_does_not_replace_the_publisher(origin, address, tmp_path, query):
    (tmp_path / PASSPHRASE_FILE).write_text(PASSPHRASE)
    async with connect_caller(origin, address, query=f"&passphrase={PASSPHRASE}") as send_stream:
        async with call_listener(address, "publish-token", query) as stray:
            await asyncio.wait_for(stray.stderr.readuntil(b"REJECT"), 20)
            await send_stream(STREAM)
        await origin.wait_for_output(STREAM)


async def test_new_caller_replaces_the_publisher_and_a_backup_takes_over(origin, address):
    async with connect_caller(origin, address) as send_first, connect_caller(origin, address) as send_second:
        await asyncio.wait_for(send_first.process.wait(), 20)
        await send_second(STREAM)
        await origin.wait_for_output(STREAM)
        async with connect_caller(origin, address, "#!::s=publish-token,role=backup", role="backup") as send_backup:
            await send_backup(OTHER_STREAM)
            await wait_until(lambda: origin.get_output().endswith(OTHER_STREAM[-188:]))
    assert OTHER_STREAM.endswith(origin.get_output().removeprefix(STREAM))


@pytest.mark.parametrize(("content", "expected_message"), [(None, "expected a passphrase in"), ("short", "10 to 79")])
async def test_listener_beyond_loopback_waits_for_a_valid_passphrase(origin, tmp_path, content, expected_message):
    if content is not None:
        (tmp_path / PASSPHRASE_FILE).write_text(content)
    origin.set_input_url(f"srt://0.0.0.0:{split_address(allocate_udp_address())[1]}?source=127.0.0.1")
    assert expected_message in (await origin.wait_for_health(lambda health: health.state == "failed")).message
    (tmp_path / PASSPHRASE_FILE).write_text(PASSPHRASE)
    await origin.wait_for_health(lambda health: health.state == "absent")


async def test_revocation_disconnects_a_caller(origin, address):
    async with connect_caller(origin, address) as send_stream:
        await send_stream(STREAM)
        await origin.wait_for_output(STREAM)
        origin.data_plane.rotate_credential("publish", hash_token("second"), 0)
        await asyncio.wait_for(send_stream.process.wait(), 10)
        assert origin.get_health().state == "absent"


@pytest.fixture
async def public_address(origin, tmp_path):
    (tmp_path / PASSPHRASE_FILE).write_text(PASSPHRASE)
    port = split_address(allocate_udp_address())[1]
    origin.set_input_url(f"srt://0.0.0.0:{port}?source=127.0.0.1")
    return f"127.0.0.1:{port}"


def issue_token(origin, audience):
    origin.data_plane.rotate_credential("key", encode_public_key((key := generate_key()).public_key()), 0)
    return sign_token(Claims("publish", 1 << 33, "channel-1", aud=audience), encode_key(key))


@pytest.mark.parametrize("audience", [None, "relaytree", ["relaytree", "relaytree-srt"]])
async def test_listener_beyond_loopback_rejects_a_token_that_http_accepts(origin, public_address, audience):
    token = "publish-token" if audience is None else issue_token(origin, audience)
    async with call_listener(public_address, token, f"&passphrase={PASSPHRASE}"):
        health = await origin.wait_for_health(lambda health: health.message)
    assert "--srt" in health.message and health.state == "absent"


async def test_reader_of_a_stream_id_cannot_publish(origin, public_address):
    token = issue_token(origin, "relaytree-srt")
    async with connect_caller(origin, public_address, token, f"&passphrase={PASSPHRASE}") as send_stream:
        url = f"{origin.node.url}/v1/channels/channel-1/stream.ts?token={token}"
        async with aiohttp.request("PUT", url, data=OTHER_STREAM) as response:
            assert response.status == 401
        async with call_listener(public_address, token) as stray:
            await asyncio.wait_for(stray.stderr.readuntil(b"REJECT"), 20)
        await send_stream(STREAM)
        await origin.wait_for_output(STREAM)
        issue_token(origin, "relaytree-srt")
        await asyncio.wait_for(send_stream.process.wait(), 10)
