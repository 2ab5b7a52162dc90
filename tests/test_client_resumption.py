"""The requests that the Python client sends, against scripted edges."""

import asyncio
import socket
import time
from contextlib import AsyncExitStack, aclosing, asynccontextmanager

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from relaytree.client import Client, RequestError
from relaytree.model.records import GapPayload, LatePayload, RecordKind, encode_record
from tests.support.waiting import wait_until

MOVE_RECORD = encode_record(RecordKind.MOVE)


def encode_frames(*sequences: int) -> bytes:
    return b"".join(encode_record(RecordKind.FRAME, sequence=sequence) for sequence in sequences)


async def start_stream(request, data: bytes) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Subscription-Id": "1"})
    await response.prepare(request)
    await response.write(data)
    return response


@asynccontextmanager
async def follow_scripted_edge(*handlers, silence_timeout_s=None, **options):
    """Yield `follow_channel` at a server that answers each request with the next of `handlers`."""
    remaining_handlers = iter(handlers)

    async def handle_request(request):
        return await next(remaining_handlers)(request)

    async with (
        RawTestServer(handle_request) as server,
        Client("token", silence_timeout_s=silence_timeout_s) as client,
        aclosing(
            client.follow_channel([f"http://{server.host}:{server.port}"], "news", is_steered=True, **options)
        ) as records,
        asyncio.timeout(20),
    ):
        yield records


@asynccontextmanager
async def follow_scripted_edges(*handlers):
    """Yield `follow_channel` with one server for each of `handlers`."""
    async with AsyncExitStack() as stack, asyncio.timeout(20):
        servers = [await stack.enter_async_context(RawTestServer(handler)) for handler in handlers]
        urls = [f"http://{server.host}:{server.port}" for server in servers]
        async with Client("token") as client, aclosing(client.follow_channel(urls, "news", is_steered=True)) as records:
            yield records


@pytest.mark.parametrize("status", [500, 502, 504])
async def test_error_of_a_proxy_is_retried_and_an_invalid_token_is_not(status):
    async def send_proxy_error(_request):
        return web.Response(status=status, text="<html></html>")

    async def reject_token(_request):
        return web.Response(status=401)

    handlers = send_proxy_error, lambda request: start_stream(request, encode_frames(1)), reject_token
    async with follow_scripted_edge(*handlers) as records:
        assert (await anext(records)).sequence == 1
        with pytest.raises(RequestError, match="401"):
            await anext(records)


@pytest.mark.parametrize("status", [401, 503, None], ids=["revoked_token", "refusal", "no_answer"])
async def test_stream_continues_if_its_move_fails(status):
    move_requested = asyncio.Event()

    async def send_stream(request):
        response = await start_stream(request, encode_frames(1) + MOVE_RECORD)
        await move_requested.wait()
        for sequence in range(2, 11):
            await asyncio.sleep(0.02)
            await response.write(encode_frames(sequence))
        return response

    async def refuse_move(_request):
        move_requested.set()
        return await asyncio.Future() if status is None else web.Response(status=status)

    async with follow_scripted_edge(send_stream, refuse_move) as records:
        assert [(await anext(records)).sequence for _ in range(10)] == list(range(1, 11))


async def test_late_records_reach_the_callback_in_order_and_are_not_yielded():
    async def send_late_stream(request):
        late_record = encode_record(RecordKind.LATE, msgspec.json.encode(LatePayload(True, 950)))
        return await start_stream(request, encode_frames(1) + late_record + encode_frames(2))

    async def send_timely_stream(request):
        return await start_stream(request, encode_frames(3))

    events = []
    async with follow_scripted_edge(send_late_stream, send_timely_stream, on_late=events.append) as records:
        while 3 not in events:
            events.append((await anext(records)).sequence)
    assert events == [1, LatePayload(True, 950), 2, LatePayload(False, 0), 3]


