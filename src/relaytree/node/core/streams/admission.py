"""Where the stream of a waiting viewer starts, and when its request is refused instead (sans-I/O).

A stream starts only when the edge has every frame from its first one to the newest. So no live frame waits for a
replay that the viewer asked for, and a replay that stops causes no gap in mid-stream. No stream starts on a stale or
excess frame either: the next frames may have low priority too, and would starve on a link without spare.
"""

import math
import statistics
from collections.abc import Collection
from itertools import pairwise

from relaytree.model.origin_assignment import EPOCH_SHIFT
from relaytree.model.rate_requests import Purpose
from relaytree.model.refusal import Refusal
from relaytree.model.sizing import REPLAY_DURATION_S
from relaytree.model.topology import Channel
from relaytree.node.core.streams.progress import MAX_PATH_DELAY_S, PathProgress
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.interface import DataPlane
from relaytree.node.timing import (
    ADMISSION_TIMEOUT_S,
    CHECK_INTERVAL_S,
    FAILOVER_SEARCH_TIMEOUT_S,
    KEEPALIVE_INTERVAL_S,
    MIN_RETRY_DELAY_S,
    OVERLAP_DURATION_S,
    REPAIR_DURATION_S,
)

# For a pair that the plan refuses. After the loss of an origin all its viewers retry at once, and reach the edge late.
PLANNED_REFUSAL_TIMEOUT_S = REPAIR_DURATION_S
# A publisher that connected just before the request is not yet known at the edge.
NO_PUBLISHER_TIMEOUT_S = 2 * KEEPALIVE_INTERVAL_S
_TIMEOUTS_S = (NO_PUBLISHER_TIMEOUT_S, PLANNED_REFUSAL_TIMEOUT_S, ADMISSION_TIMEOUT_S)
_MIN_INTERVAL_COUNT = 3  # The median of fewer frame intervals can be a pause of the publisher.


def compute_next_deadline_s(viewer: Viewer, now_s: float) -> float:
    """Return when the decision on `viewer` can next change without new data."""
    deadlines_s = (viewer.request_time_s + timeout_s for timeout_s in _TIMEOUTS_S)
    return min((each for each in deadlines_s if each > now_s), default=now_s + MIN_RETRY_DELAY_S)


