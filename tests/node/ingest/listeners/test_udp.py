"""UDP and RTP senders at an origin."""

import asyncio
import random
import socket
import struct
import time

import aiohttp
import pytest

from relaytree.model.addresses import split_address
from relaytree.node.ingest.listeners import udp_sockets
from relaytree.node.ingest.listeners.datagram_reader import SENDER_TIMEOUT_S
from relaytree.node.ingest.listeners.udp import REJECTION_PAUSE_S
from tests.support.headends import allocate_udp_address, create_pictures, open_sender, send_datagrams, split_datagrams
from tests.support.ipv6 import requires_ipv6
from tests.support.waiting import wait_until

STREAM = b"".join(create_pictures(30))
OTHER_STREAM = b"".join(create_pictures(30, label=b"other"))
both_protocols = pytest.mark.parametrize("protocol", ["udp", "rtp"])


@pytest.fixture
def address():
    return allocate_udp_address()


@pytest.mark.parametrize(
    ("protocol", "size"), [("udp", 1316), ("udp", 188), ("udp", 1472), ("udp", 7520), ("rtp", 1316), ("rtp", 7520)]
)
async def test_stream_arrives_unchanged(origin, address, protocol, size):
    origin.set_input_url(f"{protocol}://{address}")
    with open_sender(address) as sender:
        await send_datagrams(sender, split_datagrams(STREAM, protocol, size=size), 1, 0.001)
        await origin.wait_for_output(STREAM)
    health = await origin.wait_for_health(lambda health: health.counts.get("stalls"))
    assert (health.protocol, health.state, health.counts) == (protocol, "stalled", {"stalls": 1})


@requires_ipv6
async def test_ipv6_input_accepts_only_its_source(origin):
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as probe:
        probe.bind(("::1", 0))
        address = f"[::1]:{probe.getsockname()[1]}"
    with open_sender(address, "::1") as sender:
        origin.set_input_url(f"udp://{address}?source=::2")
        await send_datagrams(sender, split_datagrams(OTHER_STREAM)[:5])
        await origin.wait_for_health(lambda health: health.counts.get("rejected_datagrams") == 5)
        origin.set_input_url(f"udp://{address}?source=::1")
        await send_datagrams(sender, split_datagrams(STREAM))
    await origin.wait_for_output(STREAM)


@both_protocols
async def test_only_the_source_reaches_a_multicast_input(origin, address, protocol):
    group_address = address.replace("127.", "239.", 1)
    origin.set_input_url(f"{protocol}://{group_address}?source=127.0.0.2")
    with open_sender(group_address, "127.0.0.3") as stray, open_sender(group_address, "127.0.0.2") as sender:
        await send_datagrams(stray, split_datagrams(OTHER_STREAM, protocol))
        await send_datagrams(sender, split_datagrams(STREAM, protocol))
    await origin.wait_for_output(STREAM)


@both_protocols
async def test_reordered_and_duplicate_datagrams_are_repaired(origin, address, protocol):
    origin.set_input_url(f"{protocol}://{address}")
    datagrams = split_datagrams(STREAM, protocol)
    groups = [datagrams[start : start + 10] for start in range(0, len(datagrams) - 10, 10)]
    orders = [0, 2, 1, 3, 4, 5, 6, 7, 8, 9], [0, 1, 1, 2, 3, 4, 3, 5, 6, 7, 8, 9], [0, 1, 2, 4, 5, 5, 3, 6, 7, 8, 9]
    sent = [[group[index] for index in orders[number % 3 if number else 1]] for number, group in enumerate(groups)]
    with open_sender(address) as sender:
        for group in sent:
            await send_datagrams(sender, group, len(group), 0.005)
        await send_datagrams(sender, datagrams[10 * len(groups) :])
    await origin.wait_for_output(STREAM)
    health = await origin.wait_for_health(lambda health: health.counts.get("stalls"))
    assert health.counts.keys() == {"stalls", "reordered_datagrams", "duplicate_datagrams"}
    assert health.counts["duplicate_datagrams"] == sum(map(len, sent)) - 10 * len(groups)


@both_protocols
async def test_loss_is_counted_and_the_rest_arrives(origin, address, protocol):
    origin.set_input_url(f"{protocol}://{address}")
    lost_indexes = {12, 31, 70}
    datagrams, payloads = (
        [item for index, item in enumerate(split_datagrams(STREAM, name)) if index not in lost_indexes]
        for name in (protocol, "udp")
    )
    with open_sender(address) as sender:
        await send_datagrams(sender, datagrams)
    await origin.wait_for_output(b"".join(payloads))
    health = await origin.wait_for_health(lambda health: health.counts.get("stalls"))
    assert health.counts["lost_datagrams"] == 3 <= health.counts["continuity_errors"]
    assert set(health.recent_errors) == {"lost_datagrams", "continuity_errors"}