async def test_overlap_of_the_two_streams_of_a_move_is_yielded_once():
    move_requested, overlap_received = asyncio.Event(), asyncio.Event()

    async def send_first_stream(request):
        response = await start_stream(request, encode_frames(1) + MOVE_RECORD)
        await move_requested.wait()
        await response.write(encode_frames(2, 3))
        while True:
            await asyncio.sleep(0.02)
            await response.write(encode_record(RecordKind.KEEPALIVE))

    async def send_second_stream(request):
        assert request.query["after"] == "1"
        move_requested.set()
        await overlap_received.wait()
        gap = encode_record(RecordKind.GAP, msgspec.json.encode(GapPayload(5, "not_buffered")), sequence=3)
        return await start_stream(request, encode_frames(2) + gap + encode_frames(6))

    async with follow_scripted_edge(send_first_stream, send_second_stream) as records:
        assert [(await anext(records)).sequence for _ in range(3)] == [1, 2, 3]
        overlap_received.set()
        gap, frame = await anext(records), await anext(records)
        assert (gap.kind, gap.sequence, frame.sequence) == (RecordKind.GAP, 4, 6)


@pytest.mark.parametrize("first_stream_recovers", [False, True])
async def test_next_edge_is_asked_before_a_silent_stream_times_out(first_stream_recovers):
    failover_requested, open_transports = asyncio.Event(), []

    async def send_first_stream(request):
        open_transports.append(request.transport)
        response = await start_stream(request, encode_frames(1))
        await failover_requested.wait()
        await response.write(encode_frames(2) if first_stream_recovers else b"")
        await asyncio.Future()

    async def send_second_stream(request):
        if open_transports[0].is_closing() or request.query["after"] != "1":
            return web.Response(status=400)
        failover_requested.set()
        return await (asyncio.Future() if first_stream_recovers else start_stream(request, encode_frames(2)))

    async with follow_scripted_edge(send_first_stream, send_second_stream, silence_timeout_s=2.5) as records:
        assert [(await anext(records)).sequence for _ in range(2)] == [1, 2]


async def test_second_silence_is_also_followed_by_a_request_to_another_edge():
    failover_requests = asyncio.Queue()

    async def send_stream(request):
        if "after" not in request.query:
            response = await start_stream(request, encode_frames(1))
            await failover_requests.get()
            await response.write(encode_frames(2))
            await asyncio.Future()
        return await start_stream(request, encode_frames(100))

    async def answer_second_failover(request):
        failover_requests.put_nowait(request)
        return await (asyncio.Future() if request.query["after"] == "1" else start_stream(request, encode_frames(3)))

    async with follow_scripted_edges(send_stream, answer_second_failover) as records:
        assert [(await anext(records)).sequence for _ in range(3)] == [1, 2, 3]


async def test_move_asks_the_other_edges_if_the_next_one_is_down():
    async def invite_viewer(request):
        response = await start_stream(request, encode_frames(1) + MOVE_RECORD)
        while True:
            await asyncio.sleep(0.02)
            await response.write(encode_record(RecordKind.KEEPALIVE))

    async def send_proxy_error(_request):
        return web.Response(status=502)

    handlers = invite_viewer, send_proxy_error, lambda request: start_stream(request, encode_frames(2))
    async with follow_scripted_edges(*handlers) as records:
        assert [(await anext(records)).sequence for _ in range(2)] == [1, 2]


@pytest.mark.xfail(reason="K31", strict=True, raises=AssertionError)
async def test_single_subscription_learns_of_a_silent_edge_in_time_to_resume_within_2_s():
    async def send_one_frame(request):
        await start_stream(request, encode_frames(1))
        await asyncio.Future()

    async with RawTestServer(send_one_frame) as server, Client("token") as client:
        start_time_s = time.monotonic()
        with pytest.raises(TimeoutError):
            async with client.subscribe(f"http://{server.host}:{server.port}", "news") as subscription:
                while await subscription.read_records():
                    pass
        assert time.monotonic() - start_time_s < 2


async def test_request_leaves_the_viewer_count_to_the_token():
    queries = []

    async def record_query(request):
        queries.append(dict(request.query))
        return await start_stream(request, encode_frames(1))

    async with follow_scripted_edge(record_query) as records:
        await anext(records)
    assert queries == [{}]


