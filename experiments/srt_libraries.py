"""The packets that two SRT libraries deliver under loss, and their CPU time. See journal/srt-library.md.

pip install tstrans && python -m experiments.srt_libraries

srt-live-transmit sends 4 Mbit/s with a passphrase, over a path with a round trip of 40 ms and loss in both directions.
"""

import asyncio
import ctypes
import subprocess
import sys
import time

from relaytree.model.input_urls import parse_input_url
from relaytree.node.ingest.listeners.libsrt import Option, load_library
from relaytree.node.ingest.listeners.udp_sockets import open_udp_socket
from tests.support.headends import allocate_udp_address, open_sender
from tests.support.srt import open_lossy_proxy, run_process

PASSPHRASE, PACKET_COUNT, DATAGRAM_INTERVAL_S = "correct-horse-battery", 7 * 3800, 1316 * 8 / 4e6


def receive_with_libsrt(address):
    library, buffer = load_library(), ctypes.create_string_buffer(1 << 20)
    listener = library.open_listener(
        open_udp_socket(parse_input_url(f"srt://{address}")),
        lambda connection, *_: library.set_option(connection, Option.PASSPHRASE, PASSPHRASE.encode()),
    )
    while (caller := library.accept_caller(listener)) is None:
        time.sleep(0.01)
    while True:
        time.sleep(0.01)
        if caller[0] in library.find_ready_sockets():
            yield ctypes.string_at(buffer, library.read_messages(caller[0], ctypes.addressof(buffer), len(buffer))[0])


def receive_with_tstrans(address):
    from tstrans.srt import Receiver

    with Receiver.from_url(f"srt://{address}?mode=listener&passphrase={PASSPHRASE}") as receiver:
        while True:
            yield receiver.recv_bytes()


def run_receiver(name, address):
    chunks, start_time_s = [], None
    for chunk in globals()[f"receive_with_{name}"](address):
        start_time_s = start_time_s or time.process_time()
        chunks.append(chunk)
        if chunk.endswith(b"end"):
            break
    share, data = (time.process_time() - start_time_s) / (PACKET_COUNT / 7 * DATAGRAM_INTERVAL_S), b"".join(chunks)
    received = {data[offset : offset + 188] for offset in range(0, len(data), 188)}
    missing_count = sum(create_packet(number) not in received for number in range(PACKET_COUNT))
    print(f"{missing_count} of {PACKET_COUNT} packets missing, {100 * share:.1f}% of a core")


def create_packet(number):
    return b"\x47\x01\x00\x10" + (b"%d" % number if number < PACKET_COUNT else b"end").rjust(184)


async def measure_library(name, loss_ratio, latency_ms):
    address, input_address = allocate_udp_address(), allocate_udp_address()
    async with (
        run_process(sys.executable, "-m", __spec__.name, name, address, stdout=subprocess.PIPE) as receiver,
        open_lossy_proxy(address, delay_s=0.02) as proxy,
    ):
        url = f"srt://{proxy.address}?passphrase={PASSPHRASE}&latency={latency_ms}"
        async with run_process("srt-live-transmit", "-q", f"udp://{input_address}?rcvbuf=4000000", url):
            await asyncio.sleep(6)
            proxy.loss_ratio, start_time_s = loss_ratio, time.monotonic()
            with open_sender(input_address) as sender:
                for index in range(PACKET_COUNT // 7 + 50):
                    await asyncio.sleep(start_time_s + index * DATAGRAM_INTERVAL_S - time.monotonic())
                    sender.send(b"".join(map(create_packet, range(7 * index, 7 * index + 7))))
            result = await asyncio.wait_for(receiver.stdout.readline(), 10)
    print(f"{name}, {loss_ratio:.0%} loss, latency {latency_ms} ms: {result.decode().strip()}")


async def main():
    for loss_ratio, latency_ms in ((0, 120), (0.02, 120), (0.1, 120), (0.1, 400)):
        await asyncio.gather(*(measure_library(name, loss_ratio, latency_ms) for name in ("libsrt", "tstrans")))


if __name__ == "__main__":
    run_receiver(*sys.argv[1:]) if sys.argv[1:] else asyncio.run(main())
