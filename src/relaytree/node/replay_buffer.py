"""The recent frames of one channel, and which of them are missing."""

from collections import deque
from collections.abc import Iterator, Mapping
from itertools import chain

from relaytree.node.interface import REPLAY_DURATION_S, Buffer


class ReplayBuffer(Mapping[int, Buffer]):
    """The frames by sequence number. The hot path writes `tail`, `last_sequence` and `keyframe_sequence` directly.

    Frames that arrive in order stay in a list, because hashing and evicting them one by one is the largest avoidable
    cost of a busy node. See journal/node-hot-path.md.
    """

    __slots__ = (
        "_checkpoints",
        "_earlier_frames",
        "_floor",
        "expired_sequence",
        "keyframe_sequence",
        "last_sequence",
        "replay_limit",
        "tail",
    )

    def __init__(self) -> None:
        self.tail: list[Buffer] = []  # Consecutive frames that end at `last_sequence`.
        self.last_sequence = 0  # The highest that is known to exist. Sequence numbers start at 1 << 32.
        self.keyframe_sequence: int | None = None
        self.expired_sequence = 0  # Frames up to this one are not kept.
        self.replay_limit = 1  # Frames below this one are not awaited; above `expired_sequence`.
        self._earlier_frames: dict[int, Buffer] = {}  # Those that precede `tail`.
        self._floor: int | None = None  # Each frame above this one is buffered or awaited.
        self._checkpoints: deque[tuple[float, int]] = deque()  # (time_s, last_sequence)

    def __getitem__(self, sequence: int) -> Buffer:
        index = sequence - self.last_sequence - 1
        return self.tail[index] if -len(self.tail) <= index < 0 else self._earlier_frames[sequence]

    def __contains__(self, sequence: object) -> bool:
        return sequence in self._earlier_frames or sequence in self._get_tail_sequences()

    def __iter__(self) -> Iterator[int]:
        return chain(self._earlier_frames, self._get_tail_sequences())

    def __len__(self) -> int:
        return len(self._earlier_frames) + len(self.tail)

    def add_frame(self, sequence: int, frame: Buffer, is_keyframe: bool) -> bool:
        """Return whether the frame is new."""
        if sequence > self.last_sequence:
            self.note_sequence(sequence - 1)
            self.tail.append(frame)
            self.last_sequence = sequence
        elif sequence <= self.expired_sequence or sequence in self:
            return False
        else:
            self._earlier_frames[sequence] = frame
        if is_keyframe:
            self.note_keyframe(sequence)
        return True

    def note_sequence(self, sequence: int) -> None:
        """Record that the frames through `sequence` exist."""
        if sequence > self.last_sequence:
            self._earlier_frames.update(zip(self._get_tail_sequences(), self.tail, strict=True))
            self.tail.clear()
            self.last_sequence = sequence

    def note_keyframe(self, sequence: int) -> None:
        self.keyframe_sequence = max(self.keyframe_sequence or 0, sequence)

    def require_frames_after(self, sequence: int) -> None:
        self._floor = sequence if self._floor is None else min(self._floor, sequence)

    def skip_frames_through(self, sequence: int) -> None:
        self._floor = max(self._floor or 0, sequence)

    def forget_missing_frames(self) -> None:
        """Await no frame until the next `require_frames_after`. Unlike `abandon_frames_before`, this is not final."""
        self._floor = None

    def get_contiguous_sequence(self) -> int | None:
        """Return the sequence number before the first awaited frame, or None if no frame is required."""
        if self._floor is None:
            return None
        sequence = max(self._floor, self.replay_limit - 1)
        while sequence + 1 in self._earlier_frames:
            sequence += 1
        self._floor = self.last_sequence if sequence + 1 in self._get_tail_sequences() else sequence
        return self._floor

    def is_complete_through(self, sequence: int) -> bool:
        return (self.get_contiguous_sequence() or 0) >= sequence

    def has_frames(self, first_sequence: int, last_sequence: int) -> bool:
        return all(sequence in self for sequence in range(max(first_sequence, self.replay_limit), last_sequence + 1))

    def abandon_frames_before(self, sequence: int) -> None:
        self.replay_limit = max(self.replay_limit, sequence)
        self.note_sequence(sequence - 1)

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
            del self.tail[: sequence - self.last_sequence or None]
            if self._earlier_frames:
                self._earlier_frames = {key: frame for key, frame in self._earlier_frames.items() if key > sequence}

    def clear(self) -> None:
        self.tail.clear()
        self._earlier_frames.clear()

    def _get_tail_sequences(self) -> range:
        return range(self.last_sequence + 1 - len(self.tail), self.last_sequence + 1)
