"""One relay: the node beside nats-server, nginx with its RTMP module, and a roofline relay in C.

    python benchmarks/relay [--profiles edge gateway fan-out] [--relays node node-tls nats nats-tls nginx roofline]

The relays run alternately, and every subscriber verifies every frame. `node=DIRECTORY` measures another source tree
with the same link protocol, and `nats=FILE` another executable. CPU time includes all threads and child processes.
Requires a C compiler, libssl-dev and, for the peers, the Debian packages nats-server and libnginx-mod-rtmp.
"""

import argparse
import asyncio
import logging
import os
import resource
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable
from contextlib import AsyncExitStack
from pathlib import Path

import structlog
from load import START_TIMEOUT_S, Result, Run, build_programs, generate_load, prefault_memory
from node import prepare_node
from peers import prepare_nats, prepare_nginx, prepare_roofline
from profiles import PROFILES, parse_profile

PREFAULTED_SIZE = 3 << 30
RELAYS = {
    "node": prepare_node,
    "node-tls": prepare_node,
    "nats": prepare_nats,
    "nats-tls": prepare_nats,
    "nginx": prepare_nginx,
    "roofline": prepare_roofline,
}
# The title, the value, and the function that selects the worst run.
COLUMNS: list[tuple[str, Callable[[Result], float], Callable[[list[float]], float]]] = [
    ("Gbit/s per core", lambda result: result.output_bytes * 8e-9 / result.cpu_s, min),
    ("CPU %", lambda result: 100 * result.cpu_s / result.duration_s, max),
    ("busiest thread %", lambda result: 100 * result.max_thread_cpu_s / result.duration_s, max),
    ("us per input frame", lambda result: 1e6 * result.cpu_s / result.input_frame_count, max),
    ("p99 ms", lambda result: result.p99_ms, max),
    ("cold p99 ms", lambda result: result.cold_p99_ms, max),
    ("probe ms", lambda result: result.max_probe_ms, max),
    ("/healthz ms", lambda result: result.max_health_ms, max),
    ("RSS MiB", lambda result: result.rss_mib, max),
    ("idle RSS MiB", lambda result: result.idle_rss_mib, max),
    ("start ms", lambda result: 1000 * result.start_s, max),
]


async def measure_relay(profile: str, relay: str, build_directory: Path, options: argparse.Namespace) -> Result:
    name, *paths = relay.split("=", 1)
    async with AsyncExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        cpus = options.relay_cpus, options.load_cpus
        run = Run(parse_profile(profile), directory, build_directory, *cpus, name.endswith("-tls"), resources)
        async with asyncio.timeout(START_TIMEOUT_S):
            await RELAYS[name](run, *paths)
        return await generate_load(run, options.warm_up, options.duration, options.probe)


def format_row(profile: str, relay: str, results: list[Result]) -> str:
    cells = [profile, relay]
    for _, get_value, select_worst in COLUMNS:
        values = [get_value(result) for result in results]
        cells.append(f"{statistics.median(values):.1f}" + (f" ({select_worst(values):.1f})" if values[1:] else ""))
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    profile_help = f"{', '.join(PROFILES)}, or CHANNELSxCHILDREN"
    parser.add_argument("--profiles", nargs="+", default=["edge", "gateway", "fan-out"], help=profile_help)
    parser.add_argument("--relays", nargs="+", default=["node", "nats", "nginx", "roofline"])
    cpus = sorted(os.sched_getaffinity(0))
    parser.add_argument("--relay-cpus", nargs="+", type=int, default=cpus[:1])
    parser.add_argument("--load-cpus", nargs="+", type=int, default=cpus[-3:], help="the publisher's, then the sinks'")
    parser.add_argument("--probe", action="store_true", help="also time the answers to a peer's probes and to /healthz")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration", type=int, default=4, help="measured seconds of each run")
    warm_up_help = "seconds; frames expire after 3, and a node has moved to huge pages after about 45"
    parser.add_argument("--warm-up", type=int, default=5, help=warm_up_help)
    options = parser.parse_args()
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    os.sched_setaffinity(0, set(cpus) - {*options.relay_cpus, *options.load_cpus} or options.load_cpus)
    results: dict[tuple[str, str], list[Result]] = defaultdict(list)
    failure_count = 0
    print(" | ".join(["profile", "relay", *(title for title, _, _ in COLUMNS)]))
    with tempfile.TemporaryDirectory() as directory, prefault_memory(PREFAULTED_SIZE):
        build_programs(Path(directory))
        for profile in options.profiles:
            for relay in options.relays * options.repeats:
                try:
                    result = asyncio.run(measure_relay(profile, relay, Path(directory), options))
                except subprocess.CalledProcessError:  # The load generator has printed the reason.
                    failure_count += 1
                    print(f"{profile} | {relay} | failed", flush=True)
                    continue
                results[profile, relay].append(result)
                print(format_row(profile, relay, [result]), flush=True)
    if options.repeats > 1:
        print(f"\nMedian (worst) of {options.repeats} runs:")
        for (profile, relay), runs in results.items():
            print(format_row(profile, relay, runs))
    if failure_count:
        sys.exit(f"{failure_count} runs failed")


if __name__ == "__main__":
    main()
