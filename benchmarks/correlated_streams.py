"""Play streams that become correlated, or exceed their declaration, on a local cluster with a chain of three sites.

    python -m benchmarks.correlated_streams OUTPUT_DIRECTORY [--case NAME] [--video vbr] [--duration 600]

The exit status is 0 if no frame that was sent over 4 s after the change is late or lost, and no stream ends.
"""

import argparse
import asyncio
from pathlib import Path

import numpy as np

from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.delay import select_delay_samples
from relaytree.testbed.checker.streams import read_pairs
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.progress import Progress
from relaytree.testbed.report import create_report
from relaytree.testbed.run import RunSettings, record_run
from relaytree.testbed.video.settings import VideoKind

CHANGE_TIME_S, RECOVERY_LIMIT_S = 10.0, 4.0
SITE_COUNT, CHANNEL_COUNT = 3, 48
CASES = {
    "independent": {},
    "aligned": {"has_aligned_keyframes": True, "correlation_start_s": CHANGE_TIME_S},
    "feeds-of-4": {"channels_per_feed": 4, "correlation_start_s": CHANGE_TIME_S},
    "one-feed": {"channels_per_feed": CHANNEL_COUNT, "correlation_start_s": CHANGE_TIME_S},
    "above-declaration": {"bitrate_factor": 1.2},
}


def create_scenario() -> Scenario:
    """Each site has two edges, and one of them watches each channel."""
    site_indexes = range(1, SITE_COUNT + 1)
    edges = [Node(f"edge-{site}-{index}", site, "edge", 10_000) for site in site_indexes for index in range(2)]
    topology = Topology(
        tuple(Site(f"site-{index}", 0.5, 0.01) for index in range(SITE_COUNT + 1)),
        (Node("origin", 0, "origin", 10_000), *edges),
        tuple(Trunk(site - 1, site, 15.0, 0.1, 10_000) for site in site_indexes),
        tuple(Channel(f"channel-{index}", 0, 2000, 25, 2, 8) for index in range(CHANNEL_COUNT)),
    )
    demand = np.zeros(SITE_COUNT * CHANNEL_COUNT, DEMAND_DTYPE)
    sites, demand["channel"] = np.divmod(np.arange(len(demand)), CHANNEL_COUNT)
    demand["edge"], demand["viewers"] = 1 + 2 * sites + (demand["channel"] >> sites) % 2, 1
    return Scenario(topology, demand)


def evaluate_run(directory: Path) -> bool:
    report, observations = create_report(directory), Observations(read_run_history(directory))
    start_time_s, late_times_s, first_time_s = observations.manifest.start_time_s, [], np.inf
    for pair in read_pairs(observations):
        delays_s, receive_times_s, _ = select_delay_samples(pair)
        send_times_s = receive_times_s - delays_s - start_time_s
        first_time_s = send_times_s.min(initial=first_time_s)
        late_times_s += send_times_s[delays_s >= pair.delay_bound_s].tolist()
    late_ages_s = np.array(late_times_s) - (observations.manifest.load.correlation_start_s or first_time_s)
    overdue_count = np.count_nonzero(late_ages_s > RECOVERY_LIMIT_S)
    print(
        f"{directory.name}: {len(late_ages_s)} of {report.frame_count} frames late, {overdue_count} of them after "
        f"{RECOVERY_LIMIT_S:g} s, the last after {late_ages_s.max(initial=0):.1f} s; {report.gap_frame_count} lost; "
        f"{report.retry_count} retries; worst p99 {report.worst_p99_delay_ms:.0f} ms, of keyframes "
        f"{report.worst_keyframe_p99_delay_ms:.0f} ms; bill / bound in the last 10 s "
        f"{np.mean(report.time_series.bill[-10:]) / report.lower_bound:.2f}; {report.epoch_count} epochs",
        flush=True,
    )
    return not (overdue_count or report.gap_frame_count or report.retry_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--case", choices=CASES, action="append", help="default: all")
    parser.add_argument("--video", type=VideoKind, choices=VideoKind, default=VideoKind.VBR)
    parser.add_argument("--frame-traces", metavar="DIR", help="as in `relaytree run`")
    parser.add_argument("--duration", type=float, default=600)
    parser.add_argument("--seed", type=int, default=1)
    arguments, results = parser.parse_args(), []
    for name in arguments.case or CASES:
        video = {"kind": arguments.video, "trace_directory": arguments.frame_traces, "seed": arguments.seed}
        settings = RunSettings(arguments.duration, LoadSettings(**video, **CASES[name]))
        with Progress() as progress:
            asyncio.run(record_run(create_scenario(), arguments.output_directory / name, settings, progress))
        results.append(evaluate_run(arguments.output_directory / name))
    raise SystemExit(not all(results))


if __name__ == "__main__":
    main()
