"""What the viewers of a run experienced: in total, after each fault and in each second."""

import math
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.delay import DelaySamples, compute_p99
from relaytree.testbed.checker.streams import Pair, Stream
from relaytree.testbed.checker.timelines.faults import RECOVERY_LIMIT_S, Outage

_MAX_HISTOGRAM_DELAY_MS = 2000


class FaultEffect(msgspec.Struct):
    """The pairs that one fault cut off from their origin, and its effect on the others."""

    action: str
    target: str
    resolved_targets: list[str]
    time_s: float
    duration_s: float | None
    next_epoch_ms: float | None  # From the fault to the next saved epoch.
    cut_off_pair_count: int = 0
    cut_off_lost_frame_count: int = 0  # What the cut-off pairs missed until they resumed.
    downstream_pair_count: int = 0
    max_stall_ms: float = 0.0  # The longest interval without a frame that overlaps the 2 s after the fault.
    lost_frame_count: int = 0
    ended_stream_count: int = 0  # Subscriptions of the downstream pairs that got an end record.
    cut_off_ended_stream_count: int = 0  # The same for the pairs that the fault left without a path.

    def format_target(self) -> str:
        is_resolved_by_role = self.target.startswith(("relay:", "planner:"))
        return f"{self.target} ({', '.join(self.resolved_targets)})" if is_resolved_by_role else self.target


