"""Publishers' requests that must not disturb a running one, and a backup publisher at the same origin."""

import asyncio
from collections.abc import AsyncIterator

import pytest

from relaytree.model.node_plan import NodeUpdate
from relaytree.model.origin_assignment import OriginAssignment
from relaytree.model.records import RECORD_HEADER, RecordKind, encode_record
from relaytree.model.sizing import compute_declared_descriptor
from relaytree.node.core.wire import FRAME_HEADER_SIZE
from relaytree.node.ingest.channel_input import DESCRIPTOR_RETENTION_S, ChannelInput, Publisher
from relaytree.node.ingest.stream_meter import StreamMeter
from tests.support.fake_data_plane import CHANNEL, FakeDataPlane, ServedNode, serve_fake_node
from tests.support.waiting import wait_until

FPS, GOP_FRAME_COUNT = int(CHANNEL.fps), CHANNEL.frames_per_keyframe
ENDLESS_BODY = "Content-Length: 1000000000\r\n"


@pytest.fixture
async def origin() -> AsyncIterator[ServedNode]:
    async with serve_fake_node(FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))) as node:
        yield node


@pytest.fixture
async def send_put(origin):
    writers = []

    async def send_request(headers: str, body: bytes = b"", query: str = ""):
        reader, writer = await asyncio.open_connection("127.0.0.1", origin.port)
        target = f"/v1/channels/{CHANNEL.name}/frames?token=publish-token{query}"
        writer.write(f"PUT {target} HTTP/1.1\r\nHost: origin\r\n{headers}\r\n".encode() + body)
        writers.append(writer)
        return reader, writer

    yield send_request
    for writer in writers:
        writer.transport.abort()


def get_payloads(data_plane: FakeDataPlane) -> list[bytes]:
    return [frame[FRAME_HEADER_SIZE:] for frame in data_plane.child.frames.values()]


@pytest.mark.parametrize(
    ("headers", "query", "expected_status"),
    [("", "", b"411"), ("Content-Length: 0\r\n", "", b"200"), (ENDLESS_BODY, "&role=spare", b"400")],
)
async def test_request_that_cannot_publish_leaves_the_publisher(origin, send_put, headers, query, expected_status):
    _, writer = await send_put(ENDLESS_BODY)
    await wait_until(lambda: origin.data_plane.has_publisher)
    reader, _ = await send_put(headers, query=query)
    assert (await reader.readline()).split()[1] == expected_status
    writer.write(encode_record(RecordKind.FRAME, b"frame"))
    await wait_until(lambda: get_payloads(origin.data_plane) == [b"frame"])


async def test_empty_chunked_body_leaves_the_publisher(origin, send_put):
    _, writer = await send_put(ENDLESS_BODY)
    await wait_until(lambda: origin.data_plane.has_publisher)
    reader, _ = await send_put("Transfer-Encoding: chunked\r\n", b"0\r\n\r\n")
    assert (await reader.readline()).split()[1] == b"200"
    writer.write(encode_record(RecordKind.FRAME, b"frame"))
    await wait_until(lambda: get_payloads(origin.data_plane) == [b"frame"])


@pytest.mark.parametrize("kind", [RecordKind.FRAME, RecordKind.KEEPALIVE])
async def test_flood_of_empty_records_is_refused(origin, send_put, kind):
    reader, _ = await send_put(ENDLESS_BODY, RECORD_HEADER.pack(kind, 0, 0, 0, 0) * 200_000)
    response = await reader.readuntil(b"}")
    assert response.startswith(b"HTTP/1.1 503") and b"frames per second" in response


async def test_backup_publisher_continues_when_the_main_one_disconnects(origin, send_put):
    _, main = await send_put(ENDLESS_BODY, encode_record(RecordKind.FRAME, b"main"))
    await wait_until(lambda: get_payloads(origin.data_plane))
    _, backup = await send_put(ENDLESS_BODY, encode_record(RecordKind.FRAME, b"keyframe", flags=1), "&role=backup")
    await asyncio.sleep(0.05)
    main.write(encode_record(RecordKind.FRAME, b"last"))
    await wait_until(lambda: len(get_payloads(origin.data_plane)) == 2)
    main.close()
    await asyncio.sleep(0.05)
    backup.write(encode_record(RecordKind.FRAME, b"next"))
    await wait_until(lambda: get_payloads(origin.data_plane) == [b"main", b"last", b"keyframe", b"next"])


async def test_replacement_of_the_main_publisher_inserts_no_frames_of_the_backup(origin, send_put):
    main_reader, main = await send_put(ENDLESS_BODY, encode_record(RecordKind.FRAME, b"main"))
    await wait_until(lambda: get_payloads(origin.data_plane))
    _, backup = await send_put(ENDLESS_BODY, encode_record(RecordKind.FRAME, b"keyframe", flags=1), "&role=backup")
    await asyncio.sleep(0.05)
    main.write(encode_record(RecordKind.FRAME, b"last"))
    await wait_until(lambda: len(get_payloads(origin.data_plane)) == 2)
    _, replacement = await send_put(ENDLESS_BODY)
    await asyncio.sleep(0.05)
    backup.write(encode_record(RecordKind.FRAME, b"next"))
    await asyncio.sleep(0.05)
    replacement.write(encode_record(RecordKind.FRAME, b"new"))
    await wait_until(lambda: b"new" in get_payloads(origin.data_plane))
    assert get_payloads(origin.data_plane) == [b"main", b"last", b"new"]
    assert (await main_reader.readline()).split()[1] == b"409"


