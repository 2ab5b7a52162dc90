"""The controls of a run: what plain TCP carries between the machines, and what the kernel charges for viewers."""

import asyncio
import contextlib
import resource
import socket

import numpy as np

from benchmarks.full_load.recorder import Recorder

PORT = 6198
_TICK_S = 0.02
# The means of curlew's streams.
_VIEWER_FPS, _FRAME_SIZE_BYTES = 38, 12_000


class BlockReceiver(asyncio.Protocol):
    """Acknowledges each block with one byte."""

    def __init__(self, block_size_bytes: int) -> None:
        self._block_size_bytes, self._received_bytes = block_size_bytes, 0

    def connection_made(self, transport: asyncio.Transport) -> None:
        self._transport = transport

    def data_received(self, data: bytes) -> None:
        block_count, self._received_bytes = divmod(self._received_bytes + len(data), self._block_size_bytes)
        self._transport.write(bytes(block_count))


async def measure_network(recorder: Recorder, targets: list[str], rate_mbps: float, duration_s: int) -> dict:
    """Send `rate_mbps`, divided among `targets`. Return the delivered rate and the times until the acknowledgements."""

    async def send_blocks(target: str) -> None:
        reader, writer = await asyncio.open_connection(target, PORT)
        task = asyncio.create_task(read_acknowledgements(reader))
        for time_s in send_times_s:
            await recorder.sleep_until(time_s)
            writer.write(block)
        await asyncio.wait([task], timeout=0.4)

    async def read_acknowledgements(reader: asyncio.StreamReader) -> None:
        with contextlib.suppress(OSError):
            for time_s in send_times_s:
                if await reader.read(1):
                    round_trips_ms.append(1000 * (recorder.get_time_s() - time_s))

    block, round_trips_ms = bytes(int(rate_mbps * 125_000 * _TICK_S / len(targets))), []
    send_times_s = np.arange(0, duration_s, _TICK_S).tolist()
    server = await asyncio.get_running_loop().create_server(lambda: BlockReceiver(len(block)), recorder.host, PORT)
    await recorder.sleep_until(-0.5)
    await asyncio.gather(*map(send_blocks, targets), recorder.sleep_until(duration_s + 0.4))
    server.close()
    return {
        "offered_mbps": rate_mbps,
        "delivered_mbps": round(len(round_trips_ms) * len(block) / 125_000 / duration_s),
        "round_trip": np.percentile(round_trips_ms, [50, 99, 100]).round().tolist(),
    }


def measure_kernel_cores_per_gbps(connection_count: int = 1000) -> float:
    """Return the system time of one `send` for each frame and loopback connection: a server without any user time."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pairs = [
            (socket.create_connection(listener.getsockname()), listener.accept()[0]) for _ in range(connection_count)
        ]
    frame, system_time_s = bytearray(_FRAME_SIZE_BYTES), 0.0
    for sender, _ in pairs:
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(round_count := 3 * _VIEWER_FPS):
        system_time_s -= resource.getrusage(resource.RUSAGE_SELF).ru_stime
        for sender, _ in pairs:
            sender.sendall(frame)
        system_time_s += resource.getrusage(resource.RUSAGE_SELF).ru_stime
        for _, receiver in pairs:
            receiver.recv_into(frame, 0, socket.MSG_WAITALL)
    return system_time_s / (round_count * connection_count * _FRAME_SIZE_BYTES * 8e-9)