@pytest.mark.parametrize("channel", ["v1", "watch", "a/v1/b"])
async def test_edge_url_after_a_redirect_does_not_depend_on_the_channel_name(channel):
    async def handle_request(request):
        if request.path.startswith("/v1/edge-2/"):
            return await start_stream(request, b"")
        return web.Response(status=307, headers={"Location": f"/v1/edge-2{request.rel_url.raw_path}?via=1"})

    async with RawTestServer(handle_request) as server, Client("token") as client:
        url = f"http://{server.host}:{server.port}"
        async with client.subscribe(url, channel, is_steered=True) as subscription:
            assert subscription.edge_url == f"{url}/v1/edge-2"


async def test_resumption_at_the_metro_name_avoids_the_address_of_the_failed_stream(monkeypatch):
    addresses, asked_addresses, resolve_host = ["127.0.0.1", "127.0.0.2"], [], socket.getaddrinfo

    def resolve_metro_host(host, *arguments, **options):
        hosts = addresses if host == "metro.localhost" else [host]
        return [result for each in hosts for result in resolve_host(each, *arguments, **options)]

    async def handle_request(request):
        asked_addresses.append(request.transport.get_extra_info("sockname")[0])
        if len(asked_addresses) > 1:
            return await start_stream(request, encode_frames(len(asked_addresses)))
        response = web.Response(status=307, headers={"Location": str(request.url.with_host(addresses[1]))})
        response.force_close()
        return response

    monkeypatch.setattr(socket, "getaddrinfo", resolve_metro_host)
    async with (
        RawTestServer(handle_request, host=addresses[0]) as server,
        RawTestServer(handle_request, host=addresses[1], port=server.port),
        Client("token") as client,
        aclosing(client.follow_channel([f"http://metro.localhost:{server.port}"], "news", is_steered=True)) as records,
    ):
        assert [(await anext(records)).sequence for _ in range(2)] == [2, 3]
    assert asked_addresses == [*addresses, addresses[0]]


@pytest.mark.parametrize("is_round_robin", [False, True])
async def test_retry_at_the_metro_name_uses_the_other_address(monkeypatch, is_round_robin):
    addresses, resolve_host = ["127.0.0.1", "127.0.0.2"], socket.getaddrinfo

    def resolve_metro_host(host, *arguments, **options):
        hosts = list(addresses) if host == "metro.localhost" else [host]
        if is_round_robin and host == "metro.localhost":
            addresses.reverse()
        return [result for each in hosts for result in resolve_host(each, *arguments, **options)]

    async def refuse_request(_request):
        return web.Response(status=503)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_metro_host)
    async with (
        RawTestServer(refuse_request, host=addresses[0]) as server,
        RawTestServer(lambda request: start_stream(request, encode_frames(1)), host=addresses[1], port=server.port),
        Client("token") as client,
        aclosing(client.follow_channel([f"http://metro.localhost:{server.port}"], "news")) as records,
        asyncio.timeout(10),
    ):
        assert (await anext(records)).sequence == 1


async def test_unanswered_resume_is_hedged_and_then_closed():
    silent_transports = []

    async def withhold_response(request):
        silent_transports.append(request.transport)
        await asyncio.Future()

    async def send_second_stream(request):
        if silent_transports[0].is_closing():  # The client has waited for its timeout.
            return web.Response(status=400)
        return await start_stream(request, encode_frames(2))

    handlers = lambda request: start_stream(request, encode_frames(1)), withhold_response, send_second_stream
    async with follow_scripted_edges(*handlers) as records:
        assert [(await anext(records)).sequence for _ in range(2)] == [1, 2]
        await wait_until(silent_transports[0].is_closing)


async def test_redirected_request_is_not_hedged():
    async def answer_late_after_redirect(request):
        if "via" not in request.query:
            return web.Response(status=307, headers={"Location": f"{request.path}?via=1"})
        await asyncio.sleep(1)
        return await start_stream(request, encode_frames(1))

    handlers = answer_late_after_redirect, lambda request: start_stream(request, encode_frames(2))
    async with follow_scripted_edges(*handlers) as records:
        assert (await anext(records)).sequence == 1


