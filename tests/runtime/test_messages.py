import asyncio
import contextlib
import random
from collections.abc import AsyncIterator
from pathlib import Path
from typing import get_args

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from relaytree.consensus.protocol import Message
from relaytree.consensus.transport import PROTOCOL as EPOCH_LOG_PROTOCOL
from relaytree.runtime.messages import (
    LENGTH_PREFIX,
    MessageConnection,
    MessageError,
    MessageProtocol,
    connect,
    encode_message,
    read_message,
    serve,
)
from relaytree.runtime.tls import Identity, load_credentials
from tests.support.epoch_log_simulation import run_seed
from tests.support.replicas import create_replica_config

SERVER = Identity("planner", "planner-0")


def create_protocol(name: str = "echo/1") -> MessageProtocol[bytes, bytes]:
    decoder = msgspec.msgpack.Decoder(bytes)
    return MessageProtocol(name, frozenset({"planner"}), decoder, decoder, 1000, 1000)


async def echo_messages(connection: MessageConnection[bytes]) -> None:
    while True:
        connection.send(connection.peer.name.encode() + await connection.receive())


@pytest.fixture
async def address(tmp_path: Path) -> AsyncIterator[str]:
    create_replica_config(tmp_path)
    server = await serve("127.0.0.1:0", load_credentials(tmp_path, SERVER.name), {create_protocol(): echo_messages})
    yield f"127.0.0.1:{server.port}"
    server.close()


async def exchange_message(
    address: str, directory: Path, name: str = "planner-1", protocol_name: str = "echo/1", server: Identity = SERVER
) -> bytes:
    connection = await connect(address, load_credentials(directory, name), create_protocol(protocol_name), server)
    with contextlib.closing(connection):
        connection.send(b" hello")
        return await connection.receive()


async def test_server_learns_the_name_in_the_certificate(address: str, tmp_path: Path) -> None:
    assert await exchange_message(address, tmp_path) == b"planner-1 hello"


async def test_exit_with_an_open_connection_logs_no_error(address: str, tmp_path: Path, caplog) -> None:
    earlier_tasks = asyncio.all_tasks()
    connection = await connect(address, load_credentials(tmp_path, "planner-1"), create_protocol(), SERVER)
    with contextlib.closing(connection):
        connection.send(b"")
        await connection.receive()
        (handler_task,) = asyncio.all_tasks() - earlier_tasks
        handler_task.cancel()  # As `asyncio.run` does before it returns.
        with pytest.raises(ConnectionError):
            await connection.receive()
    assert caplog.text == ""


async def test_other_role_version_or_server_is_refused(address: str, tmp_path: Path) -> None:
    with pytest.raises(ConnectionError):
        await exchange_message(address, tmp_path, name="edge")
    with pytest.raises(ConnectionError):
        await exchange_message(address, tmp_path, protocol_name="echo/2")
    with pytest.raises(MessageError, match="expected Identity"):
        await exchange_message(address, tmp_path, server=Identity("planner", "planner-2"))


async def test_certificate_of_another_cluster_is_refused_in_both_directions(address: str, tmp_path: Path) -> None:
    other_directory = tmp_path / "other"
    create_replica_config(other_directory)
    with pytest.raises(OSError, match="CERTIFICATE_VERIFY_FAILED"):
        await exchange_message(address, other_directory)
    (other_directory / "ca.pem").write_bytes((tmp_path / "ca.pem").read_bytes())
    with pytest.raises(OSError):
        await exchange_message(address, other_directory)


@pytest.mark.parametrize("data", [encode_message(bytes(2000)), encode_message("text"), b"\0\0\0\1\xc1", bytes(4)])
async def test_invalid_message_closes_only_its_connection(address: str, tmp_path: Path, data: bytes) -> None:
    credentials = load_credentials(tmp_path, "planner-1")
    invalid, valid = [await connect(address, credentials, create_protocol(), SERVER) for _ in range(2)]
    invalid.send_encoded(data)
    with pytest.raises(ConnectionError):
        await invalid.receive()
    valid.send(b"")
    assert await valid.receive() == b"planner-1"
    invalid.close()
    valid.close()


async def test_dispatch_continues_with_buffered_messages_until_the_handler_stops(address: str, tmp_path: Path) -> None:
    connection = await connect(address, load_credentials(tmp_path, "planner-1"), create_protocol(), SERVER)
    bodies, received = [bytes([index]) * 900 for index in range(200)], []

    def handle_message(message: bytes) -> bool:
        received.append(message.removeprefix(b"planner-1"))
        if 10 <= len(received) + 1 < len(bodies):
            connection.send(bodies[len(received) + 1])
        return len(received) == len(bodies) - 2

    with contextlib.closing(connection):
        connection.send_encoded(b"".join(map(encode_message, bodies[:10])))
        assert await connection.receive() == b"planner-1" + bodies[0]
        await connection.dispatch_messages(handle_message)
    assert received == bodies[1:-1]


@pytest.mark.parametrize(("size_bytes", "expected_error"), [(995, MessageError), (2000, ConnectionResetError)])
@pytest.mark.parametrize("delay_s", [0.0, 0.1])
async def test_dispatch_raises_for_an_oversized_message_or_a_closed_connection(
    address: str, tmp_path: Path, size_bytes: int, expected_error: type[Exception], delay_s: float
) -> None:
    connection = await connect(address, load_credentials(tmp_path, "planner-1"), create_protocol(), SERVER)
    with contextlib.closing(connection), pytest.raises(expected_error):
        connection.send(bytes(size_bytes))  # The echo of the first size, or the second itself, exceeds the limit.
        await asyncio.sleep(delay_s)
        await connection.dispatch_messages(lambda _message: False)


async def test_backlog_to_a_peer_that_does_not_read_is_bounded(address: str, tmp_path: Path) -> None:
    connection = await connect(address, load_credentials(tmp_path, "planner-1"), create_protocol(), SERVER)
    for _ in range(100_000):  # The event loop does not run meanwhile, so the server reads nothing.
        connection.send(bytes(900))
    assert connection.is_closed


async def parse_epoch_log_message(data: bytes) -> object:
    reader = asyncio.StreamReader()
    reader.feed_data(data)
    reader.feed_eof()
    try:
        return await read_message(reader, EPOCH_LOG_PROTOCOL.client_decoder, 1 << 20)
    except ConnectionError:
        return None


@given(st.binary(max_size=64))
async def test_arbitrary_bytes_are_not_a_message(body: bytes) -> None:
    assert await parse_epoch_log_message(LENGTH_PREFIX.pack(len(body)) + body) is None


async def test_mutated_epoch_log_messages_are_parsed_or_refused() -> None:
    messages = [item[2] for seed in range(100) for items in run_seed(seed).delivered_messages for item in items]
    examples = list({type(message): message for message in messages}.values())
    assert {type(message) for message in examples} == set(get_args(Message))
    generator, refused_count = random.Random(1), 0
    for message in examples:
        assert await parse_epoch_log_message(encode_message(message)) == message
        for _ in range(3000):
            body = bytearray(msgspec.msgpack.encode(message))
            for _ in range(generator.randint(1, 3)):
                offset = generator.randrange(len(body))
                body[offset : offset + generator.randrange(3)] = generator.randbytes(generator.randrange(4))
            parsed = await parse_epoch_log_message(LENGTH_PREFIX.pack(len(body)) + body)
            assert parsed is None or type(parsed) in map(type, examples)
            refused_count += parsed is None
    assert 1500 < refused_count / len(examples) < 3000
