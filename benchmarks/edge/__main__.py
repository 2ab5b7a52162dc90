"""One edge with --data-tls --http-tls, and viewers of 4 Mbit/s: python -m benchmarks.edge COMMAND

The measured server gets the first CPUs of the affinity mask, and all other processes get the rest.
"""

import asyncio
import itertools
import os
import statistics
import subprocess
import time
from collections import defaultdict
from typing import Annotated

import psutil
import typer
import uvloop

from benchmarks.edge.harness import draw_channels, format_usage, measure_cpu, open_harness
from benchmarks.edge.servers import Nats, Nginx
from relaytree.runtime.limits import raise_descriptor_limit

CPUS = sorted(os.sched_getaffinity(0))
PEER_TYPES = {"nats": Nats, "nginx": Nginx}
ARRIVALS_PER_S = 150  # While one core also serves the earlier viewers.

application = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@application.command("per-core")
def compare_servers(
    cases: Annotated[list[str], typer.Argument(help="SERVER:VIEWERS, with the server worker, node, nats or nginx.")],
    channels: int = 60,
    repeats: int = 3,
    duration: float = 6,
) -> None:
    """Viewers on one core, alternately. `worker` has the relay process on another core; `node` is a single process.

    `node=DIRECTORY` and `worker=DIRECTORY` measure another source tree.
    The peers require the Debian packages nats-server, nginx, libnginx-mod-rtmp and libnginx-mod-stream.
    """
    results = defaultdict(list)
    for case in repeats * cases:
        server, viewer_count = case.rsplit(":", 1)
        results[case].append(uvloop.run(_measure_one_core(server, int(viewer_count), channels, duration)))
    for case, rows in results.items():
        cells = (
            f"{statistics.median(each):.0f} ({min(each):.0f} to {max(each):.0f})" for each in zip(*rows, strict=True)
        )
        print("{}: at full rate {}, per core of CPU time {}, p99 delay {} ms".format(case, *cells))


async def _measure_one_core(name: str, viewer_count: int, channel_count: int, duration_s: float) -> tuple[float, ...]:
    name, _, source_directory = name.partition("=")
    async with open_harness(CPUS[1:]) as harness:
        deployment, audience = harness.deployment, await harness.create_audience(2)
        await harness.create_cluster(channel_count)
        if name in PEER_TYPES:
            server = PEER_TYPES[name]((deployment.host, 9500))
            identity_path = deployment.config_directory / "processes/edge/identity.pem"
            with harness.pin_to(CPUS[:1]):
                process = psutil.Popen(
                    server.write_configuration(deployment.directory, identity_path), stderr=subprocess.DEVNULL
                )
            harness.stack.callback(process.kill)
            await harness.start_publisher(server, range(channel_count))
        else:
            options = {"node": [], "worker": ["--viewer-workers=1"]}[name]
            process = await harness.start_cluster(CPUS[:1], *options, source_directory=source_directory)
            server = harness.get_server("edge")
            await harness.publish_to_origins()
        await asyncio.sleep(2)
        ramp_s = viewer_count / ARRIVALS_PER_S
        requests = [server.create_request(channel) for channel in draw_channels(viewer_count, channel_count)]
        start_time_s = time.monotonic() + ramp_s + 3
        audience.start_viewers(requests, ramp_s, ramp_s + 3, duration_s + 1, should_retry=True)
        relay_viewer_count = 0
        if name == "worker":
            while not process.children():
                await asyncio.sleep(0.01)
            process.cpu_affinity(CPUS[1:])
        await asyncio.sleep(start_time_s - time.monotonic())
        cores = await measure_cpu(process, duration_s)
        usage = format_usage(process, cores)
        if name == "worker":
            status = await deployment.fetch_document("edge", "/v1/status")
            relay_viewer_count = status["subscription_count"] - status["viewer_workers"][0]["subscription_count"]
        await audience.collect_outcomes()
        interval = start_time_s, start_time_s + duration_s
        print(f"{name}: {audience.format_answers()}; {audience.format_delays(*interval)}; {usage}", flush=True)
        served_count = max(audience.count_served() - relay_viewer_count, 0)
        return served_count, served_count / cores[-1], audience.compute_delays_ms(*interval)[1]


@application.command("steps")
def measure_load_steps(
    step_viewers: int = 1000, steps: int = 6, step_duration: float = 5, channels: int = 60, cores: int = 2
) -> None:
    """Add viewers in steps, each at once, beyond what the edge carries. Refused viewers retry every 0.2 s."""
    uvloop.run(_measure_load_steps(step_viewers, steps, step_duration, channels, cores))


