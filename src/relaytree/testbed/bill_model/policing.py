"""The origins' policing of each channel to its envelope in the plan."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.jit.compilation import njit
from relaytree.model.plan import Plan
from relaytree.model.sizing import KBIT_PER_BYTE, RATE_MARGIN, Descriptor, compute_envelope
from relaytree.node.core.forwarding.pacing import MAX_PUBLISHER_JITTER_S

# The model of a catch-up: each frame waits this long for the epoch that raises its links, and for its transmission.
EXCESS_DELAY_S = 0.4
# It ends when the bucket has the tokens for a burst, or for this long at the envelope's rate.
MAX_RECOVERY_S = 0.5
_POLICER_DTYPE = np.dtype(
    [(name, "f8") for name in ("rate_kbps", "burst_kbit", "time_s", "deficit_kbit", "required_kbit", "release_s")]
)


class Policers:
    def __init__(self, channel_count: int) -> None:
        self._policers = np.zeros(channel_count, _POLICER_DTYPE)
        self._policers["time_s"] = self._policers["release_s"] = -np.inf
        self._descriptors: dict[int, Descriptor] | None = None
        self.excess_frame_count = 0

    def police_frames(self, frames: NDArray[Any], plan: Plan) -> None:
        """Write `is_excess` and `delay_s` of the origins' `frames`."""
        old_descriptors, self._descriptors = self._descriptors, plan.descriptors
        for channel in range(len(self._policers) * (plan.descriptors is not old_descriptors)):
            if old_descriptors is None or old_descriptors.get(channel) != plan.descriptors.get(channel):
                envelope, policer = compute_envelope(plan.get_descriptor(channel)), self._policers[channel]
                policer["rate_kbps"], policer["burst_kbit"] = envelope.rate_kbps, envelope.burst_bytes * KBIT_PER_BYTE
        self.excess_frame_count += _police_frames(self._policers, frames)


@njit(cache=True)
def _police_frames(policers: NDArray[Any], frames: NDArray[Any]) -> int:
    excess_count = 0
    for frame in frames:
        policer = policers[frame.channel]
        refill_kbit, policer.time_s = RATE_MARGIN * policer.rate_kbps * (frame.time_s - policer.time_s), frame.time_s
        policer.deficit_kbit = max(policer.deficit_kbit - refill_kbit, 0.0)
        tokens_kbit = policer.burst_kbit + policer.rate_kbps * MAX_PUBLISHER_JITTER_S - policer.deficit_kbit
        frame.is_excess = tokens_kbit < max(frame.size_kbit, policer.required_kbit)
        if frame.is_excess:
            policer.required_kbit = min(policer.burst_kbit, policer.rate_kbps * MAX_RECOVERY_S)
            policer.release_s, excess_count = frame.time_s + EXCESS_DELAY_S, excess_count + 1
        else:
            policer.deficit_kbit, policer.required_kbit = policer.deficit_kbit + frame.size_kbit, 0.0
        frame.delay_s = max(policer.release_s - frame.time_s, 0.0)  # Viewers get frames in order.
    return excess_count
