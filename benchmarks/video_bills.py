"""Prints the bill over its lower bound for real video: python -m benchmarks.video_bills DATA_DIRECTORY [NAME ...].

DATA_DIRECTORY has traces in frames/ and frames_x264/, and backbones in topologies/. A NAME selects the cases that
contain it, such as `bill/`, `correlated/` or `steered/`. Each case is a `relaytree simulate` with default settings.
"""

import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Annotated, Any

import msgspec
import numpy as np
import typer

from benchmarks.ladders import RENDITION_COUNT, generate_ladder_scenario
from benchmarks.unseen_scenarios import create_scenario
from relaytree.model.scenario import Scenario
from relaytree.planning.engine import compile_kernels
from relaytree.testbed.bill_model.report import Outage, SimulationReport
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, ScenarioParameters, generate_scenario
from relaytree.testbed.video.settings import VideoKind, VideoSettings

VBR_TRACES, MIXED_TRACES = "frames/*", "frames*/*"
ONSET_S = 60.0
ONSET = {"correlation_start_s": ONSET_S}
OUTAGE = {"outage_start_s": 180.0, "outage_duration_s": 20.0}  # In the kick-off.


@dataclass(frozen=True)
class Case:
    content: str = VBR_TRACES  # A VideoKind, or a pattern of trace files.
    scenario: str = "curlew"  # A built-in name, `curlew-40min`, `ladders` or a backbone.
    seed: int = 1
    video: dict[str, Any] = field(default_factory=dict)  # Fields of VideoSettings.
    settings: dict[str, Any] = field(default_factory=dict)  # Fields of SimulationSettings.
    start_s: float = 0.0  # Of the interval whose bill is reported.


CASES = {
    "bill/vbr-traces": Case(),
    "bill/capped-vbr-trace": Case("frames_x264/x264_capped_vbr*"),
    "bill/cbr-trace": Case("frames_x264/x264_cbr*"),
    "bill/periodic": Case("periodic"),
    "bill/generated-vbr": Case("vbr"),
    "bill/generated-cbr": Case("cbr"),
    "bill/curlew-300": Case(scenario="curlew-300"),
    "unseen/seed-7": Case(seed=7),
    "unseen/seed-8-mixed": Case(MIXED_TRACES, seed=8),
    "unseen/germany50-mixed": Case(MIXED_TRACES, "sndlib-germany50", 9),
    "unseen/janos-us-ca": Case(scenario="sndlib-janos-us-ca", seed=10),
    **{
        f"outage/{name}-{seed}": replace(case, seed=seed, settings={**case.settings, **OUTAGE})
        for name, case in {
            "seed": Case(),
            "steered": Case(settings={"is_steered": True}),
            "periodic": Case("periodic"),
            "programs": Case(scenario="ladders", video={"channels_per_feed": RENDITION_COUNT}),
            "curlew-300": Case(scenario="curlew-300"),
        }.items()
        for seed in (201, 202, 203)
    },
    "outage/x264": Case("frames_x264/*", seed=137, settings=OUTAGE),
    "outage/germany50": Case(MIXED_TRACES, "sndlib-germany50", 9, settings=OUTAGE),
    "outage/janos-us-ca": Case(scenario="sndlib-janos-us-ca", seed=10, settings=OUTAGE),
    "correlated/feeds-of-4": Case(video={"channels_per_feed": 4, **ONSET}),
    "correlated/feeds-of-20": Case(video={"channels_per_feed": 20, **ONSET}),
    "correlated/aligned-keyframes": Case(video={"has_aligned_keyframes": True, **ONSET}),
    "correlated/start-at-120%": Case(video={"bitrate_factor": 1.2}, settings={"stream_age_s": 1.0}),
    "steered/periodic": Case("periodic", settings={"is_steered": True}),
    "steered/vbr-traces": Case(settings={"is_steered": True}),
    "steered/outage-periodic": Case("periodic", settings={"is_steered": True, "outage_start_s": 180.0}),
    "steered/outage-vbr-traces": Case(settings={"is_steered": True, "outage_start_s": 180.0}),
    "steered/minutes-30-to-40": Case("periodic", "curlew-40min", 2, settings={"is_steered": True}, start_s=1800.0),
}
HEADERS = (
    *("bill", "/ bound", "refused", "unprotected", "late pairs", "seconds with a late frame", "worst delay, ms"),
    *("waiting viewers", "epochs/s", "moved per full plan", "changes/min", "in 1 Gbit/s steps", "trunks"),
    *("overloaded links", "joins that wait for the outage's end", "pairs without a repair after it"),
)