async def test_rtp_header_fields_and_a_restart_of_its_numbers_are_accepted(origin, address):
    def add_fields(datagram):
        """One contributing source, an extension and padding."""
        return b"\xb1" + datagram[1:12] + bytes(4) + struct.pack("!HH", 1, 2) + bytes(8) + datagram[12:] + b"\0\0\3"

    origin.set_input_url(f"rtp://{address}")
    first, second = STREAM[: 50 * 1316], STREAM[50 * 1316 :]
    with open_sender(address) as sender:
        await send_datagrams(sender, map(add_fields, split_datagrams(first, "rtp", 20_000)))
        await send_datagrams(sender, split_datagrams(second, "rtp", 100))
    await origin.wait_for_output(STREAM)


@both_protocols
@pytest.mark.parametrize("stray_host", ["127.0.0.2", "127.0.0.3"], ids=["another port", "another host"])
async def test_stray_sender_neither_injects_nor_fills_the_buffer(origin, address, protocol, stray_host):
    origin.set_input_url(f"{protocol}://{address}?source=127.0.0.2")
    datagrams, stray_datagram = split_datagrams(STREAM, protocol), split_datagrams(OTHER_STREAM, protocol)[3]
    with open_sender(address, "127.0.0.2") as sender, open_sender(address, stray_host) as stray:
        await send_datagrams(sender, datagrams[:20])
        await wait_until(origin.get_output)
        for _ in range(5000):  # More than the buffer holds. The origin cannot read meanwhile.
            stray.send(stray_datagram)
        await send_datagrams(sender, datagrams[20:])
    await origin.wait_for_output(STREAM)
    await origin.wait_for_health(lambda health: health.counts.get("rejected_datagrams") == 5000)


@both_protocols
async def test_sender_of_other_data_does_not_take_the_input(origin, address, protocol):
    origin.set_input_url(f"{protocol}://{address}")
    generator, wrong_protocol = random.Random(1), "udp" if protocol == "rtp" else "rtp"
    junk = [b"", b"\x47", b"\x9f" * 200, b"\xbf" * 1400, *(generator.randbytes(1316) for _ in range(20))]
    with open_sender(address) as stray, open_sender(address) as sender:
        await send_datagrams(stray, junk + split_datagrams(OTHER_STREAM, wrong_protocol)[:5])
        await send_datagrams(sender, split_datagrams(STREAM, protocol))
    await origin.wait_for_output(STREAM)


@both_protocols
async def test_restarted_encoder_takes_over_from_another_port(origin, address, protocol):
    origin.set_input_url(f"{protocol}://{address}")
    with open_sender(address) as first, open_sender(address) as second:
        await send_datagrams(first, split_datagrams(STREAM, protocol))
        await origin.wait_for_output(STREAM)
        await asyncio.sleep(2 * SENDER_TIMEOUT_S)
        await send_datagrams(second, split_datagrams(OTHER_STREAM, protocol))
    await origin.wait_for_output(STREAM + OTHER_STREAM)


async def test_rejected_stream_starts_again(origin, address):
    origin.set_input_url(f"udp://{address}")
    with open_sender(address) as sender:
        await send_datagrams(sender, [STREAM[:188], *[bytes(1316)] * 60])
        assert "not MPEG-TS" in (await origin.wait_for_health(lambda health: health.message)).message
        await asyncio.sleep(REJECTION_PAUSE_S)
        await send_datagrams(sender, split_datagrams(STREAM))
    await origin.wait_for_output(STREAM)


@pytest.mark.parametrize(("start_delay_s", "outage_s"), [(0, 0), (2 * REJECTION_PAUSE_S, 0), (0, 2 * SENDER_TIMEOUT_S)])
async def test_http_publisher_replaces_a_sender_until_it_leaves(origin, address, start_delay_s, outage_s):
    """With an outage, the sender is silent for that long before the request, and returns during it."""

    async def send_pictures():
        for picture in create_pictures(1000, 3):
            await is_sending.wait()
            sender.send(picture)
            await asyncio.sleep(0.02)

    async def generate_body():
        yield STREAM[: 2 * 188]
        await asyncio.sleep(start_delay_s)
        for index, picture in enumerate(create_pictures(100, 3, b"http")):
            if index == 20:
                is_sending.set()
            yield picture
            await asyncio.sleep(0.02)

    origin.set_input_url(f"udp://{address}")
    with open_sender(address) as sender:
        task, is_sending = asyncio.create_task(send_pictures()), asyncio.Event()
        is_sending.set()
        await wait_until(origin.get_output)
        if outage_s:
            is_sending.clear()
            await asyncio.sleep(outage_s)
        url = f"{origin.node.url}/v1/channels/channel-1/stream.ts?token=publish-token"
        async with aiohttp.request("PUT", url, data=generate_body()) as response:
            assert response.status == 200
        await wait_until(lambda: b"main" in origin.get_output().rpartition(b"http")[2])
        task.cancel()
    assert b"main" not in origin.get_output().partition(b"http")[2].rpartition(b"http")[0]


