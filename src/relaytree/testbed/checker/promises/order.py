"""Frames and gap markers cover every sequence number once and in order, and each number means one unchanged frame."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.gaps import INCARNATION_SHIFT
from relaytree.testbed.checker.streams import Stream
from relaytree.testbed.checker.violations import Kind, Violation


def check_order(stream: Stream) -> Iterator[Violation]:
    gaps, after_sequence = stream.request.gaps, stream.request.after_sequence
    for gap in gaps:
        if gap.last_sequence < gap.first_sequence:
            message = f"a gap marker ends at {gap.last_sequence}, before its first sequence {gap.first_sequence}"
            yield stream.create_violation(Kind.ORDER, gap.time_s, message)
            return
    first_sequences = last_sequences = stream.sequences
    times_s = stream.receive_times_s
    if gaps:
        indexes = [gap.frame_count for gap in gaps]
        first_sequences = np.insert(first_sequences, indexes, np.array([gap.first_sequence for gap in gaps], np.uint64))
        last_sequences = np.insert(last_sequences, indexes, np.array([gap.last_sequence for gap in gaps], np.uint64))
        times_s = np.insert(times_s, indexes, [gap.time_s for gap in gaps])
    if not len(times_s):
        return
    expected_sequences = np.roll(last_sequences, 1) + np.uint64(1)
    expected_sequences[0] = first_sequences[0] if after_sequence is None else after_sequence + 1
    wrong_indexes = np.flatnonzero(first_sequences != expected_sequences)
    if len(wrong_indexes):
        index = wrong_indexes[0]
        actual, expected = first_sequences[index], expected_sequences[index]
        cause = "a duplicate or out of order" if actual < expected else "no gap marker covers the difference"
        message = f"record {index} has sequence {actual}; expected {expected} ({cause}; {len(wrong_indexes)} in all)"
        yield stream.create_violation(Kind.ORDER, times_s[index], message)


def check_payloads(stream: Stream) -> Iterator[Violation]:
    if not stream.is_intact.all():
        index = stream.is_intact.argmin()
        message = (
            f"the payload or keyframe flag of sequence {stream.sequences[index]} matches no published frame "
            f"({np.count_nonzero(~stream.is_intact)} such frames)"
        )
        yield stream.create_violation(Kind.PAYLOAD, stream.receive_times_s[index], message)


@dataclass
class _Numbering:
    """The sequence numbers that an origin gave to the frames of one publisher connection."""

    offset: int  # The sequence minus the feed index.
    frame_number: int  # Of any of these frames.
    first_sequence: int
    last_sequence: int


class NumberingCheck:
    """Compares all edges: an origin numbers a connection's frames consecutively, and above all earlier ones."""

    def __init__(self, observations: Observations) -> None:
        self._observations = observations
        self._numberings: dict[tuple[int, int, int], _Numbering] = {}  # By (channel, connection, activation).

    def check_stream(self, stream: Stream) -> Iterator[Violation]:
        sequences, frame_numbers = stream.sequences[stream.is_intact], stream.frame_numbers[stream.is_intact]
        if not len(sequences):
            return
        connections = stream.pair.publication.connection_indexes[frame_numbers]
        # With a backup, an origin numbers one connection anew each time that it becomes the active one.
        has_backup = len(self._observations.faults.list_origins(stream.pair.channel)) > 1
        offsets = sequences.view(np.int64) - stream.pair.publication.feed_indexes[frame_numbers]
        boundaries = np.flatnonzero(np.diff(connections) | np.diff(offsets)) + 1
        for start, end in pairwise([0, *boundaries, len(sequences)]):
            offset, first, last = int(offsets[start]), int(sequences[start]), int(sequences[end - 1])
            key = stream.pair.channel, int(connections[start]), first >> INCARNATION_SHIFT if has_backup else 0
            numbering = self._numberings.setdefault(key, _Numbering(offset, int(frame_numbers[start]), first, last))
            if numbering.offset != offset:
                message = (
                    f"published frame {frame_numbers[start]} has sequence {first}; other frames of its connection "
                    f"imply {first - offset + numbering.offset}, so a frame was dropped, repeated or renumbered"
                )
                yield stream.create_violation(Kind.NUMBERING, stream.receive_times_s[stream.is_intact][start], message)
                return
            numbering.first_sequence = min(numbering.first_sequence, first)
            numbering.last_sequence = max(numbering.last_sequence, last)

    def check_connections(self) -> Iterator[Violation]:
        """Call after `check_stream` has seen every stream."""
        items = sorted(self._numberings.items(), key=lambda item: (item[0][0], item[1].frame_number))
        for ((channel, *_), earlier), ((next_channel, index, _), later) in pairwise(items):
            if channel == next_channel and later.first_sequence <= earlier.last_sequence:
                yield Violation(
                    Kind.NUMBERING,
                    self._observations.publications[channel].connections[index].start_time_s,
                    f"{self._observations.topology.channels[channel].name}: a new publisher connection got sequence "
                    f"{later.first_sequence}; an earlier one had reached {earlier.last_sequence}",
                    f"load/*.json, connection {index} of channel {channel}",
                )
