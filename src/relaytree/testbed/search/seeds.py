"""Plays many seeds in parallel."""

import contextlib
import shutil
import tempfile
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import msgspec

from relaytree.model.errors import InputError, OperationError
from relaytree.model.json_files import write_json_file
from relaytree.planning.engine import compile_kernels
from relaytree.testbed.checker.violations import SAFETY_KINDS, Kind, Violation
from relaytree.testbed.progress import ProgressListener
from relaytree.testbed.search.reduction import reduce_run
from relaytree.testbed.search.storage import store_run
from relaytree.testbed.virtual_time.launcher import VirtualRun, run_on_virtual_time

RESULT_FILE_NAME = "search.json"


class SeedResult(msgspec.Struct):
    seed: int
    violation_counts: dict[Kind, int]  # Empty if the seed passed.
    violation: Violation | None = None  # The first of a safety rule, or else the first.
    reduced_violation: Violation | None = None


class Search:
    """`directory` receives RESULT_FILE_NAME, and for each failed seed a run directory with that number as its name."""

    def __init__(
        self, draw_run: Callable[[int], VirtualRun], directory: Path, job_count: int, progress: ProgressListener
    ) -> None:
        if not (directory / RESULT_FILE_NAME).exists() and any(directory.glob("[0-9]*")):
            raise InputError(f"{directory} has files that are not part of a search; choose another output directory")
        directory.mkdir(parents=True, exist_ok=True)
        self.results: list[SeedResult] = []
        self._draw_run, self._directory, self._job_count, self._progress = draw_run, directory, job_count, progress
        self._write_results()

    def list_failures(self) -> list[SeedResult]:
        return [result for result in self.results if result.violation]

    def play_seeds(self, seeds: Sequence[int]) -> None:
        self._progress.show_status("Compiling the planner (only the first start after an installation is slow)")
        compile_kernels()
        self._progress.show_status(f"Searching: 0 of {len(seeds)} seeds")
        with _open_executor(self._job_count) as executor:
            for future in as_completed([executor.submit(self._play_seed, seed) for seed in seeds]):
                self.results.append(result := future.result())
                self._write_results()
                if result.violation:
                    self._progress.show_event(f"seed {result.seed}: {_format_violation(result.violation)}")
                counts = f"{len(self.results)} of {len(seeds)} seeds, {len(self.list_failures())} failed"
                self._progress.show_status(f"Searching: {counts}")

    def reduce_failures(self) -> None:
        """Store the reduction of each failed seed in SEED/reduced."""
        run_count, failures = 0, self.list_failures()

        def play_runs(runs: Sequence[VirtualRun]) -> list[list[Violation]]:
            nonlocal run_count
            violations = list(run_executor.map(self._play_candidate, runs))
            run_count += len(runs)
            reduced_count = sum(result.reduced_violation is not None for result in failures)
            self._progress.show_status(f"Reducing: {reduced_count} of {len(failures)} seeds, {run_count} runs")
            return violations

        def reduce_seed(result: SeedResult) -> None:
            assert result.violation is not None
            run, result.reduced_violation = reduce_run(self._draw_run(result.seed), result.violation, play_runs)
            store_run(run, directory := self._directory / str(result.seed) / "reduced")
            self._progress.show_event(f"{directory}: {_format_violation(result.reduced_violation)}")

        with _open_executor(self._job_count) as seed_executor, _open_executor(self._job_count) as run_executor:
            for _ in seed_executor.map(reduce_seed, failures):
                self._write_results()

    def _play_seed(self, seed: int) -> SeedResult:
        run, directory = self._draw_run(seed), self._directory / str(seed)
        try:
            report = run_on_virtual_time(run, directory).report
            violations, violation_counts = report.violations, report.violation_counts
        except OperationError as error:
            violations, violation_counts = [_create_abort_violation(error)], {Kind.MISSING_EVIDENCE: 1}
        if not violations:
            shutil.rmtree(directory)
            return SeedResult(seed, {})
        store_run(run, directory / "scenario")
        return SeedResult(seed, violation_counts, max(violations, key=lambda violation: violation.kind in SAFETY_KINDS))

    def _play_candidate(self, run: VirtualRun) -> list[Violation]:
        if not run.scenario.demand["viewers"].any():
            return []
        with tempfile.TemporaryDirectory(prefix="candidate-", dir=self._directory) as directory:
            try:
                return run_on_virtual_time(run, Path(directory)).report.violations
            except OperationError as error:
                return [_create_abort_violation(error)]

    def _write_results(self) -> None:
        self.results.sort(key=lambda result: result.seed)
        write_json_file(self._directory / RESULT_FILE_NAME, self.results)


@contextlib.contextmanager
def _open_executor(thread_count: int) -> Iterator[ThreadPoolExecutor]:
    """After an error or Ctrl-C, no further call starts."""
    executor = ThreadPoolExecutor(thread_count)
    try:
        yield executor
    finally:
        executor.shutdown(cancel_futures=True)


def _create_abort_violation(error: OperationError) -> Violation:
    return Violation(Kind.MISSING_EVIDENCE, 0.0, f"the run was aborted: {error}", "log.jsonl")


def _format_violation(violation: Violation) -> str:
    return f"{violation.kind} at {violation.time_s:g} s: {violation.message}"
