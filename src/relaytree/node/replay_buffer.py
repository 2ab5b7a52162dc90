"""The recent frames of one channel, and which of them are missing."""

from collections import deque

from relaytree.node.interface import REPLAY_DURATION_S


class ReplayBuffer:
    """The hot path writes `frames`, `last_sequence` and `keyframe_sequence` directly."""

    __slots__ = (
        "_checkpoints",
        "_floor",
        "expired_sequence",
        "frames",
        "keyframe_sequence",
        "last_sequence",
        "replay_limit",
    )

    def __init__(self) -> None:
        self.frames: dict[int, bytes] = {}
        self.last_sequence = 0  # The highest that is known to exist. Sequence numbers start at 1 << 32.
        self.keyframe_sequence: int | None = None
        self.expired_sequence = 0  # Frames up to this one are not kept.
        self.replay_limit = 1  # Frames below this one are not awaited; above `expired_sequence`.
        self._floor: int | None = None  # Each frame above this one is buffered or awaited.
        self._checkpoints: deque[tuple[float, int]] = deque()  # (time_s, last_sequence)

    def add_frame(self, sequence: int, frame: bytes, is_keyframe: bool) -> bool:
        """Return whether the frame is new."""
        if sequence <= self.expired_sequence or sequence in self.frames:
            return False
        self.frames[sequence] = frame
        self.last_sequence = max(self.last_sequence, sequence)
        if is_keyframe:
            self.note_keyframe(sequence)
        return True

    def note_keyframe(self, sequence: int) -> None:
        self.keyframe_sequence = max(self.keyframe_sequence or 0, sequence)

    def require_frames_after(self, sequence: int) -> None:
        self._floor = sequence if self._floor is None else min(self._floor, sequence)

    def get_contiguous_sequence(self) -> int | None:
        """Return the sequence number before the first awaited frame, or None if no frame was ever required."""
        if self._floor is None:
            return None
        sequence = max(self._floor, self.replay_limit - 1)
        while sequence + 1 in self.frames:
            sequence += 1
        self._floor = sequence
        return sequence

    def is_complete_through(self, sequence: int) -> bool:
        return (self.get_contiguous_sequence() or 0) >= sequence

    def has_frames(self, first_sequence: int, last_sequence: int) -> bool:
        return all(
            sequence in self.frames for sequence in range(max(first_sequence, self.replay_limit), last_sequence + 1)
        )

    def abandon_frames_before(self, sequence: int) -> None:
        self.replay_limit = max(self.replay_limit, sequence)
        self.last_sequence = max(self.last_sequence, sequence - 1)

    def expire_frames(self, now_s: float) -> None:
        """Drop the frames that were known at a call at least `REPLAY_DURATION_S` ago."""
        checkpoints = self._checkpoints
        checkpoints.append((now_s, self.last_sequence))
        sequence = 0
        while checkpoints[0][0] <= now_s - REPLAY_DURATION_S:
            sequence = checkpoints.popleft()[1]
        if sequence > self.expired_sequence:
            self.expired_sequence = sequence
            self.abandon_frames_before(sequence + 1)
            frames = self.frames
            for expired_sequence in [buffered for buffered in frames if buffered <= sequence]:
                del frames[expired_sequence]
