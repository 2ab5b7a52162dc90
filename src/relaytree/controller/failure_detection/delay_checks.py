"""Probes the trunks and links for which the plan allows a measured delay, because no stream may be left to measure it.

A probe's timeout covers only the declared delay, so a success shows a heal. Sans-I/O.
"""

import math
from collections.abc import Callable, Set
from itertools import islice

from relaytree.controller.failure_detection.probe_router import ProbeState
from relaytree.controller.timing import PROBE_ROUND_INTERVAL_S
from relaytree.model.control_messages import ProbeOutcome
from relaytree.planning.result import DelayedPath

MAX_PROBES_PER_ROUND = 10


class DelayChecks:
    """Probes of one path overlap, because those before the heal take their whole timeout."""

    def __init__(self, start_probe: Callable[[DelayedPath, float], ProbeState | None]) -> None:
        self._start_probe = start_probe
        self._probes: dict[DelayedPath, list[ProbeState]] = {}  # The path that was probed last comes last.
        self._results: dict[DelayedPath, bool] = {}
        self._next_round_time_s = -math.inf

    def check_paths(self, paths: Set[DelayedPath], now_s: float) -> dict[DelayedPath, bool]:
        """Advance the probes of `paths`. Return whether the latest answered one of each had the declared delay."""
        self._probes = {path: [] for path in sorted(paths - self._probes.keys())} | {
            path: probes for path, probes in self._probes.items() if path in paths
        }
        self._results = {path: is_fast for path, is_fast in self._results.items() if path in paths}
        for path, probes in self._probes.items():
            for probe in [probe for probe in probes if probe.is_complete]:
                probes.remove(probe)
                if probe.outcome == ProbeOutcome.SUCCESS:
                    self._results[path] = True
                    probes.clear()  # The earlier ones among them are outdated.
                    break
                if probe.outcome == ProbeOutcome.FAILURE:
                    self._results[path] = False
        if paths and now_s >= self._next_round_time_s:
            self._next_round_time_s = now_s + PROBE_ROUND_INTERVAL_S
            for path in list(islice(self._probes, MAX_PROBES_PER_ROUND)):
                self._probes[path] = [*self._probes.pop(path), *filter(None, [self._start_probe(path, now_s)])]
        return self._results
