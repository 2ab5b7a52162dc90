"""Compares a live run with the simulation of its scenario: python -m benchmarks.simulator_accuracy RUN_DIRECTORY.

RUN_DIRECTORY is the output of `relaytree run SCENARIO --no-faults` at full load. Both play the same frames.
"""

from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import typer

from relaytree.planning.engine import PlanningEngine
from relaytree.planning.settings import SHARED_HOST_HOP_MARGIN_MS, PlannerSettings
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.delay import select_delay_samples
from relaytree.testbed.checker.streams import read_pairs
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.report import REPORT_FILE_NAME, Report


def main(run_directory: Path) -> None:
    history = read_run_history(run_directory)
    live = msgspec.json.decode((run_directory / REPORT_FILE_NAME).read_bytes(), type=Report)
    planner_settings = PlannerSettings(hop_margin_ms=SHARED_HOST_HOP_MARGIN_MS)
    load = live.load
    settings = SimulationSettings(
        live.duration_s, delay_check_count=1, video=load, is_steered=load.is_steered, warm_up_s=load.warm_up_s
    )
    report = simulate_scenario(history.scenario, settings, partial(PlanningEngine, settings=planner_settings))
    error = report.bill.total / live.bill.total - 1
    print(f"live run: {live.verdict}; the test bed lagged by up to {live.max_scheduling_lag_ms:.0f} ms")
    print(f"bill: live {live.bill.total:.2f}, simulated {report.bill.total:.2f} ({error:+.1%})")
    for name in ("request_count", "refusal_count", "epoch_count", "moved_branch_count"):
        print(f"{name}: live {getattr(live, name)}, simulated {getattr(report, name)}")
    samples = [select_delay_samples(pair) for pair in read_pairs(Observations(history))]
    delays_ms = 1000 * np.concatenate([each.delays_s[each.is_keyframe] for each in samples])
    (check,) = report.delay_checks
    print("median, 99th-percentile and worst keyframe delay in ms:")
    print(f"  live: {np.percentile(delays_ms, (50, 99, 100)).round().tolist()}")
    print(f"  simulated: {[check.median_keyframe_ms, check.p99_keyframe_ms, round(check.worst_ms)]}")


if __name__ == "__main__":
    typer.run(main)
