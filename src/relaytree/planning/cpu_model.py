"""What a node's CPUs can do: the time that a frame spends inside it, and the output that it can relay.

Costs are in cores, as benchmarks/relay, edge and ingest measure them. See journal/node-cpu-model.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

IDLE_SCHEDULING_DELAY_MS = 8.0
# An edge also receives the frame from a link. See journal/bugs/T4-delay-margin-refuses-feasible-pair.md.
RECEIVE_DELAY_MS = 2.0
_DELAY_MS_PER_CORE = 9.0  # Of the relay process, whose tick grows with its load.
_DELAY_MS_PER_CHILD = 0.015
_CORES_PER_OUTPUT_GBPS = 0.027
# This includes the frame's delivery to the viewer workers, whose cost does not depend on the number of viewers.
_CORES_PER_RECEIVED_FPS = 14e-6
_CORES_PER_PUBLISHED_FPS = 85e-6
# A relay gets more only if no other edge of its site can take it. This counts output as reserved, not as sent.
_PREFERRED_RELAY_CORES = 0.8
# Of input and output, in the event loop's thread. It decrypts alone, and shares the encryption with its helpers.
_TLS_CORES_PER_GBPS = 0.02
_MIN_PREFERRED_OUTPUT_KBPS = 2e6

Floats = NDArray[np.float64]


def compute_input_cores(received_fps: NDArray[Any], published_fps: NDArray[Any]) -> Floats:
    """Return what receiving, viewers and ingest take of each relay process."""
    cores: Floats = np.minimum(_CORES_PER_RECEIVED_FPS * received_fps + _CORES_PER_PUBLISHED_FPS * published_fps, 1)
    return cores


def compute_scheduling_delays_ms(
    input_cores: Floats, output_kbps: NDArray[Any], tls_kbps: NDArray[Any], child_counts: NDArray[Any]
) -> Floats:
    """Return the 99th percentile, apart from waiting for a link's reservation, in whole milliseconds."""
    cores = input_cores + (_CORES_PER_OUTPUT_GBPS * output_kbps + _TLS_CORES_PER_GBPS * tls_kbps) / 1e6
    load_ms = _DELAY_MS_PER_CORE * cores + _DELAY_MS_PER_CHILD * child_counts
    delays_ms: Floats = np.round(IDLE_SCHEDULING_DELAY_MS + load_ms)
    return delays_ms


def compute_preferred_outputs_kbps(input_cores: Floats, input_kbps: NDArray[Any], has_data_tls: bool) -> Floats:
    tls_cores_per_gbps = _TLS_CORES_PER_GBPS * has_data_tls
    free_cores = _PREFERRED_RELAY_CORES - input_cores - tls_cores_per_gbps * input_kbps / 1e6
    outputs_kbps: Floats = 1e6 * free_cores / (_CORES_PER_OUTPUT_GBPS + tls_cores_per_gbps)
    return np.maximum(outputs_kbps, _MIN_PREFERRED_OUTPUT_KBPS)
