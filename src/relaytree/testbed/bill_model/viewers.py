"""The requests of all edges: one per (channel, edge) pair, from its first viewer to its last."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.plan import compute_pair_keys, compute_table_keys, find_keys, find_refused_pairs
from relaytree.model.refusal import Resource
from relaytree.model.scenario import find_last_rows
from relaytree.node.timing import ADMISSION_TIMEOUT_S, REVOCATION_TIMEOUT_S
from relaytree.testbed.bill_model.network import Indexes, Network

_IDLE, _WAITING, _SERVED = range(3)
_REQUEST_DTYPE = np.dtype([("channel", "i8"), ("edge", "i8"), ("time_s", "f8"), ("viewers", "i8"), ("is_refused", "?")])


class Viewers:
    """A refused request is counted once and is retried for as long as its pair has viewers."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._states = np.zeros((len(network.plan.topology.channels), len(network.plan.topology.nodes)), np.uint8)
        self._waiting = np.empty(0, _REQUEST_DTYPE)
        self._changes: list[tuple[float, int, NDArray[np.uint32]]] = []  # Time, 1 or -1 for an end, pair keys.
        self._revocation_times_s: dict[int, float] = {}  # By key of `Plan.refusals`, for the served pairs.
        self.has_leader = True
        self.request_count = self.refusal_count = self.max_waiting_viewer_count = 0
        self.blocked_count = 0  # Requests that the standing headroom did not admit.
        self.max_wait_s = 0.0  # Of the blocked requests that were admitted before a refusal.

    def get_served_pairs(self) -> tuple[Indexes, Indexes]:
        channels, edges = np.nonzero(self._states == _SERVED)
        return channels, edges

    def get_waiting_pairs(self) -> tuple[Indexes, Indexes]:
        return self._waiting["channel"].copy(), self._waiting["edge"].copy()

    def compute_served_durations_s(self, channels: Indexes, edges: Indexes, now_s: float) -> NDArray[np.float64]:
        """Return for how long each of these pairs, which are sorted, has been served."""
        keys, durations_s = compute_pair_keys(channels, edges), np.zeros(len(channels))
        for time_s, sign, changed_keys in self._changes if len(keys) else ():
            rows, is_selected = find_keys(keys, changed_keys)
            durations_s[rows[is_selected]] += sign * (now_s - time_s)
        return durations_s

    def apply_demand(self, rows: NDArray[Any], now_s: float) -> None:
        """Apply demand rows, of which the last of each pair counts."""
        rows = rows[find_last_rows(rows["channel"].astype(np.int64) * self._states.shape[1] + rows["edge"])]
        channels, edges = rows["channel"].astype(np.int64), rows["edge"].astype(np.int64)
        states, has_viewers = self._states[channels, edges], rows["viewers"] > 0
        is_leaving = (states == _SERVED) & ~has_viewers
        self._network.leave_channels(channels[is_leaving], edges[is_leaving])
        self._changes.append((now_s, -1, compute_pair_keys(channels[is_leaving], edges[is_leaving])))
        self._states[channels[~has_viewers], edges[~has_viewers]] = _IDLE
        self._waiting = self._waiting[self._states[self.get_waiting_pairs()] == _WAITING]
        if len(self._waiting):
            keys = compute_pair_keys(*self.get_waiting_pairs())
            positions, is_changed = find_keys(compute_pair_keys(channels, edges), keys)
            self._waiting["viewers"][is_changed] = rows["viewers"][positions[is_changed]]
        is_new = (states == _IDLE) & has_viewers
        requests = np.zeros(is_new.sum(), _REQUEST_DTYPE)
        requests["channel"], requests["edge"], requests["time_s"] = channels[is_new], edges[is_new], now_s
        requests["viewers"] = rows["viewers"][is_new]
        blocked_requests = requests[~self._send_requests(requests, now_s)]
        self._waiting = np.concatenate([self._waiting, blocked_requests])
        self.request_count += len(requests)
        self.blocked_count += len(blocked_requests)
        self.max_waiting_viewer_count = max(self.max_waiting_viewer_count, int(self._waiting["viewers"].sum()))

    def end_refused_pairs(self, channels: list[int], now_s: float) -> None:
        """End the served pairs that the plan refuses for delay or has preempted, and all refused ones of `channels`."""
        refusals = self._network.plan.refusals
        refusals = refusals[self._states[refusals["channel"], refusals["edge"]] == _SERVED]
        keys = compute_table_keys(refusals).tolist()
        times_s = [self._revocation_times_s.get(key, now_s + REVOCATION_TIMEOUT_S) for key in keys]
        self._revocation_times_s = dict(zip(keys, times_s, strict=True)) if self.has_leader else {}
        is_due = (np.array(times_s) <= now_s) & (refusals["resource"] == Resource.DELAY)
        is_due |= refusals["resource"] >= Resource.PREEMPTED_TRUNK
        if len(refusals := refusals[is_due | np.isin(refusals["channel"], channels)]):
            self._end_pairs(refusals["channel"], refusals["edge"], now_s)

    def end_channels(self, channels: list[int], now_s: float) -> None:
        origins = [self._network.plan.get_active_origin(channel) for channel in channels]
        self._end_pairs(np.array(channels), np.array(origins), now_s)

    def _end_pairs(self, channels: NDArray[Any], edges: NDArray[Any], now_s: float) -> None:
        """Stop these pairs' subscriptions, and so those below them. Their viewers ask again."""
        channels, edges = self._network.interrupt_subtrees(channels.astype(np.int64), edges.astype(np.int64))
        is_served = self._states[channels, edges] == _SERVED
        channels, edges = channels[is_served], edges[is_served]
        requests = np.zeros(len(channels), _REQUEST_DTYPE)
        requests["channel"], requests["edge"], requests["time_s"] = channels, edges, now_s
        pairs = requests["channel"].copy(), requests["edge"].copy()
        self._network.leave_channels(*pairs)
        self._changes.append((now_s, -1, compute_pair_keys(*pairs)))
        self._states[pairs], self._waiting = _WAITING, np.concatenate([self._waiting, requests])

    def retry_requests(self, now_s: float) -> None:
        if not len(self._waiting):
            return
        self._refuse_requests(now_s - self._waiting["time_s"] > ADMISSION_TIMEOUT_S)
        is_admitted = self._send_requests(self._waiting, now_s)
        request_times_s = self._waiting["time_s"][is_admitted & ~self._waiting["is_refused"]]
        self.max_wait_s = max(self.max_wait_s, now_s - float(request_times_s.min(initial=now_s)))
        self._waiting = self._waiting[~is_admitted]
        self._refuse_requests(find_refused_pairs(self._network.plan, *self.get_waiting_pairs()))

    def _refuse_requests(self, is_refused: NDArray[np.bool_]) -> None:
        self.refusal_count += int((is_refused & ~self._waiting["is_refused"]).sum())
        self._waiting["is_refused"] |= is_refused

    def _send_requests(self, requests: NDArray[Any], now_s: float) -> NDArray[np.bool_]:
        channels, edges = requests["channel"].copy(), requests["edge"].copy()
        refusals = self._network.plan.refusals
        refused_keys = compute_table_keys(refusals[(refusals["resource"] >= Resource.TRUNK) & self.has_leader])
        is_admitted = ~find_keys(refused_keys, compute_pair_keys(edges, channels))[1]
        is_admitted[is_admitted] = self._network.join_channels(channels[is_admitted], edges[is_admitted])
        self._states[channels, edges] = np.where(is_admitted, _SERVED, _WAITING)
        self._changes.append((now_s, 1, compute_pair_keys(channels[is_admitted], edges[is_admitted])))
        return is_admitted
