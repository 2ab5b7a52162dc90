"""Run many seeded schedules of the epoch log core: python -m benchmarks.epoch_log_simulation SCHEDULE_COUNT"""

import collections
import functools
import time
from concurrent.futures import ProcessPoolExecutor

import typer

from relaytree.consensus.replica import Replica
from tests.support.epoch_log_simulation import run_seed
from tests.support.weakened_replicas import WEAKENED_REPLICAS

BATCH_SIZE = 250


def run_batch(replica_class: type[Replica], seeds: range) -> tuple[collections.Counter[str], list[str]]:
    totals, failures = collections.Counter(), []
    for seed in seeds:
        try:
            simulation = run_seed(seed, replica_class)
        except AssertionError as error:
            failures.append(f"seed {seed}: {error}")
        else:
            totals["saved_epochs"] += len(simulation.checker.saved_hashes)
            totals["rollbacks"] += simulation.rollback_count
            totals["confirmed_reads"] += simulation.confirmed_read_count
            totals["log_copies"] += simulation.delivered_copy_count
            totals["live_partitions"] += simulation.live_partition_count
    return totals, failures


def main(schedule_count: int, first_seed: int = 0, worker_count: int = 4, weakened: bool = False) -> None:
    """With --weakened, run each variant that lacks one safety rule instead of the production core."""
    seeds = range(first_seed, first_seed + schedule_count)
    batches = [seeds[start : start + BATCH_SIZE] for start in range(0, schedule_count, BATCH_SIZE)]
    with ProcessPoolExecutor(worker_count) as executor:
        for replica_class in WEAKENED_REPLICAS if weakened else (Replica,):
            start_time_s = time.monotonic()
            results = list(executor.map(functools.partial(run_batch, replica_class), batches))
            totals = sum((batch_totals for batch_totals, _ in results), collections.Counter())
            failures = [failure for _, batch_failures in results for failure in batch_failures]
            summary = f"{len(failures)} of {schedule_count} schedules failed in {time.monotonic() - start_time_s:.0f} s"
            print(f"{replica_class.__name__}: {summary}; {dict(totals)}", *failures[:3], sep="\n  ", flush=True)
    raise typer.Exit(bool(failures) and not weakened)


if __name__ == "__main__":
    typer.run(main)