async def _measure_load_steps(
    viewer_count: int, step_count: int, duration_s: float, channel_count: int, core_count: int
) -> None:
    async with open_harness(CPUS[core_count:]) as harness:
        await harness.create_cluster(channel_count)
        process = await harness.start_cluster(CPUS[:core_count])
        await harness.publish_to_origins()
        requests = list(map(harness.get_server("edge").create_request, draw_channels(viewer_count, channel_count)))
        audiences, phases = [await harness.create_audience(1, niceness=10) for _ in range(step_count)], []
        for index, audience in enumerate(audiences):
            start_time_s, remaining_s = time.monotonic(), (step_count - index) * duration_s
            audience.start_viewers(requests, 0, remaining_s, duration_s, should_retry=True)
            phases.append((format_usage(process, await measure_cpu(process, duration_s)), start_time_s))
        await asyncio.gather(*(audience.collect_outcomes() for audience in audiences))
        print(await harness.describe_errors("edge"))
        for audience, (usage, start_time_s) in zip(audiences, phases, strict=True):
            delays = audiences[0].format_delays(start_time_s, start_time_s + duration_s)
            print(f"{audience.format_answers()}; {usage}; first step's {delays}")


@application.command("full")
def measure_full_edge(
    viewers: int = 2100,
    channels: int = 400,
    moved_viewers: Annotated[int, typer.Option(help="A dead neighbour's viewers, which then resume at once.")] = 2100,
    new_channels: Annotated[int, typer.Option(help="The channels that only the moved viewers watch.")] = 0,
    children: int = 40,
    child_channels: Annotated[int, typer.Option(help="The channels that the edge relays to each child.")] = 40,
    cores: int = 8,
    duration: float = 10,
) -> None:
    """An edge with viewers and relay duty, which then takes more viewers. Refused viewers retry every 0.2 s."""
    uvloop.run(
        _measure_full_edge(viewers, channels, moved_viewers, new_channels, children, child_channels, cores, duration)
    )


async def _measure_full_edge(
    viewer_count: int,
    channel_count: int,
    moved_count: int,
    new_channel_count: int,
    child_count: int,
    child_channel_count: int,
    core_count: int,
    duration_s: float,
) -> None:
    ramp_s, warm_up_s = 8, 14
    async with open_harness(CPUS[core_count:]) as harness:
        # As on curlew's busiest edges, half as many channels are relayed as watched, and half of those have no viewer.
        relayed_channels = range(channel_count * 3 // 4, channel_count * 5 // 4 if child_count else channel_count)
        await harness.create_cluster(max(relayed_channels.stop, channel_count + new_channel_count), child_count)
        process = await harness.start_cluster(CPUS[:core_count])
        await harness.publish_to_origins()
        server, mover_count = harness.get_server("edge"), min(len(CPUS) - core_count, 8)
        earlier, relayed = await harness.create_audience(2), await harness.create_audience(2)
        moved = await harness.create_audience(mover_count, niceness=10)  # Its handshakes must not delay the origins.
        requests = [server.create_request(channel) for channel in draw_channels(viewer_count, channel_count)]
        child_servers, channel_cycle = map(harness.get_server, harness.children), itertools.cycle(relayed_channels)
        child_requests = [
            each.create_request(next(channel_cycle)) for each in child_servers for _ in range(child_channel_count)
        ]
        earlier.start_viewers(requests, ramp_s, warm_up_s, 2 * duration_s + 4, should_retry=True)
        relayed.start_viewers(child_requests, ramp_s / 2, warm_up_s, 2 * duration_s + 4, should_retry=True)
        await asyncio.sleep(warm_up_s)
        phases = []

        async def measure_phase(title: str, phase_duration_s: float) -> None:
            start_time_s = time.monotonic()
            usage = format_usage(process, await measure_cpu(process, phase_duration_s))
            phases.append((f"{title}: {usage}", start_time_s, time.monotonic()))

        await measure_phase("before", duration_s)
        statuses = await asyncio.gather(
            *(harness.deployment.fetch_document(each, "/v1/status") for each in harness.origins)
        )
        sequences = {name: each["last_sequence"] for status in statuses for name, each in status["publishers"].items()}
        moved_channels = draw_channels(moved_count, channel_count + new_channel_count, 2)
        requests = [server.create_request(each, f"&after={sequences[f'c{each}']}") for each in moved_channels]
        await asyncio.sleep(0.3)  # The viewers notice the failure.
        moved.start_viewers(requests, 0, 3, duration_s + 0.5, should_retry=True)
        print(f"{moved_count} viewers resume at monotonic time {time.monotonic():.2f}")
        await measure_phase("first 2 s", 2)
        await measure_phase("after", duration_s)
        print(await harness.describe_errors("edge"))
        audiences = {"earlier": earlier, "relayed": relayed, "moved": moved}
        for name, audience in audiences.items():
            await audience.collect_outcomes()
            print(f"{name}: {audience.format_answers()}")
        for title, *interval in phases:
            delays = (f"{name} {each.compute_delays_ms(*interval)[1]:.0f}" for name, each in audiences.items())
            print(f"{title}; p99 delay in ms: {', '.join(delays)}")


if __name__ == "__main__":
    raise_descriptor_limit()
    application()
