"""The commands `run`, `host`, `verify` and `mutate`."""

import argparse
import asyncio
import json
import sys
from pathlib import Path

from .host import record_host
from .mutations import check_mutations
from .record import read_record
from .report import create_report, print_report
from .run import record_run


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.independent_check")
    commands = parser.add_subparsers(dest="command", required=True)
    workload = argparse.ArgumentParser(add_help=False)
    workload.add_argument("scenario", type=Path, help="a scenario directory")
    workload.add_argument("--seed", type=int, default=1)
    workload.add_argument("--duration", type=float, default=120, help="seconds into which the demand is compressed")
    workload.add_argument(
        "--fault-interval", type=float, default=5, help="mean seconds between faults; 0 for no faults"
    )
    workload.add_argument("--load-share", type=float, default=1, help="share of the initial frames per second to play")
    workload.add_argument("--aligned-keyframes", action="store_true")
    workload.add_argument("--video", choices=("periodic", "vbr"), default="vbr")
    workload.add_argument("--frame-traces", type=Path, help="a directory of CSV files with size_bytes and keyframe")
    workload.add_argument("--steered-share", type=float, default=0.5, help="share of the viewers that ask at /v1/watch")
    workload.add_argument("--no-slowdowns", action="store_true", help="play no slow or throttle fault")
    run = commands.add_parser("run", parents=[workload], help="record a run in a new directory and check it")
    run.add_argument("--backup-share", type=float, default=0.5, help="share of the channels that get a backup origin")
    host = commands.add_parser("host", parents=[workload], help="record one machine's part of a run on several")
    host.add_argument("--host", required=True, help="this machine's name in the addresses of the processes")
    host.add_argument("--config-directory", type=Path, required=True, help="the output of `relaytree init`")
    host.add_argument("--start-time", type=float, required=True, help="a Unix time at which the cluster will be ready")
    host.add_argument("--clock-offset-ms", type=int, choices=range(1, 51), default=5, metavar="1..50")
    verify = commands.add_parser("verify", help="check a recorded run again")
    mutate = commands.add_parser("mutate", help="insert each kind of violation into a record and expect its detection")
    for command in (run, host, verify, mutate):
        command.add_argument("directory", type=Path)
    return parser.parse_args()


def run_command(options: argparse.Namespace) -> bool:
    if options.command == "host":
        asyncio.run(record_host(options))
        return True
    if options.command == "run":
        record_run(options)
    if options.command == "mutate":
        return check_mutations(read_record(options.directory))
    report = create_report(read_record(options.directory))
    (options.directory / "report.json").write_text(json.dumps(report, indent=1))
    print_report(report)
    return report["verdict"] == "passed"


if __name__ == "__main__":
    sys.exit(0 if run_command(parse_options()) else 1)
