"""Building the C programs, and driving a prepared relay with load_generator.c."""

import asyncio
import mmap
import socket
import subprocess
from collections.abc import Iterable, Sequence
from contextlib import AsyncExitStack
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import psutil
from profiles import Profile

HOST = "127.0.0.1"
WARM_UP_S = 5  # Longer than the replay duration, so that the measurement includes eviction.
SINK_COUNT = 2
START_TIMEOUT_S = 30
PREFAULT_STRIDE = 256 << 10


class Protocol(IntEnum):
    LINK = 0
    NATS = 1
    RTMP = 2
    HTTP = 3


class Subscriber(NamedTuple):
    connection: socket.socket
    protocol: Protocol
    channels: Sequence[int]


class Result(msgspec.Struct):
    duration_s: float
    cpu_s: float
    input_frame_count: int
    output_bytes: int
    p50_ms: float
    p99_ms: float
    cold_p99_ms: float  # During the warm-up, from the first frame on.
    idle_rss_mib: float = 0.0
    rss_mib: float = 0.0


@dataclass
class Run:
    """One relay process and its connections, all of which `resources` releases."""

    profile: Profile
    directory: Path
    build_directory: Path
    cpus: Sequence[int]  # The relay's, the publisher's, and one for each sink.
    resources: AsyncExitStack
    relay: psutil.Process = field(init=False)
    idle_rss_mib: float = 0.0
    publisher_protocol: Protocol = Protocol.LINK
    publishers: list[socket.socket] = field(default_factory=list)  # By channel.
    subscribers: list[Subscriber] = field(default_factory=list)

    def start_relay(self, command: Sequence[object], **options: Any) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(["taskset", "--cpu-list", str(self.cpus[0]), *map(str, command)], **options)
        self.resources.enter_context(process)
        self.resources.callback(process.kill)
        self.relay = psutil.Process(process.pid)
        return process

    def reserve_port(self) -> int:
        """Return a port that the kernel assigns to no other socket. A server with SO_REUSEADDR can listen on it."""
        reservation = self.resources.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((HOST, 0))
        return int(reservation.getsockname()[1])

    def get_rss_mib(self) -> float:
        return self.relay.memory_info().rss / 2**20

    def adopt_connection(self, connection: socket.socket) -> socket.socket:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.resources.enter_context(connection)

    async def connect(self, port: int) -> socket.socket:
        async with asyncio.timeout(START_TIMEOUT_S):
            while True:
                try:
                    return self.adopt_connection(socket.create_connection((HOST, port)))
                except ConnectionRefusedError:
                    await asyncio.sleep(0.05)


def build_programs(build_directory: Path) -> None:
    for source in Path(__file__).parent.glob("*.c"):
        subprocess.run(["cc", "-O2", "-Wall", "-pthread", "-o", build_directory / source.stem, source], check=True)


def prefault_memory(size: int) -> mmap.mmap:
    """Make a VM's host back `size` bytes of free memory for as long as the result exists.

    A guest returns free 2 MiB ranges to its host, which can take longer to back one again than a full edge takes to
    fill it. The result keeps one page in each range.
    """
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
    for offset in range(0, size, PREFAULT_STRIDE):
        memory.madvise(mmap.MADV_DONTNEED, offset + mmap.PAGESIZE, PREFAULT_STRIDE - mmap.PAGESIZE)
    return memory


async def read_exactly(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        chunk = await asyncio.get_running_loop().sock_recv(connection, size - len(data))
        if not chunk:
            raise ConnectionResetError(f"the relay closed a connection after {len(data)} of {size} bytes")
        data += chunk
    return data


async def read_until(connection: socket.socket, terminator: bytes) -> bytes:
    """Consume nothing after `terminator`, because the load generator continues to read."""
    data = await read_exactly(connection, len(terminator))
    while not data.endswith(terminator):
        data += await read_exactly(connection, 1)
    return data


async def write_all(connection: socket.socket, data: bytes) -> None:
    await asyncio.get_running_loop().sock_sendall(connection, data)


def encode_parameters(values: Iterable[float]) -> bytes:
    return "".join(f"{int(value)}\n" for value in values).encode()


async def generate_load(run: Run, duration_s: int) -> Result:
    channel = run.profile.create_channel(0)
    parameters = [run.relay.pid, *run.cpus[1 : 2 + SINK_COUNT], WARM_UP_S, duration_s, run.publisher_protocol]
    parameters += [int(channel.frame_size_bytes), int(channel.keyframe_size_bytes), len(run.publishers)]
    parameters += [*(publisher.fileno() for publisher in run.publishers), len(run.subscribers)]
    sink_loads = [0] * SINK_COUNT
    for connection, protocol, channels in run.subscribers:
        sink = sink_loads.index(min(sink_loads))
        sink_loads[sink] += len(channels)
        parameters += [sink, connection.fileno(), protocol, len(channels), *channels]
    connections = [*run.publishers, *(subscriber.connection for subscriber in run.subscribers)]
    process = await asyncio.to_thread(
        subprocess.run,
        [run.build_directory / "load_generator"],
        input=encode_parameters(parameters),
        stdout=subprocess.PIPE,
        pass_fds={connection.fileno() for connection in connections},
        timeout=WARM_UP_S + duration_s + START_TIMEOUT_S,
        check=True,
    )
    result = msgspec.json.decode(process.stdout, type=Result)
    result.idle_rss_mib, result.rss_mib = run.idle_rss_mib, run.get_rss_mib()
    return result