async def test_paced_stream_has_about_one_frame_for_each_picture(origin, address):
    origin.set_input_url(f"udp://{address}")
    datagrams, start_time_s = split_datagrams(b"".join(create_pictures(50, 70))), time.monotonic()
    with open_sender(address) as sender:
        for index, datagram in enumerate(datagrams):
            await asyncio.sleep(start_time_s + index * 0.002 - time.monotonic())
            sender.send(datagram)
    await wait_until(lambda: origin.get_output().endswith(datagrams[-1]))
    assert len(origin.data_plane.child.frames) < 75


async def test_changed_url_moves_the_listener_and_an_occupied_port_is_reported(origin, address):
    origin.set_input_url(f"udp://{address}")
    new_address = allocate_udp_address()
    with socket.socket(type=socket.SOCK_DGRAM) as old_port, socket.socket(type=socket.SOCK_DGRAM) as new_port:
        new_port.bind(split_address(new_address))
        origin.set_input_url(f"udp://{new_address}")
        old_port.bind(split_address(address))
        health = await origin.wait_for_health(lambda health: health.state == "failed")
        assert f"cannot listen on udp://{new_address}" in health.message and "already in use" in health.message
    await origin.wait_for_health(lambda health: (health.state, health.message) == ("absent", ""))
    with open_sender(new_address) as sender:
        await send_datagrams(sender, split_datagrams(STREAM))
    await origin.wait_for_output(STREAM)


@pytest.mark.xfail(reason="U25", strict=True, raises=AssertionError)
async def test_keyframe_that_is_sent_at_once_fits_the_default_buffer(origin, address, monkeypatch):
    monkeypatch.setattr(udp_sockets, "RECEIVE_BUFFER_BYTES", 212_992)  # The default of net.core.rmem_max.
    origin.set_input_url(f"udp://{address}")
    stream = b"".join(create_pictures(2, packet_count=7 * 20)) + STREAM * 4
    datagrams = split_datagrams(stream)
    with open_sender(address) as sender:
        await send_datagrams(sender, datagrams[:40])
        await wait_until(origin.get_output)
        for datagram in datagrams[40:]:
            sender.send(datagram)
        health = await origin.wait_for_health(
            lambda health: "overflow_datagrams" in health.counts or len(origin.get_output()) > 0.9 * len(stream)
        )
    assert "overflow_datagrams" not in health.counts


@both_protocols
async def test_keyframe_that_overflows_the_default_buffer_is_an_error(origin, address, protocol, monkeypatch):
    monkeypatch.setattr(udp_sockets, "RECEIVE_BUFFER_BYTES", 212_992)  # The default of net.core.rmem_max.
    origin.set_input_url(f"{protocol}://{address}")
    datagrams = split_datagrams(b"".join(create_pictures(2, packet_count=7 * 20)) + STREAM * 4, protocol)
    with open_sender(address) as sender:
        await send_datagrams(sender, datagrams[:40])
        await wait_until(origin.get_output)
        for datagram in datagrams[40:]:
            sender.send(datagram)
        health = await origin.wait_for_health(lambda health: health.counts.keys() - {"stalls", "continuity_errors"})
    assert health.counts["overflow_datagrams"] > 100 and "rejected_datagrams" not in health.counts
    assert "overflow_datagrams" in health.recent_errors


async def test_second_sender_is_no_overflow_while_the_buffer_has_free_space(origin, address, monkeypatch):
    monkeypatch.setattr(udp_sockets, "RECEIVE_BUFFER_BYTES", 212_992)
    origin.set_input_url(f"udp://{address}")
    stream = b"".join(create_pictures(8, packet_count=7 * 20))
    datagrams = split_datagrams(stream)
    with open_sender(address) as sender, open_sender(address) as second_sender:
        await send_datagrams(sender, datagrams[:-120])
        await wait_until(origin.get_output)
        for datagram in datagrams[-120:]:  # Each takes 2,304 of the buffer's 425,984 bytes.
            sender.send(datagram)
        for datagram in datagrams[:5]:
            second_sender.send(datagram)
        await origin.wait_for_output(stream)
        health = await origin.wait_for_health(lambda health: health.counts.keys() - {"stalls"})
    assert "overflow_datagrams" not in health.counts and not health.recent_errors