class SimulatedInput:
    """Each payload is the publisher's role and the index of the frame."""

    def __init__(self, *roles: str) -> None:
        self.data_plane = FakeDataPlane("origin-1", child=FakeDataPlane("edge-1"))
        self.input, self.frame_index = ChannelInput(self.data_plane, 0), 0
        for role in roles:
            self.add_publisher(role)

    def add_publisher(self, role: str) -> None:
        meter = StreamMeter(CHANNEL, compute_declared_descriptor(CHANNEL))
        self.input.publishers[role] = Publisher(role, meter, True, self.frame_index / FPS)
        self.input.update_state(self.frame_index / FPS)

    def send_frames(self, duration_s: float, *roles: str) -> list[tuple[str, int]]:
        """Return the frames that were published."""
        self.data_plane.child.frames.clear()
        for index in range(self.frame_index, self.frame_index + round(duration_s * FPS)):
            if index / FPS >= self.input.deadline_s:
                self.input.update_state(index / FPS)
            for role in roles:
                frame = f"{role} {index}".encode(), index % GOP_FRAME_COUNT == 0
                assert self.input.receive_frame(self.input.publishers[role], *frame, True, index / FPS, 0) is None
            self.frame_index += 1
        return [(role.decode(), int(index)) for role, index in map(bytes.split, get_payloads(self.data_plane))]

    def set_assignment(self, assignment: OriginAssignment) -> None:
        plan = self.data_plane.plan
        plan.apply_update(NodeUpdate(plan.epoch + 1, "", plan.epoch, origin_assignments={0: assignment}))


def list_frames(role: str, first_index: int, end_index: int) -> list[tuple[str, int]]:
    return [(role, index) for index in range(first_index, end_index)]


def test_backup_takes_over_a_silent_publisher_from_its_latest_keyframe_and_stays_selected():
    simulated = SimulatedInput("main", "backup")
    assert simulated.send_frames(2.5, "main", "backup") == list_frames("main", 0, 75)
    assert simulated.send_frames(0.5, "backup") == []
    assert simulated.send_frames(0.2, "backup") == list_frames("backup", 60, 96)
    assert simulated.send_frames(1, "main", "backup") == list_frames("backup", 96, 126)
    assert simulated.send_frames(1, "main") == list_frames("main", 120, 156)


def test_inactive_origin_has_the_measured_descriptor_before_its_takeover():
    simulated = SimulatedInput("backup")
    simulated.set_assignment(OriginAssignment(simulated.data_plane.plan.index + 1, 2))
    for index in range(FPS):
        frame = bytes(10_000 * (1 + index % 3)), index == 0
        simulated.input.receive_frame(simulated.input.publishers["backup"], *frame, True, index / FPS, 0)
    assert not get_payloads(simulated.data_plane) and simulated.data_plane.descriptor.deviation_kbps > 0


def test_new_main_publisher_takes_over_from_the_backup_with_its_first_frame():
    simulated = SimulatedInput("backup")
    simulated.send_frames(1, "backup")
    simulated.add_publisher("main")
    assert simulated.send_frames(1, "backup") == list_frames("backup", 30, 60)
    assert simulated.send_frames(1, "main", "backup") == list_frames("main", 60, 90)


def test_publisher_without_a_retained_keyframe_starts_at_its_next_one():
    simulated = SimulatedInput("main", "backup")
    simulated.send_frames(1, "main", "backup")
    simulated.send_frames(1.5, "backup")
    assert simulated.send_frames(2, "main") == list_frames("main", 120, 135)


def test_takeover_waits_for_a_keyframe_that_is_due():
    simulated = SimulatedInput("main", "backup")
    simulated.send_frames(3, "main", "backup")
    assert simulated.send_frames(1.5, "backup") == list_frames("backup", 120, 135)


def test_pause_of_the_origin_causes_no_takeover():
    simulated = SimulatedInput("main", "backup")
    simulated.send_frames(1, "main", "backup")
    simulated.send_frames(2)
    assert simulated.send_frames(1, "backup", "main") == list_frames("main", 90, 120)


def test_inactive_origin_reports_its_publisher_and_starts_at_the_latest_keyframe():
    simulated = SimulatedInput("main")
    simulated.set_assignment(OriginAssignment(node=5, epoch=2))
    assert simulated.send_frames(1, "main") == [] and simulated.data_plane.is_flowing
    simulated.send_frames(0.7)
    assert not simulated.data_plane.is_flowing
    assert simulated.send_frames(0.8, "main") == [] and simulated.data_plane.is_flowing
    simulated.set_assignment(OriginAssignment(node=0, epoch=3))
    assert simulated.send_frames(0.5, "main") == list_frames("main", 60, 90)


def test_record_publisher_continues_with_its_current_frame_after_a_failover():
    simulated = SimulatedInput("main")
    simulated.input.publishers["main"].is_transport_stream = False
    simulated.set_assignment(OriginAssignment(node=5, epoch=2))
    simulated.send_frames(1, "main")
    simulated.set_assignment(OriginAssignment(node=0, epoch=3))
    assert simulated.send_frames(0.5, "main") == list_frames("main", 30, 45)


def test_descriptor_returns_to_the_declared_one_after_the_publisher_has_left():
    simulated, declared = SimulatedInput("main"), compute_declared_descriptor(CHANNEL)
    for index in range(300):
        simulated.input.receive_frame(simulated.input.publishers["main"], bytes(40_000), 0, True, index / FPS, 0)
    simulated.frame_index = 300
    simulated.input.publishers.clear()
    simulated.input.update_state(10.0)
    simulated.send_frames(DESCRIPTOR_RETENTION_S / 2)
    assert simulated.data_plane.descriptor.mean_kbps > 1.3 * declared.mean_kbps
    simulated.send_frames(DESCRIPTOR_RETENTION_S)
    assert simulated.data_plane.descriptor == declared
