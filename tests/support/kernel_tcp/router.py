"""A process that forwards IP packets between the TUN devices of the sites, with delay and loss, without `netem`.

The arguments are the devices' file descriptors, by site index. The third byte of an address is its site's index. Each
line of standard input is a JSON list of a source site, a target site and the fields of their new `PathConditions`.
"""

import contextlib
import json
import os
import random
import select
import sys
import time
from collections import defaultdict, deque
from typing import NamedTuple

MTU_BYTES = 1500
_TARGET_SITE_OFFSET = 18
_MAX_READ_COUNT = 64  # For one device, before due packets are written.


class PathConditions(NamedTuple):
    delay_s: float
    loss_share: float = 0.0
    max_packet_bytes: int = MTU_BYTES  # Larger packets are dropped without an ICMP error.


def forward_packets(devices: list[int]) -> None:
    conditions: dict[tuple[int, int], PathConditions] = {}
    queues: dict[tuple[int, int], deque[tuple[float, bytes]]] = defaultdict(deque)  # With each packet's due time.
    generator, partial_line = random.Random(0), b""
    while True:
        due_time_s = min((queue[0][0] for queue in queues.values() if queue), default=None)
        timeout_s = None if due_time_s is None else max(0.0, due_time_s - time.monotonic())
        for descriptor in select.select([sys.stdin.fileno(), *devices], [], [], timeout_s)[0]:
            if descriptor == sys.stdin.fileno():
                if not (data := os.read(descriptor, 1 << 16)):
                    return
                *lines, partial_line = (partial_line + data).split(b"\n")
                for source, target, *fields in map(json.loads, lines):
                    conditions[source, target] = PathConditions(*fields)
                continue
            with contextlib.suppress(BlockingIOError):
                for _ in range(_MAX_READ_COUNT):
                    packet = os.read(descriptor, MTU_BYTES)
                    sites = devices.index(descriptor), packet[_TARGET_SITE_OFFSET]
                    path = conditions.get(sites) if packet[0] >> 4 == 4 else None
                    if path and len(packet) <= path.max_packet_bytes and generator.random() >= path.loss_share:
                        queues[sites].append((time.monotonic() + path.delay_s, packet))
        now_s = time.monotonic()
        for (_, target), queue in queues.items():
            while queue and queue[0][0] <= now_s:
                os.write(devices[target], queue.popleft()[1])


if __name__ == "__main__":
    forward_packets([int(argument) for argument in sys.argv[1:]])
