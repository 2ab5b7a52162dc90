"""The commands `run`, `verify` and `mutate`."""

import argparse
import json
import sys
from pathlib import Path

from .mutations import check_mutations
from .record import read_record
from .report import create_report, print_report
from .run import record_run


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.independent_check")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a run in a new directory and check it")
    run.add_argument("scenario", type=Path, help="a scenario directory")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--duration", type=float, default=120, help="seconds into which the demand is compressed")
    run.add_argument("--fault-interval", type=float, default=5, help="mean seconds between faults; 0 for no faults")
    run.add_argument("--load-share", type=float, default=1, help="share of the initial frames per second to play")
    run.add_argument("--aligned-keyframes", action="store_true")
    run.add_argument("--video", choices=("periodic", "vbr"), default="vbr")
    run.add_argument("--frame-traces", type=Path, help="a directory of CSV files with size_bytes and keyframe")
    run.add_argument("--steered-share", type=float, default=0.5, help="share of the viewers that ask at /v1/watch")
    run.add_argument("--backup-share", type=float, default=0.5, help="share of the channels that get a backup origin")
    run.add_argument("--no-slowdowns", action="store_true", help="play no slow or throttle fault")
    verify = commands.add_parser("verify", help="check a recorded run again")
    mutate = commands.add_parser("mutate", help="insert each kind of violation into a record and expect its detection")
    for command in (run, verify, mutate):
        command.add_argument("directory", type=Path)
    return parser.parse_args()


def run_command(options: argparse.Namespace) -> bool:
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
