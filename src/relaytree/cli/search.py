"""`relaytree search`."""

from collections import Counter
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from relaytree.model.errors import InputError
from relaytree.runtime.limits import count_available_cpus
from relaytree.testbed.progress import Progress
from relaytree.testbed.search.runs import FEATURES, draw_run, select_excluded_features
from relaytree.testbed.search.seeds import Search
from relaytree.testbed.search.storage import OPTIONS_FILE_NAME

_MAX_DURATION_S = 3600
_FEATURE_LIST = "; ".join(f"{group} ({', '.join(names)})" for group, names in FEATURES.items())


def command(
    output_directory: Annotated[Path, typer.Option(file_okay=False, help="Receives search.json and each failed run.")],
    first_seed: Annotated[int, typer.Option(min=0, max=1 << 31)] = 1,
    seed_count: Annotated[int, typer.Option(min=1, max=100_000)] = 20,
    duration: Annotated[float, typer.Option(help="Seconds of demand that each seed plays.")] = 30,
    only: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help="Draw only these faults and operations. Repeatable.")
    ] = None,
    exclude: Annotated[
        list[str] | None, typer.Option(metavar="NAME", help=f"Never draw these. Repeatable: {_FEATURE_LIST}.")
    ] = None,
    reduce: Annotated[bool, typer.Option("--reduce", help="Reduce each failed seed to a small scenario.")] = False,
    job_count: Annotated[int | None, typer.Option(min=1, help="Parallel runs.", show_default="one per CPU")] = None,
) -> None:
    """Play random networks, faults and operations on virtual time, and check every promise."""
    if not 1 <= duration <= _MAX_DURATION_S:
        raise InputError(f"--duration is {duration:g}; expected 1 to {_MAX_DURATION_S} seconds")
    excluded_features = select_excluded_features(only or (), exclude or ())
    draw_seed = partial(draw_run, duration_s=duration, excluded_features=excluded_features)
    with Progress() as progress:
        search = Search(draw_seed, output_directory, job_count or count_available_cpus(), progress)
        search.play_seeds(range(first_seed, first_seed + seed_count))
        if reduce:
            search.reduce_failures()
    failures = search.list_failures()
    print(f"{len(failures)} of {seed_count} seeds failed.")
    for kind, _ in Counter(kind for result in failures for kind in result.violation_counts).most_common():
        print(f"  {kind}: {' '.join(str(result.seed) for result in failures if kind in result.violation_counts)}")
    if failures:
        scenario = output_directory / "SEED" / ("reduced" if reduce else "scenario")
        print(f"To repeat one: relaytree run {scenario} $(cat {scenario / OPTIONS_FILE_NAME}) --output-directory run")
        raise typer.Exit(1)
