"""Exactly-once order for one viewer (sans-I/O).

Invariant: the frames and gaps that a `ReorderBuffer` has returned cover every sequence number from its first one up to
`next_sequence - 1` exactly once, in order.
"""

from collections.abc import Callable
from typing import NamedTuple

from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.node.interface import Buffer


class Gap(NamedTuple):
    first_sequence: int
    last_sequence: int


class ReorderBuffer:
    __slots__ = ("next_sequence", "pending_frames")

    def __init__(self, next_sequence: int) -> None:
        self.next_sequence = next_sequence
        self.pending_frames: dict[int, Buffer] = {}

    def add_frame(self, sequence: int, frame: Buffer) -> None:
        """Hold `frame`, unless a frame or a gap has already covered `sequence`."""
        if sequence >= self.next_sequence:
            self.pending_frames[sequence] = frame

    def has_hole(self, last_sequence: int) -> bool:
        return self.next_sequence + len(self.pending_frames) <= last_sequence

    def join_holes(self, is_late: Callable[[Buffer], bool]) -> None:
        """Discard the late frames between two holes, so that one outage is one gap."""
        start = max(self.pending_frames, default=0)
        while start - 1 in self.pending_frames:
            start -= 1
        earlier_sequences = [sequence for sequence in self.pending_frames if sequence < start]
        if (
            earlier_sequences
            and self.next_sequence not in self.pending_frames
            and is_late(self.pending_frames[max(earlier_sequences)])
        ):
            for sequence in earlier_sequences:
                del self.pending_frames[sequence]

    def pop_output(self, last_sequence: int, replay_limit: int) -> list[Buffer | Gap]:
        """Return what can be emitted, given that missing frames below `replay_limit` will never arrive.

        `last_sequence` is the highest sequence number that is known to exist. A gap is withheld until the frame after
        it is present or does not exist yet, so that one range of missing frames is one gap.
        """
        output: list[Buffer | Gap] = []
        while self.next_sequence <= last_sequence:
            frame = self.pending_frames.pop(self.next_sequence, None)
            if frame is not None:
                output.append(frame)
                self.next_sequence += 1
                continue
            if self.next_sequence >= replay_limit:
                break
            if self.next_sequence < (first_sequence := replay_limit >> EPOCH_SHIFT << EPOCH_SHIFT):
                # A change of the origin is one gap, also if the former origin's last frames have holes.
                self.pending_frames = {key: each for key, each in self.pending_frames.items() if key >= first_sequence}
            resume_sequence = min(self.pending_frames, default=max(last_sequence + 1, first_sequence))
            if resume_sequence > replay_limit:
                break
            output.append(Gap(self.next_sequence, resume_sequence - 1))
            self.next_sequence = resume_sequence
        return output
