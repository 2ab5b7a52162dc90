"""Whether an edge can serve one more viewer: its declared egress, its workers' CPUs, its network and its memory.

Growing demand is only refused, unless its channel has a higher priority than running streams. Streams are ended when
output is late nevertheless: within the lowest priority, first the newest, whose admission was a wrong estimate, and
then those of the least watched channels. See journal/viewer-capacity.md.

A request may get nothing, so it takes its rate only when its stream starts. It holds CPU capacity while it waits,
which paces the starts of a burst.
"""

import asyncio
import copy
import heapq
import math
import time
from collections import Counter, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from relaytree.model.node_plan import NodePlan
from relaytree.model.refusal import Refusal
from relaytree.model.reports import ViewerShortage
from relaytree.node.core.streams.rate_meter import RateMeter
from relaytree.node.core.streams.viewer import Viewer
from relaytree.node.output.rate_excess import RateExcess
from relaytree.node.timing import AVOIDANCE_DURATION_S, CHECK_INTERVAL_S, RECOVERY_BOUND_S
from relaytree.node.workers.bursts import compute_keyframe_bytes
from relaytree.node.workers.congestion import FULL_CONGESTED_SHARE, OVERLOADED_CONGESTED_SHARE
from relaytree.node.workers.load import MAX_BURST_DURATION_S, WorkerLoad, compute_load
from relaytree.node.workers.pool import WorkerPool
from relaytree.runtime.limits import read_available_memory_bytes

# A request waits this long at a full edge, which also bounds the rate at which refused clients retry.
_CAPACITY_TIMEOUT_S = RECOVERY_BOUND_S / 5
# It waits longer for a measurement of the latest viewers' cost, and among more than this many requests of a worker.
_LONG_CAPACITY_TIMEOUT_S = 0.7 * RECOVERY_BOUND_S
_MAX_SHORT_QUEUE_LENGTH = 16
MIN_AVAILABLE_MEMORY_BYTES = 64 << 20
# Reading the available memory costs more than the rest of a report, so it waits for as long as a fast leak would take.
_MIN_MEMORY_CHECK_INTERVAL_S, _MAX_MEMORY_CHECK_INTERVAL_S = 0.25, 10.0
_MAX_MEMORY_GROWTH_BYTES_PER_S = 4 << 30
_NEW_STREAM_AGE_S = AVOIDANCE_DURATION_S
_SHED_SHARE = 0.1  # Of the streams, per step.
_NETWORK_SHED_INTERVAL_S = 0.15
# After an overload of the network, the limit on the rate follows a cubic curve, like the window of TCP CUBIC. In the
# first time it returns to just below the rate of the overload, and in the second it doubles.
_NETWORK_RECOVERY_DURATION_S = 60.0
_NETWORK_DOUBLING_DURATION_S = 120.0
_RATE_CHECK_INTERVAL_S = 0.5
_REFUSAL_RETENTION_S = 5.0  # It covers the interval of a refused viewer's retries.
_RESERVATION_DURATION_S = RECOVERY_BOUND_S / 4  # For the viewer's round trips after a redirect.
_MAX_REPORTED_FREE_MBPS = 200.0  # Above the rate of any channel for viewers.


@dataclass(eq=False, slots=True)
class Allocation:
    """The capacity that one request requires."""

    viewer: Viewer
    channel: int
    worker_load: WorkerLoad
    load: float
    rate_mbps: float
    keyframe_bytes: int
    time_s: float  # Of the request.
    is_streaming: bool = False
    is_start_expected: bool = True  # Constant while the allocation is held.
    connection_id: int | None = None  # An HLS session has none.


@dataclass(order=True, slots=True)
class _WaitingRequest:
    time_s: float
    allocation: Allocation = field(compare=False)
    refusal: asyncio.Future[Refusal | None] = field(compare=False)