async def test_concurrent_requests_share_one_lookup(monkeypatch):
    hosts, resolve_host = [], socket.getaddrinfo

    def record_lookup(host, *arguments, **options):
        hosts.append(host)
        time.sleep(0.1)
        return resolve_host("127.0.0.1", *arguments, **options)

    async with RawTestServer(lambda request: start_stream(request, b"")) as server, Client("token") as client:

        async def open_stream():
            async with client.subscribe(f"http://metro.localhost:{server.port}", "news"):
                pass

        monkeypatch.setattr(socket, "getaddrinfo", record_lookup)
        await asyncio.gather(*(open_stream() for _ in range(20)))
    assert hosts == ["metro.localhost"]


async def test_move_that_starts_before_the_first_frame_skips_none():
    move_requested = asyncio.Event()

    async def send_first_stream(request):
        response = await start_stream(request, MOVE_RECORD)
        await move_requested.wait()
        await response.write(encode_frames(1))
        return response

    async def send_next_stream(request):
        move_requested.set()
        return await start_stream(request, encode_frames(*range(int(request.query.get("after", 4)) + 1, 9)))

    async with follow_scripted_edge(send_first_stream, send_next_stream, send_next_stream) as records:
        assert [(await anext(records)).sequence for _ in range(3)] == [1, 2, 3]


async def test_move_waits_until_the_present_stream_has_covered_the_gap_of_the_next():
    async def send_backlog(request):
        response = await start_stream(request, encode_frames(1) + MOVE_RECORD)
        for sequence in (2, 3, 4):
            await asyncio.sleep(0.2)
            await response.write(encode_frames(sequence))
        await asyncio.Future()

    async def send_gap(request):
        gap = encode_record(RecordKind.GAP, msgspec.json.encode(GapPayload(4, "not_buffered")), sequence=2)
        await start_stream(request, gap + encode_frames(5))
        await asyncio.Future()

    async with follow_scripted_edge(send_backlog, send_gap) as records:
        for sequence in range(1, 6):
            record = await anext(records)
            assert (record.kind, record.sequence) == (RecordKind.FRAME, sequence)


def encode_gap(first_sequence: int, last_sequence: int) -> bytes:
    payload = msgspec.json.encode(GapPayload(last_sequence, "not_buffered"))
    return encode_record(RecordKind.GAP, payload, sequence=first_sequence)


async def test_next_stream_is_read_while_the_present_one_covers_its_gap():
    backlog_sent = asyncio.Event()

    async def send_first_stream(request):
        response = await start_stream(request, encode_frames(1) + MOVE_RECORD)
        await backlog_sent.wait()
        await response.write(encode_frames(2))
        await asyncio.Future()

    async def exceed_socket_buffers(request):
        response = await start_stream(request, encode_gap(2, 2))
        for sequence in range(3, 50):
            await response.write(encode_record(RecordKind.FRAME, bytes(1 << 20), sequence=sequence))
            if sequence == 40:
                backlog_sent.set()
        request.transport.close()  # The client's error must follow the buffered frames.
        return response

    handlers = send_first_stream, exceed_socket_buffers, lambda request: start_stream(request, encode_frames(50))
    async with follow_scripted_edge(*handlers) as records:
        for sequence in range(1, 51):
            record = await anext(records)
            assert (record.kind, record.sequence) == (RecordKind.FRAME, sequence)


async def test_stream_continues_if_the_next_one_ends_before_the_switch():
    async def send_backlog(request):
        response = await start_stream(request, encode_frames(1) + MOVE_RECORD)
        for sequence in range(2, 6):
            await asyncio.sleep(0.2)
            await response.write(encode_frames(sequence))
        return response

    async def end_stream(request):
        return await start_stream(request, encode_gap(2, 4) + encode_record(RecordKind.END))

    handlers = send_backlog, end_stream, lambda request: start_stream(request, encode_gap(5, 9))
    async with follow_scripted_edge(*handlers) as records:
        assert [(await anext(records)).kind for _ in range(5)] == [RecordKind.FRAME] * 5


