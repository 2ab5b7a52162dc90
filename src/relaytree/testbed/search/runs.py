"""The run that a seed stands for."""

import random
from collections.abc import Collection
from typing import get_args

import numpy as np

from relaytree.model.errors import InputError
from relaytree.model.scenario import FaultAction, OperationAction, Scenario
from relaytree.testbed.faults.random_schedule import generate_faults
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.run import RunSettings
from relaytree.testbed.scenarios.demand import generate_demand
from relaytree.testbed.scenarios.locations import METROS
from relaytree.testbed.scenarios.parameters import ScenarioParameters
from relaytree.testbed.search.operations import draw_operations
from relaytree.testbed.search.topologies import SHAPES, draw_topology
from relaytree.testbed.video.settings import VideoKind
from relaytree.testbed.virtual_time.conditions import Conditions
from relaytree.testbed.virtual_time.launcher import VirtualRun

_TRAIT_PROBABILITIES = {
    "backup_origins": 0.6,
    "long_trunks": 0.4,
    "full_trunks": 0.4,
    "vbr": 0.5,
    "steering": 0.25,
    "slow_start": 0.3,
    "jitter": 0.3,
    "clock_offsets": 0.4,
    "slow_cpu": 0.15,
}
# What a seed can draw, by the name of its group.
FEATURES: dict[str, tuple[str, ...]] = {
    "faults": get_args(FaultAction),
    "operations": get_args(OperationAction),
    "shapes": SHAPES,
    "traits": tuple(_TRAIT_PROBABILITIES),
}
_FAULT_INTERVALS_S = (3.0, 6.0, 12.0)
_JITTERS_MS, _CLOCK_OFFSETS_MS, _CPU_TIME_SCALES = (2.0, 5.0, 20.0), (20.0, 300.0, 3000.0), (3.0, 8.0)


def select_excluded_features(only: Collection[str], exclude: Collection[str]) -> frozenset[str]:
    """Both hold names of features or groups. `only` excludes the faults and operations that it does not name."""

    def expand_groups(option: str, names: Collection[str], groups: Collection[str]) -> set[str]:
        known_names = [name for group in groups for name in (group, *FEATURES[group])]
        if unknown_names := set(names).difference(known_names):
            raise InputError(f"{option} is {min(unknown_names)!r}; expected one of {', '.join(known_names)}")
        return {feature for name in names for feature in FEATURES.get(name, [name])}

    excluded_features = expand_groups("--exclude", exclude, FEATURES)
    if actions := expand_groups("--only", only, ("faults", "operations")):
        excluded_features |= {*FEATURES["faults"], *FEATURES["operations"]} - actions
    if excluded_features.issuperset(SHAPES):
        raise InputError(f"--exclude leaves no shape; expected at least one of {', '.join(SHAPES)}")
    return frozenset(excluded_features)


def draw_run(seed: int, duration_s: float, excluded_features: frozenset[str] = frozenset()) -> VirtualRun:
    """Each part has its own generator, so that the exclusion of a feature changes little else."""
    rng = random.Random(f"traits {seed}")
    traits = {trait for trait, probability in _TRAIT_PROBABILITIES.items() if rng.random() < probability}
    traits -= excluded_features
    jitter_ms, clock_offset_ms, cpu_time_scale, fault_interval_s = map(
        rng.choice, (_JITTERS_MS, _CLOCK_OFFSETS_MS, _CPU_TIME_SCALES, _FAULT_INTERVALS_S)
    )
    shape = rng.choice([shape for shape in SHAPES if shape not in excluded_features])
    topology = draw_topology(shape, traits, random.Random(f"topology {seed}"))
    edge_sites = [node.site for node in topology.nodes if node.role == "edge"]
    parameters = ScenarioParameters(
        channel_count=len(topology.channels),
        viewer_count=3 * len(edge_sites),
        duration_s=round(duration_s),
        mean_session_duration_s=60,
        flash_start_s=rng.uniform(0, duration_s / 2),
        flash_ramp_s=rng.uniform(1, 10),
        flash_initial_viewers=2,
        flash_peak_viewers=40,
        flash_edge_count=len(edge_sites),
    )
    demand = generate_demand(parameters, topology, METROS[: len(set(edge_sites))], np.random.default_rng(seed))
    has_faults = not excluded_features.issuperset(FEATURES["faults"])
    faults = generate_faults(topology, duration_s, seed, fault_interval_s, excluded_features) if has_faults else ()
    operations = draw_operations(topology, duration_s, excluded_features, random.Random(f"operations {seed}"))
    video_kind = VideoKind.VBR if "vbr" in traits else VideoKind.PERIODIC
    conditions = Conditions(
        has_slow_start="slow_start" in traits,
        jitter_ms=jitter_ms if "jitter" in traits else 0.0,
        clock_offset_ms=clock_offset_ms if "clock_offsets" in traits else 0.0,
        cpu_time_scale=cpu_time_scale if "slow_cpu" in traits else 1.0,
    )
    settings = RunSettings(duration_s, LoadSettings(kind=video_kind, seed=seed, is_steered="steering" in traits))
    return VirtualRun(Scenario(topology, demand, faults, operations), settings, conditions)
