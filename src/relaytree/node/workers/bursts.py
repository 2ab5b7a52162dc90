"""The bytes that a worker writes at once when keyframes arrive (sans-I/O). See journal/bugs/LM4-large-keyframes.md."""

import math
from dataclasses import dataclass, field

from relaytree.model.sizing import KBIT_PER_BYTE, Descriptor

_PEAK_TO_TYPICAL_RATIO = 2  # Of the keyframes of a variable stream, whose descriptor has the peak.
_MIN_SIGNIFICANT_SHARE = 0.25  # Of `Bursts.total_bytes`. A channel at this share adds 3% to it.


def compute_keyframe_bytes(descriptor: Descriptor) -> int:
    return round(descriptor.burst_kbit / KBIT_PER_BYTE / (_PEAK_TO_TYPICAL_RATIO if descriptor.deviation_kbps else 1))


@dataclass(slots=True)
class Bursts:
    """A channel's burst is its keyframe size times its viewers. Channels are independent, so squares add up."""

    channel_bytes: dict[int, int] = field(default_factory=dict)
    square_sum: int = 0

    @property
    def total_bytes(self) -> float:
        return math.sqrt(self.square_sum)

    def add_bytes(self, channel: int, size_bytes: int) -> None:
        """A negative `size_bytes` removes a viewer."""
        previous_bytes = self.channel_bytes.pop(channel, 0)
        self.square_sum += size_bytes * (2 * previous_bytes + size_bytes)
        if previous_bytes + size_bytes:
            self.channel_bytes[channel] = previous_bytes + size_bytes

    def project_total_bytes(self, channel: int, size_bytes: int) -> float:
        """Return `total_bytes` after `add_bytes` with the same arguments."""
        return math.sqrt(self.square_sum + size_bytes * (2 * self.channel_bytes.get(channel, 0) + size_bytes))

    def is_significant(self, channel: int) -> bool:
        """Return whether the viewers of `channel` are a cause of `total_bytes`."""
        return self.channel_bytes.get(channel, 0) > _MIN_SIGNIFICANT_SHARE * self.total_bytes