@pytest.mark.parametrize(("status", "reason"), [(429, "rate_limit"), (503, "no_publisher")])
async def test_lasting_refusal_is_retried_once_per_second(status, reason):
    request_times_s = []

    async def refuse_for_2_s(request):
        request_times_s.append(time.monotonic())
        if len(request_times_s) > 1 and request_times_s[-2] > request_times_s[0] + 2:
            return await start_stream(request, encode_frames(1))
        return web.json_response({"reason": reason, "message": ""}, status=status)

    async with follow_scripted_edges(refuse_for_2_s) as records:
        await anext(records)
    assert len(request_times_s) > 5
    assert request_times_s[-1] - request_times_s[-2] > 0.99


@pytest.mark.parametrize("has_proxy", [False, True])
async def test_repeated_redirect_to_an_unreachable_edge_is_avoided_until_a_stream_opens(has_proxy):
    redirect_count = 0

    async def handle_request(request):
        nonlocal redirect_count
        if request.path.startswith("/edge-2/"):
            if not has_proxy:
                request.transport.abort()
            return web.Response(status=502)
        if "via" in request.query:
            return await start_stream(request, encode_frames(redirect_count))
        redirect_count += 1
        return web.Response(status=307, headers={"Location": f"/edge-2{request.path}?via=1"})

    async with follow_scripted_edges(handle_request) as records:
        assert [(await anext(records)).sequence for _ in range(2)] == [2, 4]


@pytest.mark.parametrize("has_frame_before_gap", [False, True])
@pytest.mark.parametrize("next_edge", ["has_frames", "has_gap", "is_silent"])
async def test_gap_after_a_pause_is_yielded_only_if_the_next_edge_lacks_its_frames(has_frame_before_gap, next_edge):
    """TL9. The next edge answers only once the paused one, which is its parent, has resumed."""
    move_requested, gap_sent = asyncio.Event(), asyncio.Event()
    gap = encode_record(RecordKind.GAP, msgspec.json.encode(GapPayload(4, "upstream_failure")), sequence=3)

    async def send_paused_stream(request):
        response = await start_stream(request, encode_frames(1) + encode_frames(2) * (not has_frame_before_gap))
        await move_requested.wait()
        if has_frame_before_gap:
            await response.write(encode_frames(2))
            await asyncio.sleep(0.02)
        await response.write(gap + encode_frames(5))
        gap_sent.set()
        await asyncio.Future()

    async def send_next_stream(request):
        move_requested.set()
        await (asyncio.Future() if next_edge == "is_silent" else gap_sent.wait())
        await asyncio.sleep(0.05)
        frames = encode_frames(*range(int(request.query["after"]) + 1, 6))
        await start_stream(request, frames if next_edge == "has_frames" else gap + encode_frames(5))
        await asyncio.Future()

    expected = [1, 2, 3, 4, 5] if next_edge == "has_frames" else [1, 2, 3, 5]
    async with follow_scripted_edges(send_paused_stream, send_next_stream) as records:
        assert [(await anext(records)).sequence for _ in expected] == expected


async def test_silence_counts_toward_the_wait_for_a_gaps_frames():
    """LE2. The next edge never answers, and the paused one resumes after most of the time for that answer."""
    move_requested, gap_times_s = asyncio.Event(), []

    async def send_paused_stream(request):
        response = await start_stream(request, encode_frames(1))
        await move_requested.wait()
        await asyncio.sleep(0.8)
        gap_times_s.append(time.monotonic())
        gap = encode_record(RecordKind.GAP, msgspec.json.encode(GapPayload(2, "upstream_failure")), sequence=2)
        await response.write(gap + encode_frames(3))
        await asyncio.Future()

    async def send_nothing(_request):
        move_requested.set()
        await asyncio.Future()

    async with follow_scripted_edges(send_paused_stream, send_nothing) as records:
        assert [(await anext(records)).sequence for _ in range(3)] == [1, 2, 3]
        assert time.monotonic() - gap_times_s[0] < 0.7