class ViewerCapacity:
    def __init__(self, plan: NodePlan, pool: WorkerPool, get_meter: Callable[[int], RateMeter]) -> None:
        """`get_meter` must always return the same object for a channel."""
        self._plan, self._pool = plan, pool
        self._excess = RateExcess(get_meter)
        self._rate_time_s = -math.inf
        self.admitted_mbps = 0.0  # Of the streams.
        self._pending_mbps = 0.0  # Of the other allocations with `is_start_expected`.
        # The expiry time and the rate of each request that another edge is redirecting here, and their total rate.
        self._reservations = deque[tuple[float, float]]()
        self._reserved_mbps = 0.0
        self._channel_allocations: dict[int, set[Allocation]] = {}
        self._priority_counts: Counter[int] = Counter()  # Of the keys of `_channel_allocations`.
        self._allocations: dict[Allocation, None] = {}  # Oldest first.
        self._available_memory_bytes: int | None = None
        self._memory_check_time_s = -math.inf
        self._network_overload_time_s = -math.inf
        self._overloaded_mbps = self._relieved_mbps = 0.0  # The admitted rate before and after that overload.
        self._waiting_requests: dict[WorkerLoad, list[_WaitingRequest]] = {}  # Heaps.
        self._refused_channel, self._refusal_time_s = 0, -math.inf  # Of the latest `record_refusal` that counted.
        self._connection_refusal_count, self._connection_refusal_time_s = 0, -math.inf
        self._count_priorities()
        pool.handle_reports = self._shed_overload
        self._update_max_keyframe_size()
        plan.directory_callbacks.extend((self._count_priorities, self._update_max_keyframe_size))
        plan.descriptor_callbacks.append(self._update_costs)

    def create_allocation(self, viewer: Viewer, channel: int, worker_load: WorkerLoad, time_s: float) -> Allocation:
        return Allocation(viewer, channel, worker_load, *self._compute_costs(channel), time_s)

    async def acquire(self, allocation: Allocation) -> Refusal | None:
        """Hold `allocation` until `release`, which must also follow a cancellation; or return why it does not fit."""
        if allocation in self._allocations:  # A cancelled call has succeeded.
            return None
        self._update_rates()
        worker_load = allocation.worker_load
        if self._find_refusal(allocation) is None and not worker_load.is_awaiting_measurement():
            self._add_allocation(allocation)
            return None
        if self._select_displaced(allocation):  # Only the start of its stream ends them.
            return None
        loop = asyncio.get_running_loop()
        if worker_load not in self._waiting_requests:
            loop.call_later(CHECK_INTERVAL_S, self._answer_waiting_requests, worker_load)
        request = _WaitingRequest(allocation.time_s, allocation, loop.create_future())
        heapq.heappush(self._waiting_requests.setdefault(worker_load, []), request)
        return await request.refusal

    def find_full_reason(self) -> Refusal | None:
        """Return why the edge cannot serve one more viewer like its present ones."""
        self._update_rates()
        mean_mbps = self.admitted_mbps / max(len(self._allocations), 1)
        return self._find_full_cpu_reason(*self._sum_loads()) or self._find_shared_refusal(mean_mbps)

    def record_refusal(self, channel: int) -> None:
        """Record that a request got 503 `capacity`. That counts only if the edge itself is too full for `channel`."""
        if self._find_channel_refusal(channel) is not None:
            self._refused_channel, self._refusal_time_s = channel, time.monotonic()

    def record_connection_refusals(self, total_count: int) -> None:
        """Record the number of answers 503 `connection_limit` since the start of the process."""
        if total_count > self._connection_refusal_count:
            self._connection_refusal_count, self._connection_refusal_time_s = total_count, time.monotonic()

    def find_shortage(self) -> ViewerShortage | None:
        is_recent = time.monotonic() < self._refusal_time_s + _REFUSAL_RETENTION_S
        recent_refusal = self._find_channel_refusal(self._refused_channel) if is_recent else None
        if (refusal := self._pool.get_connection_refusal()) is not None:
            has_refused = time.monotonic() < self._connection_refusal_time_s + _REFUSAL_RETENTION_S
            return ViewerShortage(refusal.message, 0.0, has_refused or recent_refusal is not None, refusal.reason)
        refusal = recent_refusal or (self.find_full_reason() if self._allocations else None)
        declared_mbps = self._get_declared_limit_mbps() - max(self._excess.total_mbps, 0.0)
        free_mbps = min(declared_mbps, self._compute_network_limit_mbps()) - self.admitted_mbps
        if refusal is None and free_mbps > _MAX_REPORTED_FREE_MBPS:
            return None
        displaceable_kbps = self._sum_displaceable_rates()
        if refusal is None:  # A channel above the mean rate of the present viewers may still not fit.
            message = f"viewer_egress_mbps or viewer network of {self._plan.name}: {free_mbps:.1f} Mbit/s available"
            return ViewerShortage(message, round(1000 * free_mbps, 0), False, displaceable_kbps=displaceable_kbps)
        if self._find_full_cpu_reason(*self._sum_loads()) or self._find_shared_refusal(0.0):
            free_mbps = 0.0
        free_kbps, has_refused = round(1000 * free_mbps, 0), recent_refusal is not None
        return ViewerShortage(refusal.message, free_kbps, has_refused, displaceable_kbps=displaceable_kbps)

    def _sum_displaceable_rates(self) -> dict[int, float]:
        """Return `ViewerShortage.displaceable_kbps`. Ending streams does not end a shortage of memory."""
        rates_kbps: dict[int, float] = {}
        if self._available_memory_bytes is None or self._available_memory_bytes >= MIN_AVAILABLE_MEMORY_BYTES:
            for channel, allocations in self._channel_allocations.items():
                if (priority := self._get_priority(channel)) < self._max_priority:
                    rate_mbps = sum(each.rate_mbps for each in allocations if each.is_streaming)
                    rates_kbps[priority] = rates_kbps.get(priority, 0.0) + 1000 * rate_mbps
        return {priority: round(rate_kbps, 0) for priority, rate_kbps in rates_kbps.items()}

    def _find_channel_refusal(self, channel: int) -> Refusal | None:
        _, rate_mbps, _ = self._compute_costs(channel)
        return self._find_full_cpu_reason(*self._sum_loads()) or self._find_shared_refusal(rate_mbps, channel)

    def get_free_share(self) -> float:
        """It counts the requests that wait for their start. Other edges compare it with the rate of their channel."""
        self._update_rates()
        load, capacity = self._sum_loads()
        network_limit_mbps = self._compute_network_limit_mbps()
        is_network_full = self.admitted_mbps * (1 + 1 / max(len(self._allocations), 1)) > network_limit_mbps
        if is_network_full or self._find_full_cpu_reason(load, capacity) or self._find_shared_refusal(0.0):
            return 0.0
        rate_mbps = self.admitted_mbps + self._compute_expected_mbps()
        declared_share = (rate_mbps + max(self._excess.total_mbps, 0.0)) / self._get_declared_limit_mbps()
        rate_share = max(declared_share, rate_mbps / network_limit_mbps)
        return min(max(1 - max(load / capacity, rate_share, self._pool.get_connection_share()), 0.0), 1.0)

    def is_oversubscribed(self, allocation: Allocation) -> bool:
        """Return whether `allocation` would be refused if all the requests that wait for their start preceded it."""
        rate_mbps = self._compute_expected_mbps() + allocation.rate_mbps
        return self._find_shared_refusal(rate_mbps, allocation.channel) is not None

    def add_reservation(self, channel: int) -> bool:
        """Count one viewer of `channel` as waiting for its start, if it fits. That diverts only steered requests."""
        self._update_rates()
        _, rate_mbps, _ = self._compute_costs(channel)
        if self._find_shared_refusal(self._compute_expected_mbps() + rate_mbps, channel) is not None:
            return False
        self._reservations.append((time.monotonic() + _RESERVATION_DURATION_S, rate_mbps))
        self._reserved_mbps = round(self._reserved_mbps + rate_mbps, 9)
        return True

    def remove_reservation(self, channel: int) -> None:
        """Remove the oldest reservation for the rate of `channel`, if there is one."""
        _, rate_mbps, _ = self._compute_costs(channel)
        if (reservation := next((each for each in self._reservations if each[1] == rate_mbps), None)) is not None:
            self._reservations.remove(reservation)
            self._reserved_mbps = round(self._reserved_mbps - rate_mbps, 9)

    def start_stream(self, allocation: Allocation) -> Refusal | None:
        """Take the rate of `allocation`, and its CPU capacity unless `acquire` has; or return why it does not fit."""
        self._update_rates()
        if (refusal := self._try_start(allocation)) is not None and self._displace_streams(allocation):
            return self._try_start(allocation)
        return refusal

    def _try_start(self, allocation: Allocation) -> Refusal | None:
        if allocation not in self._allocations:
            if (refusal := self._find_refusal(allocation)) is not None:
                return refusal
            self._add_allocation(allocation)
        if (refusal := self._find_shared_refusal(allocation.rate_mbps, allocation.channel)) is None:
            self._count_allocation(allocation, -1)
            allocation.is_streaming = True
            self._count_allocation(allocation, 1)
        return refusal

    def release(self, allocation: Allocation) -> None:
        """Free `allocation`, unless it is free already."""
        if allocation in self._allocations:
            del self._allocations[allocation]
            self._channel_allocations[allocation.channel].remove(allocation)
            if not self._channel_allocations[allocation.channel]:
                del self._channel_allocations[allocation.channel]
                self._priority_counts[self._get_priority(allocation.channel)] -= 1
                self._excess.remove_channel(allocation.channel)
            self._count_allocation(allocation, -1)

    def _get_priority(self, channel: int) -> int:
        channels = self._plan.directory.channels
        return channels[channel].priority if channel < len(channels) else 0

    def _count_priorities(self) -> None:
        self._priority_counts = Counter(map(self._get_priority, self._channel_allocations))
        self._max_priority = max((channel.priority for channel in self._plan.directory.channels), default=0)

    def _update_max_keyframe_size(self) -> None:
        sizes_bytes = (channel.keyframe_size_bytes for channel in self._plan.directory.channels)
        self._pool.max_keyframe_bytes = max(sizes_bytes, default=0.0)

    def _select_displaced(self, allocation: Allocation) -> list[Allocation]:
        """Return the first streams of lower priorities that cost as much as `allocation`, or none if all cost less."""
        priority, worker_load = self._get_priority(allocation.channel), allocation.worker_load
        if not any(count and other < priority for other, count in self._priority_counts.items()):
            return []
        is_cpu_full = worker_load.admitted_load + allocation.load > worker_load.estimate_capacity()
        is_burst_full = allocation not in self._allocations and self._find_burst_refusal(allocation) is not None
        bursts = copy.deepcopy(worker_load.bursts) if is_burst_full else None
        candidates = [
            other
            for channel, allocations in self._channel_allocations.items()
            if self._get_priority(channel) < priority and (bursts is None or bursts.is_significant(channel))
            for other in allocations
            if other.is_streaming and (other.worker_load is worker_load or not (is_cpu_full or is_burst_full))
        ]
        rate_mbps, load = allocation.rate_mbps, allocation.load * is_cpu_full
        for count, other in enumerate(self._sort_streams(candidates, time.monotonic()) if candidates else (), 1):
            rate_mbps, load = round(rate_mbps - other.rate_mbps, 9), load - other.load
            if bursts is not None:
                bursts.add_bytes(other.channel, -other.keyframe_bytes)
                burst_bytes = bursts.project_total_bytes(allocation.channel, allocation.keyframe_bytes)
                is_burst_full = worker_load.estimate_burst_duration_s(burst_bytes) > MAX_BURST_DURATION_S
            if rate_mbps <= 0 and load <= 0 and not is_burst_full:
                return candidates[:count]
        return []

    def _displace_streams(self, allocation: Allocation) -> bool:
        """Return whether any stream was a candidate."""

        def find_refusal() -> Refusal | None:
            if allocation in self._allocations:
                return self._find_shared_refusal(allocation.rate_mbps, allocation.channel)
            return self._find_refusal(allocation)

        for other in (candidates := self._select_displaced(allocation)):
            if (refusal := find_refusal()) is not None:
                message = f"{refusal.message}; a channel with a higher priority has displaced this stream"
                other.viewer.sink.close(Refusal(refusal.reason, message))
                self.release(other)
        return bool(candidates)

    def _compute_expected_mbps(self) -> float:
        """Return the rate of the requests that wait for their start or have a reservation."""
        while self._reservations and self._reservations[0][0] <= time.monotonic():
            self._reserved_mbps = round(self._reserved_mbps - self._reservations.popleft()[1], 9)
        return self._pending_mbps + (self._reserved_mbps if self._reservations else 0.0)

    def _add_allocation(self, allocation: Allocation) -> None:
        self._update_rates()
        allocation.load, allocation.rate_mbps, allocation.keyframe_bytes = self._compute_costs(allocation.channel)
        self._allocations[allocation] = None
        if (channel := allocation.channel) not in self._channel_allocations:
            self._channel_allocations[channel] = set()
            self._priority_counts[self._get_priority(channel)] += 1
            self._excess.add_channel(channel, allocation.rate_mbps)
        self._channel_allocations[channel].add(allocation)
        self._count_allocation(allocation, 1)

    def _count_allocation(self, allocation: Allocation, sign: int) -> None:
        """Add `allocation` to the sums, or subtract it. Rates are rounded so that no error accumulates."""
        allocation.worker_load.admitted_load += sign * allocation.load
        allocation.worker_load.admitted_count += sign
        allocation.worker_load.bursts.add_bytes(allocation.channel, sign * allocation.keyframe_bytes)
        if allocation.is_streaming:
            allocation.worker_load.streaming_load += sign * allocation.load
            self.admitted_mbps = round(self.admitted_mbps + sign * allocation.rate_mbps, 9)
            self._excess.add_streams(allocation.channel, sign)
        elif allocation.is_start_expected:
            self._pending_mbps = round(self._pending_mbps + sign * allocation.rate_mbps, 9)

    def _compute_costs(self, channel: int) -> tuple[float, float, int]:
        """Return the `load`, the `rate_mbps` and the `keyframe_bytes` of a viewer of `channel`."""
        if channel >= len(self._plan.directory.channels):  # The index is stale, so its viewers are being ended.
            return 0.0, 0.0, 0
        descriptor = self._plan.get_descriptor(channel)
        load = compute_load(descriptor.mean_kbps, self._plan.directory.channels[channel].fps)
        return load, descriptor.mean_kbps / 1000, compute_keyframe_bytes(descriptor)

    def _update_costs(self, channels: Collection[int]) -> None:
        """Follow the adopted epoch's rates. A channel's allocations have the same costs."""
        for channel in filter(self._channel_allocations.__contains__, channels):
            allocations, costs = self._channel_allocations[channel], self._compute_costs(channel)
            sample = next(iter(allocations))
            for allocation in allocations if costs != (sample.load, sample.rate_mbps, sample.keyframe_bytes) else ():
                self._count_allocation(allocation, -1)
                allocation.load, allocation.rate_mbps, allocation.keyframe_bytes = costs
                self._count_allocation(allocation, 1)
            self._excess.set_planned_rate(channel, sample.rate_mbps)

    def _update_rates(self) -> None:
        """Follow the received rates."""
        if (now_s := time.monotonic()) >= self._rate_time_s + _RATE_CHECK_INTERVAL_S:
            self._rate_time_s = now_s
            self._excess.update_rates()

    def _answer_waiting_requests(self, worker_load: WorkerLoad) -> None:
        requests, now_s = self._waiting_requests[worker_load], time.monotonic()
        while requests:
            if not (request := requests[0]).refusal.cancelled():
                refusal, is_long_wait = self._find_refusal(request.allocation), len(requests) > _MAX_SHORT_QUEUE_LENGTH
                if refusal is None and worker_load.is_awaiting_measurement():
                    load, is_long_wait = worker_load.admitted_load, True
                    refusal = self._describe_full_cpu(load + request.allocation.load, load)
                if refusal is None:
                    self._add_allocation(request.allocation)
                elif now_s < request.time_s + (_LONG_CAPACITY_TIMEOUT_S if is_long_wait else _CAPACITY_TIMEOUT_S):
                    asyncio.get_running_loop().call_later(CHECK_INTERVAL_S, self._answer_waiting_requests, worker_load)
                    return
                request.refusal.set_result(refusal)
            heapq.heappop(requests)
        del self._waiting_requests[worker_load]

    def _find_refusal(self, allocation: Allocation) -> Refusal | None:
        worker_load = allocation.worker_load
        load, capacity = worker_load.admitted_load + allocation.load, worker_load.estimate_capacity()
        if load > capacity and worker_load.admitted_count:
            return self._describe_full_cpu(load, capacity)
        refusal = self._find_burst_refusal(allocation)
        return refusal or self._find_shared_refusal(allocation.rate_mbps, allocation.channel)

    def _find_burst_refusal(self, allocation: Allocation) -> Refusal | None:
        """It applies only to a viewer that would prolong the burst, and never to a worker's first one."""
        worker_load, bursts = allocation.worker_load, allocation.worker_load.bursts
        burst_bytes = bursts.project_total_bytes(allocation.channel, allocation.keyframe_bytes)
        duration_s = worker_load.estimate_burst_duration_s(burst_bytes)
        if duration_s <= MAX_BURST_DURATION_S or not bursts.is_significant(allocation.channel):
            return None
        values = f"{math.ceil(1000 * duration_s)} ms required, {1000 * MAX_BURST_DURATION_S:.0f} ms available"
        resource = f"CPU of a viewer worker of {self._plan.name} for keyframes of {allocation.keyframe_bytes} bytes"
        return Refusal("capacity", f"{resource}: {values}")

    def _find_full_cpu_reason(self, load: float, capacity: float) -> Refusal | None:
        required_load = load + load / max(len(self._allocations), 1)
        return self._describe_full_cpu(required_load, capacity) if required_load > capacity else None

    def _sum_loads(self) -> tuple[float, float]:
        """Return the load and the capacity of the workers that take new connections, started or not."""
        pool = self._pool
        loads = [each.load for each in pool.processes] if pool.max_process_count else [pool.local_worker.load]
        capacity = (pool.max_process_count - len(pool.processes)) * WorkerLoad().estimate_capacity()
        for each in loads:
            worker_capacity, viewer_load = each.estimate_capacity(), each.admitted_load / max(each.admitted_count, 1)
            capacity += worker_capacity if each.admitted_load + viewer_load <= worker_capacity else each.admitted_load
        return sum(each.admitted_load for each in loads), capacity

    def _get_declared_limit_mbps(self) -> float:
        return self._plan.directory.nodes[self._plan.index].viewer_limit_mbps

    def _compute_network_limit_mbps(self) -> float:
        if self._pool.congested_share > FULL_CONGESTED_SHARE and self._allocations:
            return self.admitted_mbps
        age_s = time.monotonic() - self._network_overload_time_s
        if math.isinf(age_s):
            return math.inf
        plateau_mbps = max((1 - _SHED_SHARE) * self._overloaded_mbps, self._relieved_mbps)
        if age_s < _NETWORK_RECOVERY_DURATION_S:
            return plateau_mbps - (plateau_mbps - self._relieved_mbps) * (1 - age_s / _NETWORK_RECOVERY_DURATION_S) ** 3
        return plateau_mbps * (1 + ((age_s - _NETWORK_RECOVERY_DURATION_S) / _NETWORK_DOUBLING_DURATION_S) ** 3)

    def _find_shared_refusal(self, rate_mbps: float, channel: int = -1) -> Refusal | None:
        """`rate_mbps` is added to the streams, and includes one viewer of `channel`, if that is given."""
        planned_mbps = self.admitted_mbps + rate_mbps
        received_mbps = planned_mbps + self._excess.total_mbps + self._excess.get_stream_mbps(channel)
        for resource, required_mbps, limit_mbps in (
            ("viewer_egress_mbps", max(planned_mbps, received_mbps), self._get_declared_limit_mbps()),
            ("congested viewer network", planned_mbps, self._compute_network_limit_mbps()),
        ):
            if required_mbps > limit_mbps or limit_mbps <= 0:
                return self._describe_full_rate(resource, required_mbps, limit_mbps)
        if (now_s := time.monotonic()) > self._memory_check_time_s:
            self._available_memory_bytes = read_available_memory_bytes()
            interval_s = (self._available_memory_bytes or 0) / _MAX_MEMORY_GROWTH_BYTES_PER_S
            interval_s = min(max(interval_s, _MIN_MEMORY_CHECK_INTERVAL_S), _MAX_MEMORY_CHECK_INTERVAL_S)
            self._memory_check_time_s = now_s + interval_s
        if self._available_memory_bytes is not None and self._available_memory_bytes < MIN_AVAILABLE_MEMORY_BYTES:
            values = f"{MIN_AVAILABLE_MEMORY_BYTES >> 20} MiB required, {self._available_memory_bytes >> 20} MiB"
            return Refusal("capacity", f"memory of {self._plan.name}: {values} available")
        return None

    def _describe_full_rate(self, resource: str, required_mbps: float, limit_mbps: float) -> Refusal:
        values = f"{required_mbps:.1f} Mbit/s required, {limit_mbps:.1f} Mbit/s available"
        return Refusal("capacity", f"{resource} of {self._plan.name}: {values}")

    def _describe_full_cpu(self, load: float, capacity: float) -> Refusal:
        values = f"{math.ceil(load)} viewers of 4 Mbit/s required, {int(capacity)} available"
        return Refusal("capacity", f"CPU of the viewer workers of {self._plan.name}: time for {values}")

    def _shed_overload(self) -> None:
        self._update_rates()
        now_s = time.monotonic()
        for worker in self._pool.list_workers():
            if worker.load.take_overload():
                lag = f"output is {worker.load.lag_s * 1000:.0f} ms late with {worker.load.admitted_count} viewers"
                refusal = Refusal("capacity", f"CPU of a viewer worker of {self._plan.name}: {lag}")
                allocations = self._list_lag_sources(worker.load)
                self._end_streams(allocations, len(allocations), refusal, now_s)
        is_congested = self._pool.congested_share > OVERLOADED_CONGESTED_SHARE
        if is_congested and now_s > self._network_overload_time_s + _NETWORK_SHED_INTERVAL_S:
            # Viewers can cause congestion, so it ends no older stream. One that falls behind ends as a slow viewer.
            backlogged_ids = {None, *self._pool.collect_backlogged_ids()}
            new_allocations = [
                each
                for each in self._allocations
                if each.time_s > now_s - _NEW_STREAM_AGE_S and each.connection_id in backlogged_ids
            ]
            if new_allocations:
                rate_mbps = self.admitted_mbps
                refusal = self._describe_full_rate("congested viewer network", rate_mbps, rate_mbps * (1 - _SHED_SHARE))
                self._end_streams(new_allocations, len(self._allocations), refusal, now_s)
                if now_s > self._network_overload_time_s + RECOVERY_BOUND_S:
                    self._overloaded_mbps = rate_mbps
                self._relieved_mbps, self._network_overload_time_s = self.admitted_mbps, now_s

    def _list_lag_sources(self, worker_load: WorkerLoad) -> list[Allocation]:
        """If keyframes explain the lag, return only their channels' allocations and those of lower priorities."""
        bursts, get_priority = worker_load.bursts, self._get_priority
        allocations = [each for each in self._allocations if each.worker_load is worker_load]
        channels = set(filter(bursts.is_significant, bursts.channel_bytes))
        if not channels or worker_load.estimate_burst_duration_s(bursts.total_bytes) <= MAX_BURST_DURATION_S:
            return allocations
        priority = max(map(get_priority, channels))
        return [each for each in allocations if each.channel in channels or get_priority(each.channel) < priority]

    def _end_streams(self, candidates: list[Allocation], stream_count: int, refusal: Refusal, now_s: float) -> None:
        """End `_SHED_SHARE` of `stream_count` streams."""
        for allocation in self._sort_streams(candidates, now_s)[: math.ceil(_SHED_SHARE * stream_count)]:
            allocation.viewer.sink.close(refusal)
            self.release(allocation)

    def _sort_streams(self, allocations: list[Allocation], now_s: float) -> list[Allocation]:
        """Sort `allocations` in place, in the order in which they are ended, and return them."""
        viewer_counts: Counter[int] = Counter()
        for allocation in self._allocations:
            viewer_counts[allocation.channel] += allocation.viewer.viewer_count

        def compute_rank(allocation: Allocation) -> tuple[float, ...]:
            age_s, channel = now_s - allocation.time_s, allocation.channel
            return self._get_priority(channel), min(age_s, _NEW_STREAM_AGE_S), viewer_counts[channel], age_s

        allocations.sort(key=compute_rank)
        return allocations