def load_case_scenario(data_directory: Path, case: Case) -> Scenario:
    if case.scenario == "ladders":
        return generate_ladder_scenario(case.seed)
    parameters = {**SCENARIO_PARAMETERS, "curlew-40min": ScenarioParameters(duration_s=2400)}.get(case.scenario)
    if parameters is None:
        return create_scenario(data_directory, case.scenario, case.seed, ScenarioParameters.duration_s)
    return generate_scenario(parameters, case.seed)


def simulate_case(data_directory: Path, case: Case, duration_s: float | None) -> SimulationReport:
    scenario, is_generated = load_case_scenario(data_directory, case), case.content in list(VideoKind)
    with tempfile.TemporaryDirectory() as trace_directory:
        for path in data_directory.resolve().glob(case.content):
            (Path(trace_directory) / path.name).symlink_to(path)
        content = {"kind": VideoKind(case.content)} if is_generated else {"trace_directory": trace_directory}
        video = VideoSettings(seed=case.seed, **content, **case.video)
        duration_s = duration_s or scenario.duration_s
        settings = SimulationSettings(duration_s, delay_check_count=round(duration_s), video=video, **case.settings)
        return simulate_scenario(scenario, settings)


def format_late_seconds(report: SimulationReport) -> str:
    seconds = [str(second) for second, check in enumerate(report.delay_checks) if check.late_frame_count]
    return f"{len(seconds)}: {' '.join(seconds[:8])}" if seconds else "0"


def format_row(name: str, report: SimulationReport) -> str:
    start_s, outage = CASES[name].start_s, report.outage or Outage(0.0, 0.0)
    bill = np.mean([each.bill for each in report.samples if each.time_s >= start_s]) if start_s else report.bill.total
    values = (
        *(f"{bill:,.0f}", f"{bill / report.reference_bound:.3f}", f"{report.refusal_count:,}"),
        *(f"{report.max_unprotected_pair_count:,}", f"{report.late_pair_count:,}", format_late_seconds(report)),
        *(f"{report.worst_delay_ms:.0f}", f"{report.max_waiting_viewer_count:,}"),
        f"{report.epoch_count / report.duration_s:.1f}",
        f"{max(plan.moved_fraction for plan in report.full_plans):.2%}",
        *(f"{report.reservation_changes_per_minute:,.0f}", f"{report.stepped_bill:,.0f}", report.trunk_count),
        *(report.overloaded_link_count, outage.join_count - outage.served_join_count, outage.unrepaired_pair_count),
    )
    return f"| {name} | {' | '.join(map(str, values))} |"


def main(
    data_directory: Path,
    names: Annotated[list[str] | None, typer.Argument()] = None,
    duration: Annotated[float | None, typer.Option(show_default="the whole scenario")] = None,
    jobs: int = 4,
    output_directory: Annotated[Path | None, typer.Option(help="Receives each case's report as JSON.")] = None,
) -> None:
    compile_kernels()
    print(f"| case | {' | '.join(HEADERS)} |\n| --- |{' ---: |' * len(HEADERS)}")
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as executor:
        futures = {
            name: executor.submit(simulate_case, data_directory, case, duration)
            for name, case in CASES.items()
            if not names or any(part in name for part in names)
        }
        for name, future in futures.items():
            print(format_row(name, future.result()), flush=True)
            if output_directory is not None:
                (path := output_directory / f"{name}.json").parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(msgspec.json.encode(future.result(), enc_hook=np.generic.item))


if __name__ == "__main__":
    typer.run(main)
