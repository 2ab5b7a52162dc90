"""What a machine and its network do during a run, measured without the product: CPU time, stalls and round trips."""

import asyncio
import contextlib
import itertools
import os
import socket
import struct
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.full_load.recorder import Recorder

ECHO_PORT = 6199
_ECHO_INTERVAL_S = 0.005
_SLOW_ROUND_TRIP_S = 0.1
_ECHO = struct.Struct("!?d")  # Whether it is the reply, and the time of the request.


class EchoProtocol(asyncio.DatagramProtocol):
    def __init__(self, recorder: Recorder, hosts: list[str]) -> None:
        self._recorder, self._hosts = recorder, {socket.gethostbyname(host): host for host in hosts}

    def connection_made(self, transport: asyncio.DatagramTransport) -> None:
        self._transport = transport

    def datagram_received(self, data: bytes, address: tuple[str, int]) -> None:
        (is_reply, request_time_s), now_s = _ECHO.unpack(data), self._recorder.get_time_s()
        if not is_reply:
            self._transport.sendto(_ECHO.pack(True, request_time_s), address)
            return
        self._recorder.add_duration("network_round_trip", now_s, now_s - request_time_s)
        if now_s - request_time_s > _SLOW_ROUND_TRIP_S:
            message = f"{self._hosts.get(address[0])} {1000 * (now_s - request_time_s):.0f} ms"
            self._recorder.add_count("slow_round_trip", message=message)

    async def send_requests(self) -> None:
        for address in itertools.cycle(self._hosts):
            self._transport.sendto(_ECHO.pack(False, self._recorder.get_time_s()), (address, ECHO_PORT))
            await asyncio.sleep(_ECHO_INTERVAL_S)


async def monitor_machine(
    recorder: Recorder, role: str, other_hosts: list[str], product_pids: list[int], seconds: range
) -> None:
    # Only the hypervisor and the kernel can then delay this process.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    await recorder.sleep_until(seconds.start)
    _, echo = await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: EchoProtocol(recorder, other_hosts), (recorder.host, ECHO_PORT)
    )
    tasks = [asyncio.create_task(each) for each in (echo.send_requests(), recorder.measure_lag("machine_stall"))]
    previous_totals = _read_totals(role, product_pids)
    for second in seconds:
        await recorder.sleep_until(second + 1)
        totals = _read_totals(role, product_pids)
        recorder.counts[second].update(totals - previous_totals)
        previous_totals = totals
    for task in tasks:
        task.cancel()


def _read_totals(role: str, product_pids: list[int]) -> Counter:
    times = psutil.cpu_times()
    totals = Counter(stolen_cores=times.steal, machine_cores=sum(times) - times.idle - times.iowait - times.steal)
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    totals["retransmissions"] = int(values[names.index("RetransSegs")])
    for pid in product_pids:
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid)
            totals["relay_cores"] += sum(process.cpu_times()[:2])
            totals["worker_cores"] += sum(sum(child.cpu_times()[:2]) for child in process.children())
    totals[f"{role}_cores"] = totals["relay_cores"] + totals["worker_cores"]
    return totals
