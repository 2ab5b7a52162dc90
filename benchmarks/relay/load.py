"""Building the C programs, and driving a prepared relay with load_generator.c."""

import asyncio
import mmap
import socket
import ssl
import subprocess
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import psutil
from connection import Connection
from profiles import Profile

HOST = "127.0.0.1"
START_TIMEOUT_S = 30
PROBE_INTERVAL_S = 0.02
PREFAULT_STRIDE = 256 << 10


class Protocol(IntEnum):
    LINK = 0
    NATS = 1
    RTMP = 2
    HTTP = 3


class Subscriber(NamedTuple):
    connection: Connection
    protocol: Protocol
    channels: Sequence[int]


class Result(msgspec.Struct):
    duration_s: float
    input_frame_count: int
    output_bytes: int
    p50_ms: float
    p99_ms: float
    cold_p99_ms: float  # During the warm-up, from the first frame on.
    cpu_s: float = 0.0  # Of all threads of the relay and of its child processes.
    max_thread_cpu_s: float = 0.0
    max_probe_ms: float = 0.0
    max_health_ms: float = 0.0
    idle_rss_mib: float = 0.0
    rss_mib: float = 0.0
    start_s: float = 0.0


@dataclass
class Run:
    """One relay process and its connections, all of which `resources` releases."""

    profile: Profile
    directory: Path
    build_directory: Path
    relay_cpus: Sequence[int]
    load_cpus: Sequence[int]  # The publisher's, and one for each sink.
    uses_tls: bool
    resources: AsyncExitStack
    relay: psutil.Process = field(init=False)
    idle_rss_mib: float = 0.0
    start_s: float = 0.0  # From the start of a node's process until it has granted every subscription of its children.
    publisher_protocol: Protocol = Protocol.LINK
    publishers: list[Connection] = field(default_factory=list)  # By channel.
    subscribers: list[Subscriber] = field(default_factory=list)
    probes: Sequence[Callable[[], Awaitable[None]]] = ()  # That of a peer, and the request for /healthz.

    def start_relay(self, command: Sequence[object], **options: Any) -> subprocess.Popen[bytes]:
        cpu_list = ",".join(map(str, self.relay_cpus))
        process = subprocess.Popen(["taskset", "--cpu-list", cpu_list, *map(str, command)], **options)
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

    def read_thread_times_s(self) -> dict[str, float]:
        processes = self.relay, *self.relay.children(recursive=True)
        paths = [path for process in processes for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat")]
        return {path.parent.name: int(path.read_text().split()[0]) / 1e9 for path in paths}

    async def start_tls(self, connection: Connection, context: ssl.SSLContext) -> None:
        if self.uses_tls:
            await connection.start_tls(context, self.directory / "keys.log")

    def adopt_connection(self, connection: socket.socket) -> Connection:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return Connection(self.resources.enter_context(connection))

    async def connect(self, port: int) -> Connection:
        async with asyncio.timeout(START_TIMEOUT_S):
            while True:
                try:
                    return self.adopt_connection(socket.create_connection((HOST, port)))
                except ConnectionRefusedError:
                    await asyncio.sleep(0.05)


def build_programs(build_directory: Path) -> None:
    for source in Path(__file__).parent.glob("*.c"):
        command = ["cc", "-O2", "-Wall", "-pthread", "-o", build_directory / source.stem, source, "-lcrypto"]
        subprocess.run(command, check=True)


def prefault_memory(size: int) -> mmap.mmap:
    """Make a VM's host back `size` bytes of free memory for as long as the result exists.

    A guest returns free 2 MiB ranges to its host, which can take longer to back one again than a full edge takes to
    fill it. The result keeps one page in each range.
    """
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
    for offset in range(0, size, PREFAULT_STRIDE):
        memory.madvise(mmap.MADV_DONTNEED, offset + mmap.PAGESIZE, PREFAULT_STRIDE - mmap.PAGESIZE)
    return memory


def encode_parameters(values: Iterable[float]) -> bytes:
    return "".join(f"{int(value)}\n" for value in values).encode()


def _list_parameters(run: Run, warm_up_s: int, duration_s: int) -> list[float]:
    channel, publishers = run.profile.create_channel(0), list(dict.fromkeys(run.publishers))
    publisher_cpu, *sink_cpus = run.load_cpus
    parameters = [publisher_cpu, len(sink_cpus), *sink_cpus, warm_up_s, duration_s, run.publisher_protocol]
    parameters += [channel.frame_size_bytes, channel.keyframe_size_bytes, len(publishers)]
    for publisher in publishers:
        parameters += publisher.list_parameters(publisher.sending_key)
    parameters += [len(run.publishers), *map(publishers.index, run.publishers), len(run.subscribers)]
    sink_loads = [0] * len(sink_cpus)
    for connection, protocol, channels in run.subscribers:
        sink = sink_loads.index(min(sink_loads))
        sink_loads[sink] += len(channels)
        parameters += [sink, *connection.list_parameters(connection.receiving_key), protocol, len(channels), *channels]
    return parameters


async def _measure_probes(send_probe: Callable[[], Awaitable[None]], duration_s: int) -> float:
    """Return the slowest answer in ms."""
    max_duration_s, end_time_s = 0.0, time.monotonic() + duration_s
    while (start_time_s := time.monotonic()) < end_time_s:
        await send_probe()
        max_duration_s = max(max_duration_s, time.monotonic() - start_time_s)
        await asyncio.sleep(PROBE_INTERVAL_S)
    return 1000 * max_duration_s


async def generate_load(run: Run, warm_up_s: int, duration_s: int, is_probed: bool) -> Result:
    connections = [*run.publishers, *(subscriber.connection for subscriber in run.subscribers)]
    process = await asyncio.create_subprocess_exec(
        run.build_directory / "load_generator",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        pass_fds={connection.socket.fileno() for connection in connections},
    )
    try:
        async with asyncio.timeout(warm_up_s + duration_s + START_TIMEOUT_S):
            process.stdin.write(encode_parameters(_list_parameters(run, warm_up_s, duration_s)))
            await process.stdout.readline()
            start_times_s = run.read_thread_times_s()
            probes_ms = await asyncio.gather(*(_measure_probes(probe, duration_s) for probe in run.probes if is_probed))
            await process.stdout.readline()
            times_s = [time_s - start_times_s.get(thread, 0) for thread, time_s in run.read_thread_times_s().items()]
            output, _ = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, "load_generator")
    result = msgspec.json.decode(output, type=Result)
    result.cpu_s, result.max_thread_cpu_s = sum(times_s), max(times_s)
    result.max_probe_ms, result.max_health_ms = probes_ms or (0.0, 0.0)
    result.idle_rss_mib, result.rss_mib = run.idle_rss_mib, run.get_rss_mib()
    result.start_s = run.start_s
    return result
