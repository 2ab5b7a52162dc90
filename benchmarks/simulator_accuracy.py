"""Compares a live run with the simulation of its scenario: python -m benchmarks.simulator_accuracy RUN_DIRECTORY.

RUN_DIRECTORY is the output of `relaytree run SCENARIO --no-faults` at full load. Both use the same keyframe phases.
"""

from pathlib import Path

import msgspec
import numpy as np
import typer

from relaytree.model.plan import create_empty_plan
from relaytree.node.io.tick import MAX_TICK_S
from relaytree.planning.engine import PlanningEngine
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.delay import compute_p99, select_delay_samples
from relaytree.testbed.checker.streams import read_pairs
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.report import REPORT_FILE_NAME, Report
from relaytree.testbed.simulation.frame_delay import DelayConditions
from relaytree.testbed.simulation.simulator import SimulationSettings, Simulator

CHECK_INTERVAL_S = 10


def main(run_directory: Path) -> None:
    history = read_run_history(run_directory)
    live = msgspec.json.decode((run_directory / REPORT_FILE_NAME).read_bytes(), type=Report)
    engine, idle_delays_ms, busy_delays_ms = PlanningEngine(create_empty_plan(history.scenario.topology)), [], []
    simulator = Simulator(history.scenario, engine, SimulationSettings(live.duration_s, delay_check_count=0))

    def check_delays(time_s: float) -> None:
        if round(time_s, 3) % CHECK_INTERVAL_S == 0:
            seed = None if live.load.has_aligned_keyframes else live.load.seed
            idle_delays_ms.extend(simulator.compute_delays_ms(DelayConditions(seed)))
            busy_delays_ms.extend(simulator.compute_delays_ms(DelayConditions(seed, MAX_TICK_S)))

    report = simulator.run_scenario(check_delays)
    error = report.bill.total / live.bill.total - 1
    print(f"live run: {live.verdict}; the test bed lagged by up to {live.max_scheduling_lag_ms:.0f} ms")
    print(f"bill: live {live.bill.total:.2f}, simulated {report.bill.total:.2f} ({error:+.1%})")
    for name in ("request_count", "refusal_count", "epoch_count", "moved_branch_count"):
        print(f"{name}: live {getattr(live, name)}, simulated {getattr(report, name)}")
    samples = [select_delay_samples(pair) for pair in read_pairs(Observations(history))]
    keyframe_delays_s = [each.delays_s[each.is_keyframe] for each in samples if each.is_keyframe.any()]
    print("delay in ms of the median, 90th-percentile, 99th-percentile and worst pair:")
    for name, delays_ms in {
        "simulated": idle_delays_ms,
        "simulated, busy machine": busy_delays_ms,
        "live, median keyframe": [1000 * np.median(each) for each in keyframe_delays_s],
        "live, p99 of all frames": [1000 * compute_p99(each.delays_s) for each in samples],
        "live, p99 of keyframes": [1000 * compute_p99(each) for each in keyframe_delays_s],
    }.items():
        print(f"  {name}: {np.percentile(delays_ms, (50, 90, 99, 100)).round().tolist()}")


if __name__ == "__main__":
    typer.run(main)