class Admission:
    """Decides by what the edge has learned since it began to watch `channel`. The feed sets the public fields."""

    def __init__(self, channel: int, data_plane: DataPlane, progress: PathProgress) -> None:
        self._channel, self._data_plane, self._progress = channel, data_plane, progress
        self.last_sequence = -1  # The highest that is known to exist.
        self.ended_sequence = -1  # Frames up to this one belong to a stream that has ended.
        self.has_publisher: bool | None = None  # None until a frame or a keepalive arrives.
        self.upstream_refusal: Refusal | None = None
        self.grant_time_s = math.inf  # Of the first grant since `upstream_refusal`.
        self._is_interval_current = False  # It is measured at most once in a `select_starts`.
        self._frame_interval_s = 0.0  # The median of the buffered or announced frames, or 0 if there are too few.
        self._jitter_share = 1.0  # The relative error of that interval.
        self._starved_sequence = -1  # The newest frame that a refused replay has waited for.
        self._live_time_s = -math.inf  # `PathProgress.live_time_s`, when a viewer last waited for a live channel.

    @property
    def _definition(self) -> Channel:
        return self._data_plane.plan.directory.channels[self._channel]

    def select_starts(
        self, viewers: Collection[Viewer], now_s: float, live_sequence: int | None
    ) -> list[tuple[Viewer, int, int]]:
        """Return (viewer, first sequence number, first frame) of those that can start, and request what others lack.

        A gap precedes the first frame if the two numbers differ. `live_sequence` is the next live frame, if known.
        """
        self._is_interval_current = False
        if any(viewer.after_sequence is not None or viewer.keyframe_timeout_s is not None for viewer in viewers):
            self._data_plane.end_cold_probe(self._channel)
        # The grant tells which frames have expired.
        if self.last_sequence < 0 or self._data_plane.get_overload(self._channel) is not None:
            return []
        contiguous_sequence = self._data_plane.find_contiguous_start(self._channel, self.last_sequence)
        is_idle = live_sequence == self.last_sequence + 1
        if is_live := self._is_live(now_s):
            self._live_time_s = self._progress.live_time_s
        is_live, starts = is_live and (is_idle or not self._is_newest_frame_demoted()), []
        # A keepalive does not show the age of a frame that waits.
        is_live &= not (is_idle and self._data_plane.is_catching_up(self._channel))
        if live_sequence is None:  # A stream would begin late, and the next data shows whether the path still works.
            max_age_s = max(self._definition.delay_bound_ms / 1000, MAX_PATH_DELAY_S)
            is_live &= now_s <= self._progress.live_time_s + max_age_s
        for viewer in viewers:
            if not viewer.accepts_gap and viewer.after_sequence is not None:
                is_incomplete = viewer.after_sequence + 1 < contiguous_sequence
                if is_incomplete and self._is_resumption_expired(viewer, now_s):
                    viewer.after_sequence = viewer.was_expired_at_request = None
            sequence = self._get_first_sequence(viewer, live_sequence)
            if sequence is None or self._request_retained_frames(viewer, contiguous_sequence, now_s):
                continue
            first_frame = max(sequence, contiguous_sequence)
            if sequence == first_frame or self._is_resumption_expired(viewer, now_s):
                if is_live and (first_frame <= self.last_sequence or first_frame == live_sequence):
                    starts.append((viewer, sequence, first_frame))
            elif sequence != viewer.replay_sequence:
                viewer.replay_sequence, viewer.replay_time_s = sequence, min(viewer.replay_time_s, now_s)
                purpose = Purpose.KEYFRAME if viewer.after_sequence is None else Purpose.RESUME
                self._data_plane.request_replay(self._channel, sequence, purpose)
        return starts

    def find_gap_start(self, viewer: Viewer, sequence: int, first_frame: int, now_s: float) -> int:
        """Return the first missing frame of a start at `sequence` with a gap. Buffered frames can precede a loss."""
        frames = self._data_plane.get_buffered_frames(self._channel)
        if self._compute_age_s(sequence, is_extrapolated=False) <= REPLAY_DURATION_S + now_s - viewer.request_time_s:
            while sequence + 1 < first_frame and sequence in frames:
                sequence += 1
        return sequence

    def find_refusal(self, viewer: Viewer, now_s: float) -> Refusal | None:
        """Return the answer for a viewer that could not start, or None if it waits on."""
        request_time_s = viewer.request_time_s
        if self.has_publisher is False and self._progress.is_fresh(now_s):
            is_due = now_s >= request_time_s + NO_PUBLISHER_TIMEOUT_S
            return Refusal("no_publisher", f"{self._definition.name} has no publisher") if is_due else None
        if viewer.was_expired_at_request is False:
            return self._describe_missing_start(viewer, round(now_s - request_time_s, 2))
        if now_s < request_time_s + ADMISSION_TIMEOUT_S:
            is_due = now_s >= request_time_s + PLANNED_REFUSAL_TIMEOUT_S and not self._progress.is_fresh(now_s)
            return self._data_plane.plan.refusals.get(self._channel) if is_due else None
        if (overload := self._data_plane.get_overload(self._channel)) is not None:
            return overload
        is_awaiting_frame = viewer.after_sequence is None and viewer.keyframe_timeout_s is None
        if is_awaiting_frame and self._progress.is_fresh(now_s) and self._data_plane.is_catching_up(self._channel):
            return self.describe_lateness("capacity", now_s - request_time_s)
        timeout_s = viewer.keyframe_timeout_s if viewer.after_sequence is None else ADMISSION_TIMEOUT_S
        # A long wait for a keyframe outlasts an interruption that ends no stream either, such as a switchover.
        if timeout_s and now_s < min(request_time_s + timeout_s, self._live_time_s + ADMISSION_TIMEOUT_S):
            return None
        if timeout_s is None or not self._is_live(now_s):
            return self._data_plane.get_loss_cause(self._channel) or self._describe_outage(ADMISSION_TIMEOUT_S, now_s)
        if now_s < request_time_s + timeout_s:
            return None
        if self._is_waiting_for_live_frame(viewer, now_s):
            return self._describe_outage(timeout_s, now_s)
        return self._describe_missing_start(viewer, timeout_s)

    def _describe_outage(self, timeout_s: float, now_s: float) -> Refusal:
        if (
            now_s >= self.grant_time_s + KEEPALIVE_INTERVAL_S
        ):  # Until data is due, the refusal is the cause of the wait.
            self.upstream_refusal = None
        plan, name = self._data_plane.plan, self._definition.name
        message = f"{plan.name} has received no live data of {name} from its origin for {timeout_s:g} s"
        reason = "capacity" if self._data_plane.is_catching_up(self._channel) else "delay"
        delay_refusal = self.describe_lateness(reason, self._progress.delay_s) if self._is_path_late(now_s) else None
        refusal = plan.refusals.get(self._channel) or self.upstream_refusal or delay_refusal
        return refusal or Refusal("unreachable", message)

    def _is_path_late(self, now_s: float) -> bool:
        progress = self._progress
        is_arriving = now_s < progress.arrival_time_s + 2 * KEEPALIVE_INTERVAL_S
        return is_arriving and 1000 * progress.delay_s > self._definition.delay_bound_ms

    def describe_lateness(self, reason: str, age_s: float) -> Refusal:
        definition, edge_name = self._definition, self._data_plane.plan.name
        cause = "a backlog before a full link" if reason == "capacity" else "the path"
        message = f"{cause} to {edge_name} delays {definition.name} by {1000 * age_s:.0f} ms"
        return Refusal(reason, f"{message}; delay_bound_ms is {definition.delay_bound_ms:g}")

    def describe_stall(self, timeout_s: float, now_s: float) -> Refusal:
        """Explain the end of a stream. A full backup link is only a consequence of the lost path."""
        if (overload := self._data_plane.get_loss_cause(self._channel)) is not None:
            return overload
        refusal = self._describe_outage(timeout_s, now_s)
        is_revoked = self._data_plane.plan.is_channel_revoked(self._channel)
        if refusal is self.upstream_refusal and refusal.reason != "unreachable" and not is_revoked:
            return Refusal("unreachable", f"the path has failed, and its repair was refused: {refusal.message}")
        return refusal

    def _is_live(self, now_s: float) -> bool:
        is_timely = self._progress.is_fresh(now_s) and 1000 * self._progress.delay_s <= self._definition.delay_bound_ms
        return (
            bool(self.has_publisher)
            and is_timely
            and self._data_plane.is_newest_sequence(self._channel, self.last_sequence)
        )

    def _is_newest_frame_demoted(self) -> bool:
        return self._data_plane.is_frame_demoted(self._channel, self.last_sequence)

    def _is_waiting_for_live_frame(self, viewer: Viewer, now_s: float) -> bool:
        """Return whether the viewer lacks no replayed frame, and would start if the newest frame were not demoted."""
        sequence = self._get_first_sequence(viewer, None)
        if sequence is None or not self._is_newest_frame_demoted():
            return False
        contiguous_sequence = self._data_plane.find_contiguous_start(self._channel, self.last_sequence)
        return contiguous_sequence <= sequence <= self.last_sequence or self._is_resumption_expired(viewer, now_s)

    def _get_first_sequence(self, viewer: Viewer, live_sequence: int | None) -> int | None:
        if viewer.after_sequence is not None:
            return viewer.after_sequence + 1
        if viewer.keyframe_timeout_s is None:
            return live_sequence
        keyframe = self._data_plane.get_keyframe_sequence(self._channel)
        if keyframe is not None and self.ended_sequence < keyframe <= self.last_sequence:
            return keyframe
        return live_sequence if viewer.can_start_live else None

    def _request_retained_frames(self, viewer: Viewer, contiguous_sequence: int, now_s: float) -> bool:
        """Return whether a resume from before a change of the origin waits for frames that another node has."""
        if viewer.after_sequence is None or not viewer.accepts_gap or viewer.was_expired_at_request is not None:
            return False
        sequence, replay_limit = viewer.after_sequence + 1, self._data_plane.get_replay_limit(self._channel)
        if sequence >= min(replay_limit, contiguous_sequence):
            return False
        retained = self._data_plane.find_retained_sequences(self._channel)
        requested_sequences = viewer.retained_replay_sequences
        first_sequences = {replay_limit} if contiguous_sequence > replay_limit else set()
        is_retained = sequence in retained and retained.stop == replay_limit
        if not is_retained and self._fetch_former_frames(viewer, range(sequence, replay_limit), now_s):
            self._request_replays(viewer, first_sequences)
            return True
        if self._compute_age_s(sequence, is_extrapolated=False) > REPLAY_DURATION_S + now_s - viewer.request_time_s:
            return False
        if retained and sequence >= retained.start:
            if sequence < min(self._data_plane.find_contiguous_start(self._channel, retained.stop - 1), retained.stop):
                first_sequences.add(sequence)
        elif sequence in requested_sequences and sequence in self._data_plane.get_announced_times_us(self._channel):
            viewer.was_expired_at_request = False
            return False
        elif retained or replay_limit != self._data_plane.plan.get_assignment(self._channel).epoch << EPOCH_SHIFT:
            return False  # Otherwise its gap ends at the new origin's first frame, like that of a running stream.
        self._request_replays(viewer, first_sequences)
        return bool(first_sequences)

    def _request_replays(self, viewer: Viewer, first_sequences: set[int]) -> None:
        for first_sequence in sorted(first_sequences - viewer.retained_replay_sequences):
            self._data_plane.request_replay(self._channel, first_sequence, Purpose.RESUME)
        viewer.retained_replay_sequences |= first_sequences

    def _fetch_former_frames(self, viewer: Viewer, sequences: range, now_s: float) -> bool:
        """Return whether `sequences` end at a change of the origin, and some are awaited from its former tree."""
        assignment = self._data_plane.plan.get_assignment(self._channel)
        if assignment.is_failover:
            elapsed_s = now_s - viewer.request_time_s
            if sequences.stop != assignment.epoch << EPOCH_SHIFT or elapsed_s >= FAILOVER_SEARCH_TIMEOUT_S:
                return False
            frames = self._data_plane.get_buffered_frames(self._channel)
            sequence = next((each for each in sequences if each not in frames), None)
            if sequence is None or sequence in self._data_plane.find_retained_sequences(self._channel):
                return False  # An ancestor replays it.
            # A buffered first frame must not expire during the search.
            max_age_s = REPLAY_DURATION_S - FAILOVER_SEARCH_TIMEOUT_S * (sequences.start in frames) + elapsed_s
            if self._compute_age_s(sequences.start, is_extrapolated=False) >= max_age_s:
                return False
        elif assignment.switchover is None:  # Otherwise the final sequence number has not arrived.
            if assignment.last_sequence != sequences.stop - 1:
                return False
            frames = self._data_plane.get_buffered_frames(self._channel)
            sequence = next((each for each in sequences if each not in frames), None)
            if sequence is None or self._estimate_expiry_time_s(sequence, now_s) <= viewer.arrival_time_s:
                return False
        return self._data_plane.fetch_former_frames(self._channel, sequences)

    def _estimate_expiry_time_s(self, sequence: int, now_s: float) -> float:
        """Return when frame `sequence`, which is below the replay limit, leaves the replay buffers."""
        self._measure_frame_interval()
        interval_s = self._frame_interval_s or 1 / self._definition.fps
        replay_limit = self._data_plane.get_replay_limit(self._channel)
        if (expiry_time_s := self._data_plane.find_expiry_time_s(self._channel, sequence)) is None:
            expiry_time_s = now_s - CHECK_INTERVAL_S - (replay_limit - sequence) * interval_s
        final_sequence = self._data_plane.plan.get_assignment(self._channel).last_sequence
        # The limit has passed it only because the new origin never had it. A higher limit shows that the new
        # origin's first frame has expired, however late this node learned of the switchover.
        if sequence <= final_sequence == replay_limit - 1:
            final_expiry_s = self._data_plane.get_switchover_time_s(self._channel) + REPLAY_DURATION_S
            expiry_time_s = max(expiry_time_s, final_expiry_s - (final_sequence - sequence) * interval_s)
        return expiry_time_s

    def _is_resumption_expired(self, viewer: Viewer, now_s: float) -> bool:
        """Return whether the viewer's `after` was older than the replay buffers at its request, which permits a gap."""
        if viewer.after_sequence is not None and viewer.was_expired_at_request is None:
            frames, sequence = self._data_plane.get_buffered_frames(self._channel), viewer.after_sequence + 1
            replay_limit = self._data_plane.get_replay_limit(self._channel)
            while sequence < replay_limit and sequence in frames:
                sequence += 1
            first_sequence, max_age_s = viewer.after_sequence + 1, REPLAY_DURATION_S + now_s - viewer.request_time_s
            if self._compute_age_s(first_sequence, is_extrapolated=False) > max_age_s:
                viewer.was_expired_at_request = True
            elif sequence < replay_limit:
                viewer.was_expired_at_request = self._estimate_expiry_time_s(sequence, now_s) <= viewer.arrival_time_s
            elif self._is_replay_starved(viewer, now_s) or sequence <= self._starved_sequence:
                # A parent holds queued frames beyond their expiry. That must not delay the retry of a starved replay.
                while sequence in frames:
                    sequence += 1
                # The frame rate may have fallen, so an estimate justifies only a refusal, and no gap.
                age_s = min(self._compute_age_s(each, is_extrapolated=True) for each in (first_sequence, sequence))
                if age_s * (1 - self._jitter_share) > REPLAY_DURATION_S:
                    viewer.was_expired_at_request = False
                    self._starved_sequence = max(self._starved_sequence, sequence)
        return bool(viewer.was_expired_at_request)

    def _is_replay_starved(self, viewer: Viewer, now_s: float) -> bool:
        """The first replayed frame can take a round trip to the origin, but the answer is due at its timeout."""
        min_time_s = viewer.replay_time_s + OVERLAP_DURATION_S
        deadline_s = min(
            min_time_s + 2 * min(self._progress.delay_s, MAX_PATH_DELAY_S), viewer.request_time_s + ADMISSION_TIMEOUT_S
        )
        return now_s >= max(min_time_s, deadline_s)

    def _measure_frame_interval(self) -> None:
        if not self._is_interval_current:
            times_s = [(sequence, self._read_ingest_time_s(sequence)) for sequence in sorted(self._list_sequences())]
            intervals_s = [new[1] - old[1] for old, new in pairwise(times_s) if new[0] == old[0] + 1]
            is_measured, self._is_interval_current = len(intervals_s) >= _MIN_INTERVAL_COUNT, True
            self._frame_interval_s = max(statistics.median_low(intervals_s), 0.0) if is_measured else 0.0
            self._jitter_share = CHECK_INTERVAL_S / max(sum(intervals_s), CHECK_INTERVAL_S)

    def _list_sequences(self) -> set[int]:
        """Return the sequence numbers of the buffered or announced frames."""
        sequences = set(self._data_plane.get_buffered_frames(self._channel))  # This also expires announcements.
        return sequences.union(self._data_plane.get_announced_times_us(self._channel))

    def _compute_age_s(self, sequence: int, is_extrapolated: bool) -> float:
        """Return how much older than the newest frame the first buffered or announced one from `sequence` on is.

        `is_extrapolated` adds the frames between the two at the recent frame rate, which they may not have had.
        """
        sequences = self._list_sequences()
        if (first_sequence := min((other for other in sequences if other >= sequence), default=None)) is None:
            return 0.0
        age_s = self._read_ingest_time_s(max(sequences)) - self._read_ingest_time_s(first_sequence)
        if is_extrapolated:
            self._measure_frame_interval()
            age_s += (first_sequence - sequence) * self._frame_interval_s
        return age_s

    def _read_ingest_time_s(self, sequence: int) -> float:
        if (time_us := self._data_plane.get_announced_times_us(self._channel).get(sequence)) is None:
            frame = self._data_plane.get_buffered_frames(self._channel)[sequence]
            time_us = self._data_plane.get_origin_clocks(self._channel).read_ingest_time_us(frame)
        return time_us / 1e6

    def _describe_missing_start(self, viewer: Viewer, timeout_s: float) -> Refusal:
        name, sequence = self._definition.name, self._get_first_sequence(viewer, None)
        if sequence is None:
            return Refusal("no_keyframe", f"{name} has no buffered keyframe, and none came in {timeout_s:g} s")
        if sequence > self.last_sequence:
            message = f"after={viewer.after_sequence} is ahead of {name}, which is at {self.last_sequence}"
            return Refusal("sequence_ahead", message)
        final_sequence = self._data_plane.plan.get_assignment(self._channel).last_sequence
        is_before_switchover = sequence <= final_sequence == self._data_plane.get_replay_limit(self._channel) - 1
        retained = self._data_plane.find_retained_sequences(self._channel)
        if is_before_switchover and sequence not in retained:
            missing_frames = f"frames {sequence} to {final_sequence} of {name}"
            return Refusal(
                "capacity", f"no reserved link leads from the former origin, which numbered {missing_frames}"
            )
        received_count = sum(each >= sequence for each in self._data_plane.get_buffered_frames(self._channel))
        required_count = self.last_sequence - sequence + 1
        if viewer.retained_replay_sequences:  # It would get a gap from the retained frames to the replay limit.
            retained_stop = max(sequence, self._data_plane.find_retained_sequences(self._channel).stop)
            required_count -= max(0, self._data_plane.get_replay_limit(self._channel) - retained_stop)
        counts = f"{required_count} frames required, {received_count} received"
        return Refusal("capacity", f"spare link capacity for the replay of {name}: {counts} in {timeout_s:g} s")
