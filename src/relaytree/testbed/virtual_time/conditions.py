"""The machines and the network of a run on virtual time."""

import math
from dataclasses import dataclass

from relaytree.model.errors import InputError


@dataclass(frozen=True)
class Conditions:
    """The defaults match a local cluster of real processes. The load's seed draws all random values."""

    has_slow_start: bool = False  # Overlay links begin with a small congestion window, also after an idle period.
    jitter_ms: float = 0.0  # Each packet between two processes of the cluster takes up to this much longer.
    clock_offset_ms: float = 0.0  # Each process's wall clock is wrong by up to this much, in either direction.
    cpu_time_scale: float = 1.0  # Multiplies the CPU time of the cluster's processes.
    core_count: int = 0  # All nodes share this many cores. With 0, each has its own.
    message_cpu_time_us: float = 0.0  # For each link message that the interpreter handles. Real nodes take about 30.

    def __post_init__(self) -> None:
        for name in ("jitter_ms", "clock_offset_ms", "message_cpu_time_us"):
            if not 0 <= getattr(self, name) < math.inf:
                raise InputError(f"{name} is {getattr(self, name)}; expected a finite number of at least 0")
        if self.core_count < 0:
            raise InputError(f"core_count is {self.core_count}; expected at least 0")
        if not 0.01 <= self.cpu_time_scale <= 1000:
            raise InputError(f"cpu_time_scale is {self.cpu_time_scale}; expected a number from 0.01 to 1000")
