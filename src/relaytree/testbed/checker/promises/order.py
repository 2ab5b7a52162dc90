"""Frames and gap markers cover every sequence number once and in order, and each number means one unchanged frame."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.gaps import INCARNATION_SHIFT
from relaytree.testbed.checker.streams import Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S
from relaytree.testbed.checker.timelines.publications import Publication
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
    """A range of sequence numbers that an origin gave to consecutive frames of one publisher connection."""

    connection: int
    offset: int  # The sequence minus the feed index.
    first_frame_number: int
    first_sequence: int
    last_sequence: int
    last_send_time_s: float
    violation: Violation  # Without its message: where and when the first frame was received.


class NumberingCheck:
    """Compares all edges: an origin numbers a connection's frames consecutively, and above all earlier ones."""

    def __init__(self, observations: Observations) -> None:
        self._observations = observations
        self._numberings: defaultdict[int, list[_Numbering]] = defaultdict(list)  # By channel.

    def add_stream(self, stream: Stream) -> None:
        sequences, frame_numbers = stream.sequences[stream.is_intact], stream.frame_numbers[stream.is_intact]
        if not len(sequences):
            return
        connections = stream.pair.publication.connection_indexes[frame_numbers]
        offsets = sequences.view(np.int64) - stream.pair.publication.feed_indexes[frame_numbers]
        times_s = stream.receive_times_s[stream.is_intact]
        boundaries = np.flatnonzero(np.diff(connections) | np.diff(offsets)) + 1
        for start, end in pairwise([0, *boundaries, len(sequences)]):
            numbering = _Numbering(
                *(int(connections[start]), int(offsets[start]), int(frame_numbers[start])),
                *(int(sequences[start]), int(sequences[end - 1])),
                float(stream.pair.publication.send_times_s[frame_numbers[end - 1]]),
                stream.create_violation(Kind.NUMBERING, times_s[start], ""),
            )
            self._numberings[stream.pair.channel].append(numbering)

    def check_channels(self) -> Iterator[Violation]:
        """Call after `add_stream` has seen every stream."""
        for channel, numberings in sorted(self._numberings.items()):
            earlier, *later_numberings = sorted(numberings, key=lambda numbering: numbering.first_sequence)
            for later in later_numberings:
                if (later.connection, later.offset) == (earlier.connection, earlier.offset):
                    earlier.last_sequence = max(earlier.last_sequence, later.last_sequence)
                    earlier.last_send_time_s = max(earlier.last_send_time_s, later.last_send_time_s)
                    continue
                if problem := _find_numbering_problem(earlier, later, self._is_activation(channel, earlier, later)):
                    message = (
                        f"published frame {later.first_frame_number} has sequence {later.first_sequence}; {problem}"
                    )
                    yield replace(later.violation, message=later.violation.message + message)
                earlier = max(earlier, later, key=lambda numbering: numbering.last_sequence)

    def _is_activation(self, channel: int, earlier: _Numbering, later: _Numbering) -> bool:
        """With a backup, an origin numbers one connection anew each time that it becomes the active one.

        That skips to a new incarnation, or after two switchovers only the numbers of the other origin's frames.
        If that origin stopped without numbering one, the connection must continue at its next keyframe.
        """
        observations = self._observations
        if len(origins := observations.faults.list_origins(channel)) == 1:
            return False
        publication, topology = observations.publications[channel], observations.topology
        other_origin = origins[not publication.connections[later.connection].is_backup]
        if later.first_sequence == earlier.last_sequence + 1 and _is_next_keyframe(publication, earlier, later):
            expected_stop = topology.nodes[other_origin].name, topology.channels[channel].name, earlier.last_sequence
            if any(
                (each.process, each.channel, each.final_sequence) == expected_stop
                and earlier.last_send_time_s < each.time_s < later.violation.time_s
                for each in observations.history.select_events("channel_stopped")
            ):
                return True
        was_other_active = later.first_sequence > earlier.last_sequence + 1 and any(
            (subscription.channel, subscription.parent) == (channel, other_origin)
            and earlier.last_send_time_s < subscription.grant_time_s < later.violation.time_s
            for subscription in observations.subscriptions.subscriptions
        )
        incarnations = earlier.last_sequence >> INCARNATION_SHIFT, later.first_sequence >> INCARNATION_SHIFT
        return was_other_active or incarnations[0] < incarnations[1]


def _is_next_keyframe(publication: Publication, earlier: _Numbering, later: _Numbering) -> bool:
    """Return whether `later` starts at a keyframe, and skips none that follows the pause of two switchovers.

    That pause starts with the first skipped frame, and lasts for up to `RECOVERY_LIMIT_S`.
    """
    number = later.first_frame_number
    is_same_feed = publication.is_backup[:number] == publication.is_backup[number]
    skipped_numbers = np.flatnonzero(
        is_same_feed & (publication.feed_indexes[:number] > earlier.last_sequence - earlier.offset)
    )
    if not len(skipped_numbers) or not publication.flags[number]:
        return False
    times_s = publication.send_times_s[skipped_numbers]
    return not publication.flags[skipped_numbers[times_s > times_s[0] + RECOVERY_LIMIT_S]].any()


def _find_numbering_problem(earlier: _Numbering, later: _Numbering, is_activation: bool) -> str | None:
    """No viewer has received a frame between the two ranges."""
    if later.connection == earlier.connection and not is_activation:
        expected_sequence = later.first_sequence - later.offset + earlier.offset
        return (
            f"other frames of its connection imply {expected_sequence}, so a frame was dropped, repeated or renumbered"
        )
    if later.first_sequence <= earlier.last_sequence:
        return f"another publisher connection had reached {earlier.last_sequence}"
    if later.first_frame_number < earlier.first_frame_number:
        return f"the later frame {earlier.first_frame_number} has the lower sequence {earlier.first_sequence}"
    return None