class ViewerStatistics:
    """Each `*_by_second` array has one element for each second of scenario time; the warm-up counts as second 0."""

    def __init__(self, observations: Observations) -> None:
        self._observations, self._start_time_s = observations, observations.manifest.start_time_s
        self.second_count = max(1, math.ceil(round(observations.manifest.end_time_s - self._start_time_s, 3)))
        self.requests_by_second, self.refusals_by_second, self.gap_frames_by_second, self.frames_by_second = np.zeros(
            (4, self.second_count), np.int64
        )
        self._delay_histogram = np.zeros((self.second_count, _MAX_HISTOGRAM_DELAY_MS + 1), np.int64)
        self.first_frame_delays_s: list[float] = []
        self.pair_count = self.retry_count = self.frame_count = 0
        self.redirected_request_count = self.twice_redirected_request_count = 0
        self.worst_p99_delay_s = self.worst_keyframe_p99_delay_s = self.max_stall_s = 0.0
        self.requested_pair_time_s = self.unserved_pair_time_s = 0.0
        self.refused_periods_s: dict[tuple[int, int], list[tuple[float, float]]] = {}  # As `served_demand.Periods`.
        self._counted_pairs: set[tuple[int, int, int]] = set()  # (index of the fault, channel, edge)
        self.fault_effects = [self._create_fault_effect(outage) for outage in observations.faults.outages]

    def measure_pair(self, pair: Pair, samples: DelaySamples) -> None:
        self.pair_count += any(stream.request.outcome != "redirected" for stream in pair.streams)
        self.worst_p99_delay_s = max(self.worst_p99_delay_s, compute_p99(samples.delays_s))
        keyframe_p99_delay_s = compute_p99(samples.delays_s[samples.is_keyframe])
        self.worst_keyframe_p99_delay_s = max(self.worst_keyframe_p99_delay_s, keyframe_p99_delay_s)
        delays_ms = (samples.delays_s * 1000).clip(0, _MAX_HISTOGRAM_DELAY_MS).astype(np.intp)
        cells = self._get_seconds(samples.receive_times_s) * self._delay_histogram.shape[1] + delays_ms
        np.add.at(self._delay_histogram.ravel(), cells, 1)
        for stream in pair.streams:
            self._measure_stream(stream)
            if not stream.is_continued:
                self._measure_service_time(pair, streams := stream.list_viewer_streams())
                self._measure_fault_effects(streams)
                self._record_refused_periods(streams)
        # Several steered viewers share a pair, and each of its frames counts once.
        indexes = np.unique(np.concatenate([stream.sequences for stream in pair.streams]), return_index=True)[1]
        times_s = np.concatenate([stream.receive_times_s for stream in pair.streams])[indexes]
        self.frame_count += len(times_s)
        np.add.at(self.frames_by_second, self._get_seconds(times_s[times_s >= self._start_time_s]), 1)

    def compute_delay_percentiles_ms(self, fraction: float) -> list[int | None]:
        """Return each second's percentile, rounded up, of the frames to which the delay bound applies."""
        counts = self._delay_histogram.cumsum(axis=1)
        return [int(row.searchsorted(fraction * row[-1])) + 1 if row[-1] else None for row in counts]

    def _measure_stream(self, stream: Stream) -> None:
        request, times_s = stream.request, stream.receive_times_s
        if (redirect := stream.redirect) is None:
            self.retry_count += request.is_retry
            self.requests_by_second[self._get_seconds(request.start_time_s)] += 1
        elif redirect.redirect is None:
            self.redirected_request_count += 1
        elif redirect.redirect.redirect is None:
            self.twice_redirected_request_count += 1
        self.refusals_by_second[self._get_seconds(request.end_time_s)] += stream.is_refused
        for gap in request.gaps:
            self.gap_frames_by_second[self._get_seconds(gap.time_s)] += stream.count_lost_frames(gap)
        if not len(times_s):
            return
        next_times_s = np.append(times_s[1:], request.end_time_s)
        stalls_s = next_times_s - times_s
        for pause in stream.pair.pauses:
            stalls_s[(times_s < pause.end_time_s) & (pause.start_time_s < next_times_s)] = 0
        self.max_stall_s = max(self.max_stall_s, float(stalls_s.max()))
        if not any(pause.overlaps(request.start_time_s, times_s[0]) for pause in stream.pair.pauses):
            self.first_frame_delays_s.append(stream.first_frame_time_s - stream.arrival_time_s)

    def _measure_service_time(self, pair: Pair, streams: list[Stream]) -> None:
        """An interval between live frames counts as unserved, in full, if jitter within the bound cannot explain it."""
        live_times_s = (stream.receive_times_s[stream.is_live] for stream in streams)
        times_s = np.concatenate([[streams[0].request.start_time_s], *live_times_s, [streams[-1].request.end_time_s]])
        intervals_s = np.diff(times_s.clip(self._start_time_s, self._observations.manifest.end_time_s))
        is_unserved = np.diff(times_s) > pair.delay_bound_s + pair.frame_period_s
        self.requested_pair_time_s += float(intervals_s.sum())
        self.unserved_pair_time_s += float(intervals_s[is_unserved].sum())

    def _record_refused_periods(self, streams: list[Stream]) -> None:
        """A refusal lasts from its request until the viewer's next one."""
        end_times_s = [*(stream.request.start_time_s for stream in streams[1:]), streams[-1].request.end_time_s]
        for stream, end_time_s in zip(streams, end_times_s, strict=True):
            if stream.is_refused:
                period_s = stream.request.start_time_s - self._start_time_s, end_time_s - self._start_time_s
                self.refused_periods_s.setdefault(stream.request.get_demand_pair(), []).append(period_s)

    def _measure_fault_effects(self, streams: list[Stream]) -> None:
        faults, end_time_s = self._observations.faults, streams[-1].request.end_time_s
        times_s = np.concatenate([*(stream.receive_times_s for stream in streams), [end_time_s]])
        gaps = [(gap.time_s, stream.count_lost_frames(gap)) for stream in streams for gap in stream.request.gaps]
        for index, (outage, effect) in enumerate(zip(faults.outages, self.fault_effects, strict=True)):
            first_time_s, last_time_s = outage.start_time_s, outage.start_time_s + RECOVERY_LIMIT_S
            if not times_s[0] < first_time_s < end_time_s:
                continue
            pair = next(each.pair for each in reversed(streams) if each.request.start_time_s < first_time_s)
            if outage not in pair.upstream_outages + pair.avoidable_stops:
                continue
            other_outages = tuple(each for each in faults.select_outages(first_time_s, first_time_s) if each != outage)
            if faults.is_cut_off(pair.channel, pair.edge, other_outages):
                continue
            is_cut_off = faults.is_cut_off(pair.channel, pair.edge, (*other_outages, outage))
            if outage.is_kill and self._observations.manifest.load.is_steered:
                is_cut_off = pair.is_site_cut_off((*other_outages, outage))
            if is_cut_off or outage.is_slowdown:
                last_time_s = outage.end_time_s + RECOVERY_LIMIT_S
            first_index, last_index = times_s.searchsorted([first_time_s, last_time_s])
            nearby_times_s = times_s[first_index - 1 : last_index + 1]
            # A gap marker precedes the first frame after a stall, and counts for the first fault that explains it.
            lost_frame_count = sum(count for time_s, count in gaps if first_time_s <= time_s <= nearby_times_s[-1])
            gaps = [gap for gap in gaps if gap[0] > nearby_times_s[-1]]
            ended_stream_count = sum(
                stream.request.outcome == "ended" and first_time_s <= stream.request.end_time_s <= last_time_s
                for stream in streams
            )
            is_new_pair = (index, pair.channel, pair.edge) not in self._counted_pairs
            self._counted_pairs.add((index, pair.channel, pair.edge))
            if is_cut_off:
                effect.cut_off_pair_count += is_new_pair
                effect.cut_off_ended_stream_count += ended_stream_count
                effect.cut_off_lost_frame_count += lost_frame_count
                continue
            effect.downstream_pair_count += is_new_pair
            effect.ended_stream_count += ended_stream_count
            effect.lost_frame_count += lost_frame_count
            effect.max_stall_ms = max(effect.max_stall_ms, round(float(np.diff(nearby_times_s).max()) * 1000, 1))

    def _create_fault_effect(self, outage: Outage) -> FaultEffect:
        fault = outage.fault
        save_time_s = next((each for each in self._observations.epochs.save_times_s if each > fault.start_time_s), None)
        return FaultEffect(
            action=fault.describe_action(),
            target=fault.target,
            resolved_targets=[*fault.nodes, *fault.planners, *(fault.trunk or ())],
            time_s=round(fault.start_time_s - self._start_time_s, 3),
            duration_s=None if fault.end_time_s is None else round(fault.end_time_s - fault.start_time_s, 3),
            next_epoch_ms=None if save_time_s is None else round((save_time_s - fault.start_time_s) * 1000, 1),
        )

    def _get_seconds(self, unix_times_s: Any) -> NDArray[np.intp]:
        seconds: NDArray[np.intp] = np.clip(unix_times_s - self._start_time_s, 0, self.second_count - 1).astype(np.intp)
        return seconds
