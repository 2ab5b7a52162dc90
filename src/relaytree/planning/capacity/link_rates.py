"""Kernels that compute each link's limit and reservation within the trunks' capacities and the senders' egress.

Routing has granted the rate that a link's channels require. Every other rate belongs to a *class*. The classes get
capacity in their order, and where a resource cannot hold all requests of one, each gets the same share. Raises of the
reservations follow the same order, beside the reservations that are not released yet. See journal/rate-classes.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, BURST_UNIT_KBIT, HEARTBEAT_KBPS, KBIT_PER_BYTE
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.links import compute_hop_delay_ms
from relaytree.planning.tables.state import (
    Indexes,
    Positions,
    Rates,
    Record,
    Records,
    create_dtype,
    entry_kernel,
    inline_kernel,
    size_link,
    to_float,
    to_int,
)

CLASS_COUNT = 10
(
    # What the promises require first.
    SERVED,  # The floors that routing has provided for.
    FAILURE,  # The spare for the worst failure of one edge.
    TEMPORARY,  # The first part of a replay.
    JOIN,  # The forecast joins.
    # What they require in rarer cases. Each of these can fill a resource.
    DEPUTY,  # The spare of deputies and bypasses, and higher floors.
    REPLAY,  # The rest of a replay.
    HEAL,  # The return of disconnected edges.
    RESUME,  # Their viewers' replays, and the listed edges of steered viewers.
    # Optional headroom.
    RETAINED,  # The rate that a link keeps until the next renewal.
    SCENE,  # The rate for a busy scene.
) = range(CLASS_COUNT)
# The share of a resource up to which each class gets rate. The rest lets most raises precede a release.
_MAX_UTILIZATIONS = (0.99, 1.0, 1.0, 0.99, 0.99, 1.0, 0.99, 0.95, 0.99, 0.95)
# Reservations rise in steps, each for the admitted channels and this many classes. One step adds the shorter queues.
_RAISED_CLASS_COUNTS, _SHORTER_QUEUE_STEP = (0, DEPUTY, SCENE, SCENE, CLASS_COUNT), 3
MIN_FULL_UTILIZATION = min(_MAX_UTILIZATIONS)
# The columns of a link's row of requests, in kbit/s. The first ones have the rate that each class adds to the limit.
# From `_LEVELS` on, each has a limit that it requests too, toward which the earlier classes count.
_LEVELS = CLASS_COUNT
COLUMN_COUNT = 2 * CLASS_COUNT + 6
# `_ADMITTED` is `_REQUIRED`, or what the sender needs. `_SHORTER_QUEUE` is the reservation for a shorter queue delay.
_REQUIRED, _ADMITTED, _SHORTER_QUEUE, _RESERVED, _SENDER, _HOP = range(2 * CLASS_COUNT, COLUMN_COUNT)
_MAX_RATE_KBPS = 2.0**31 - 1

# A busy scene precedes its descriptor, so a link's scene headroom lets some channels double their variability. A longer
# queue delay means that its paths have more slack for a rare wait, so their number falls between these two delays.
_BUSY_CHANNEL_COUNTS, _BUSY_QUEUE_DELAYS_MS, _BUSY_FACTOR = (2.0, 1.0), (110.0, 140.0), 2.0
_BUSY_DEVIATION_S = 4.0  # A burst grows by at most this long at one deviation.
# Routing provides the capacity for floors that add up to this multiple of a link's mean rate, which covers aligned
# keyframes. A higher floor is for the rare peaks of copies.
MAX_ROUTED_FLOOR_SHARE = 1.25
# A viewer waits for a replay, so up to this multiple of a link's traffic, it precedes the other links' join headroom.
_MIN_REPLAY_FACTOR = 2.0
# One end of a link must acknowledge a release, so a link between two lost nodes grows only to this share of its trunk.
_MAX_UNRELEASABLE_SHARE = 0.25
# A node's egress, or a hop.
RESOURCE_DTYPE = create_dtype(is_usable="?", can_send_joins="?", can_receive_joins="?")
ROW_BITS = 31
_BURST_DURATION_MS = 1000 * BURST_DURATION_S
_BURST_SIZE_KBIT = BURST_SIZE_BYTES * KBIT_PER_BYTE


class RateInputs(NamedTuple):
    nodes: Records
    hops: Records
    # By link.
    links: Records
    headrooms: Records
    ledger: Records
    floor_kbps: Floats
    replay_kbps: Floats
    resume_kbps: Floats
    early_kbps: Floats  # The least required rate. A trial has shown that a whole channel fits there.
    overlap_kbps: Floats
    overlap_counts: NDArray[np.intp]
    resources: Records  # The nodes, then the hops.
    is_renewing: bool


@inline_kernel
def _compute_scene_limit_kbps(link: Record) -> float:
    """Return the limit that `link` requires in a busy scene, or if the keyframes of its periodic streams coincide."""
    aligned_kbps = (link.keyframe_kbit - _BURST_SIZE_KBIT) / (BURST_DURATION_S + link.queue_delay_ms / 1000)
    aligned_kbps = to_float(np.floor(min(aligned_kbps, _BUSY_FACTOR * link.rate_kbps)))
    if link.variance <= 0:
        return aligned_kbps
    burst_kbit = BURST_UNIT_KBIT * math.sqrt(math.sqrt(max(link.burst_power, 1.0)))
    factor = min(1 + _BUSY_DEVIATION_S * math.sqrt(link.variance) / burst_kbit, _BUSY_FACTOR)
    (max_count, min_count), (short_ms, long_ms) = _BUSY_CHANNEL_COUNTS, _BUSY_QUEUE_DELAYS_MS
    slack_share = min(max((link.queue_delay_ms - short_ms) / (long_ms - short_ms), 0.0), 1.0)
    busy_share = min((max_count - slack_share * (max_count - min_count)) / max(link.branch_count, 1), 1.0)
    burst_power = link.burst_power * (1 + busy_share * (factor**4 - 1))
    variance = link.variance * (1 + busy_share * (factor**2 - 1))
    busy_kbps = np.floor(size_link(link.rate_kbps, burst_power, variance, to_float(link.queue_delay_ms)))
    return max(to_float(busy_kbps), aligned_kbps)


@inline_kernel
def _check_link(inputs: RateInputs, link: Record) -> tuple[bool, bool]:
    """Return whether `link` is usable, and whether it gets join headroom."""
    source, target = inputs.resources[link.source], inputs.resources[link.target]
    hop = inputs.resources[len(inputs.nodes) + link.hop]
    is_usable = source.is_usable & target.is_usable & hop.is_usable
    return is_usable, source.can_send_joins & target.can_receive_joins & hop.can_send_joins


@inline_kernel
def _get_overlap_kbps(inputs: RateInputs, row: int, required_kbps: float) -> float:
    is_all_overlap = inputs.overlap_counts[row] == inputs.links[row].branch_count
    return required_kbps if is_all_overlap else to_float(inputs.overlap_kbps[row])


@inline_kernel
def _compute_max_floor_kbps(inputs: RateInputs, row: int, required_kbps: float) -> float:
    """Return the most that a floor adds in the class `SERVED`."""
    rate_kbps = inputs.links[row].rate_kbps - _get_overlap_kbps(inputs, row, required_kbps)
    return to_float(np.floor(MAX_ROUTED_FLOOR_SHARE * max(rate_kbps, 0.0)))


@inline_kernel
def _compute_max_heal_kbps(inputs: RateInputs, row: int, limit_kbps: float) -> float:
    """Return the rate that a heal may add to `limit_kbps`."""
    link = inputs.links[row]
    if inputs.resources[link.source].is_usable or inputs.resources[link.target].is_usable:
        return math.inf
    share_kbps = _MAX_UNRELEASABLE_SHARE * inputs.hops[link.hop].capacity_kbps
    return to_float(max(share_kbps, inputs.ledger[row].reserved_kbps - limit_kbps))


@inline_kernel
def _add_request(request: Indexes, rate_class: int, limit_kbps: float, rate_kbps: float, level_kbps: float) -> float:
    """Request `rate_kbps` above `limit_kbps`, and at least a limit of `level_kbps`. Return the new limit."""
    request[_LEVELS + rate_class] = min(level_kbps, _MAX_RATE_KBPS)
    request[rate_class] = min(max(rate_kbps, level_kbps - limit_kbps, 0.0), _MAX_RATE_KBPS - limit_kbps)
    return to_float(limit_kbps + request[rate_class])


@inline_kernel
def _write_request(inputs: RateInputs, row: int, request: Indexes) -> None:
    link, headroom, ledger = inputs.links[row], inputs.headrooms[row], inputs.ledger[row]
    is_usable, is_joinable = _check_link(inputs, link)
    required_kbps = np.ceil(max(link.required_kbps, inputs.early_kbps[row])) * is_usable
    # Channels that the plan does not have on the link may have grown since the sender admitted them.
    has_grown = is_usable and ledger.excess_kbps > ledger.reserved_kbps > 0
    request[_REQUIRED], request[_ADMITTED] = required_kbps, max(required_kbps, ledger.excess_kbps * has_grown)
    request[_SENDER], request[_HOP] = link.source, len(inputs.nodes) + link.hop

    floor_kbps = inputs.floor_kbps[row] * (is_usable and ledger.limit_kbps + required_kbps > 0) - required_kbps
    max_floor_kbps = _compute_max_floor_kbps(inputs, row, required_kbps)
    limit_kbps = _add_request(request, SERVED, required_kbps, min(floor_kbps, max_floor_kbps), 0.0)

    limit_kbps = _add_request(request, FAILURE, limit_kbps, np.ceil(headroom.protection_kbps) * is_usable, 0.0)

    replay_kbps = inputs.replay_kbps[row] * (is_usable and ledger.limit_kbps > 0)
    level_kbps = min(replay_kbps, _MIN_REPLAY_FACTOR * link.rate_kbps) - headroom.join_kbps
    limit_kbps = _add_request(request, TEMPORARY, limit_kbps, 0.0, level_kbps)
    limit_kbps = _add_request(request, JOIN, limit_kbps, np.ceil(headroom.join_kbps) * is_joinable, 0.0)

    rate_kbps = max(floor_kbps - max_floor_kbps, 0.0) + np.ceil(headroom.deputy_kbps) * is_usable
    limit_kbps = _add_request(request, DEPUTY, limit_kbps, rate_kbps, 0.0)
    limit_kbps = _add_request(request, REPLAY, limit_kbps, 0.0, replay_kbps)

    max_heal_kbps = _compute_max_heal_kbps(inputs, row, limit_kbps) if is_joinable else 0.0
    # A replay has low priority on its link, so it can use the link's other headroom too.
    resume_kbps = (link.rate_kbps + inputs.resume_kbps[row] - limit_kbps) * (inputs.resume_kbps[row] > 0)
    heal_kbps = min(max(np.ceil(to_float(headroom.heal_kbps)), resume_kbps), max_heal_kbps)
    return_kbps = min(np.ceil(to_float(headroom.heal_kbps)), heal_kbps) * (inputs.resume_kbps[row] > 0)
    limit_kbps = _add_request(request, HEAL, limit_kbps, return_kbps, 0.0)
    limit_kbps = _add_request(request, RESUME, limit_kbps, heal_kbps - return_kbps, 0.0)

    scene_kbps = _compute_scene_limit_kbps(link)
    is_kept = is_usable and not inputs.is_renewing
    scene_kbps *= is_usable and scene_kbps > required_kbps
    ledger.scene_limit_kbps = max(scene_kbps, ledger.scene_limit_kbps * (is_kept and required_kbps > 0))
    # A lease within the link's own scene headroom must not precede that of other links.
    level_kbps = ledger.lease_kbps * (is_kept and ledger.lease_kbps > ledger.scene_limit_kbps)
    limit_kbps = _add_request(request, RETAINED, limit_kbps, 0.0, level_kbps)
    limit_kbps = _add_request(request, SCENE, limit_kbps, 0.0, ledger.scene_limit_kbps)

    # Joins and detours that the plan does not know may fill the old limit, and a shorter queue raises their
    # requirement. The reservation allows for that until the sender reports what it needs.
    request[_SHORTER_QUEUE] = 0
    if link.queue_delay_ms < ledger.queue_delay_ms:
        growth = (_BURST_DURATION_MS + ledger.queue_delay_ms) / (_BURST_DURATION_MS + to_float(link.queue_delay_ms))
        request[_SHORTER_QUEUE] = min(math.ceil(growth * ledger.reserved_kbps), _MAX_RATE_KBPS)
    request[_RESERVED] = max(ledger.reserved_kbps, limit_kbps, request[_ADMITTED], request[_SHORTER_QUEUE])


@entry_kernel
def request_rates(inputs: RateInputs, rows: Positions, requests: Indexes, sums_kbps: Floats) -> None:
    """Write the `rows` of `requests` as for unlimited capacity, and add their reservations to `sums_kbps`."""
    for row in rows:
        request = requests[row]
        _write_request(inputs, row, request)
        sums_kbps[request[_SENDER]] += request[_RESERVED]
        sums_kbps[request[_HOP]] += request[_RESERVED]


@inline_kernel
def _sum_limit_kbps(request: Indexes, class_count: int) -> int:
    """Return the limit that the required rate and the first `class_count` classes give."""
    limit_kbps = to_int(request[_REQUIRED])
    for rate_class in range(class_count):
        limit_kbps += request[rate_class]
    return limit_kbps


@inline_kernel
def _add_rate(request: Indexes, sums_kbps: Floats, rate_kbps: float) -> None:
    if rate_kbps:
        sums_kbps[request[_SENDER]] += rate_kbps
        sums_kbps[request[_HOP]] += rate_kbps


@inline_kernel
def _compute_shares(
    capacities_kbps: Floats,
    utilization: float,
    leased_kbps: Floats,
    granted_kbps: Floats,
    requested_kbps: Floats,
    shares: Floats,
) -> None:
    """Write the share of `requested_kbps` that each resource can grant, and clear those sums for the next class."""
    for resource, capacity_kbps in enumerate(capacities_kbps):
        free_kbps = max(min(utilization * capacity_kbps, leased_kbps[resource]) - granted_kbps[resource], 0.0)
        shares[resource] = free_kbps / requested_kbps[resource] if requested_kbps[resource] > free_kbps else 1.0
        requested_kbps[resource] = 0


@inline_kernel
def _apply_shares(request: Indexes, shares: Floats, rate_kbps: int) -> int:
    return to_int(rate_kbps * min(shares[request[_SENDER]], shares[request[_HOP]]))


@entry_kernel
def divide_limits(
    requests: Indexes,
    capacities_kbps: Floats,
    optional_capacities_kbps: Floats,
    leased_kbps: Floats,
    min_channel_kbps: float,
    sums: Floats,
) -> None:
    """Lower the classes of `requests` to their shares of the capacities, and to `leased_kbps`.

    The optional classes have `optional_capacities_kbps`. `sums` is three rows of zeros by resource.
    """
    granted_kbps, requested_kbps, shares = sums[0], sums[1], sums[2]
    for request in requests:
        _add_rate(request, granted_kbps, request[_ADMITTED])
        _add_rate(request, requested_kbps, request[SERVED])
    for rate_class, utilization in enumerate(_MAX_UTILIZATIONS):
        next_class = rate_class + 1
        max_kbps = capacities_kbps if rate_class < RETAINED else optional_capacities_kbps
        _compute_shares(max_kbps, utilization, leased_kbps, granted_kbps, requested_kbps, shares)
        for request in requests:
            rate_kbps = _apply_shares(request, shares, request[rate_class])
            is_partial = rate_kbps < request[rate_class] and rate_kbps < min_channel_kbps
            if rate_class == FAILURE and request[_REQUIRED] == 0 and is_partial:
                rate_kbps = min(
                    rate_kbps, HEARTBEAT_KBPS
                )  # The share fits no repair, so the link only keeps its connection.
            request[rate_class] = rate_kbps
            _add_rate(request, granted_kbps, rate_kbps)
            if next_class < CLASS_COUNT:
                missing_kbps = request[_LEVELS + next_class] - _sum_limit_kbps(request, next_class)
                request[next_class] = max(request[next_class], missing_kbps)
                _add_rate(request, requested_kbps, request[next_class])


def sum_promised_kbps(requests: Indexes) -> NDArray[np.int64]:
    """Return each link's reservation without the optional classes."""
    limits_kbps = requests[:, _REQUIRED] + requests[:, :RETAINED].sum(axis=1, dtype=np.int64)
    return np.asarray(np.maximum(limits_kbps, requests[:, _ADMITTED]))


def sum_served_kbps(requests: Indexes) -> NDArray[np.int64]:
    """Return each link's reservation for its branches and their floor."""
    return np.asarray(np.maximum(requests[:, _REQUIRED] + requests[:, SERVED].astype(np.int64), requests[:, _ADMITTED]))


def sum_requested_kbps(requests: Indexes, old_kbps: Floats) -> Floats:
    """Return each link's whole reservation, without what depends on the unreleased part of `old_kbps`."""
    limits_kbps = requests[:, _REQUIRED] + requests[:, :CLASS_COUNT].sum(axis=1, dtype=np.int64)
    shorter_queue_kbps = requests[:, _SHORTER_QUEUE] * (limits_kbps / old_kbps.clip(1)).clip(max=1)
    return np.asarray(np.maximum(limits_kbps, shorter_queue_kbps))


@inline_kernel
def _compute_raise_kbps(request: Indexes, step: int) -> int:
    """Return what the reservation lacks in this step of `_RAISED_CLASS_COUNTS`."""
    level_kbps = max(_sum_limit_kbps(request, _RAISED_CLASS_COUNTS[step]), to_int(request[_ADMITTED]))
    if step == _SHORTER_QUEUE_STEP:
        level_kbps = max(level_kbps, to_int(request[_SHORTER_QUEUE]))
    return max(level_kbps - to_int(request[_RESERVED]), 0)


@entry_kernel
def divide_raises(requests: Indexes, old_kbps: Floats, capacities_kbps: Floats, sums: Floats) -> None:
    """Raise the reservations from `old_kbps` toward the limits. `sums` is three rows of zeros by resource."""
    granted_kbps, requested_kbps, shares = sums[0], sums[1], sums[2]
    for row, request in enumerate(requests):
        request[_RESERVED] = old_kbps[row]
        _add_rate(request, granted_kbps, old_kbps[row])
        _add_rate(request, requested_kbps, _compute_raise_kbps(request, 0))
    for step in range(len(_RAISED_CLASS_COUNTS)):
        _compute_shares(capacities_kbps, 1.0, capacities_kbps, granted_kbps, requested_kbps, shares)
        for request in requests:
            raise_kbps = _apply_shares(request, shares, _compute_raise_kbps(request, step))
            request[_RESERVED] += raise_kbps
            _add_rate(request, granted_kbps, raise_kbps)
            if step + 1 < len(_RAISED_CLASS_COUNTS):
                _add_rate(request, requested_kbps, _compute_raise_kbps(request, step + 1))


@entry_kernel
def select_full_links(requests: Indexes, is_full: NDArray[np.bool_], is_selected: NDArray[np.bool_]) -> None:
    for row, request in enumerate(requests):
        is_selected[row] = is_full[request[_SENDER]] | is_full[request[_HOP]]


@entry_kernel
def write_sort_keys(links: Records, rows: Positions, requests: Indexes, keys: Positions) -> None:
    """A key has the row in its low `ROW_BITS`, and is negative for a link without a reservation."""
    for row in rows:
        pair_key = to_int(links[row].source) << 16 | links[row].target
        keys[row] = (pair_key if requests[row, _RESERVED] > 0 else -1) << ROW_BITS | row


class _LinkRates(NamedTuple):
    """The parts of a link's granted classes."""

    floor_kbps: float
    protection_kbps: float
    join_kbps: float
    deputy_kbps: float
    heal_kbps: float
    unused_kbps: float  # What the lease adds.


@inline_kernel
def _split_classes(inputs: RateInputs, row: int, request: Indexes) -> _LinkRates:
    """Also updates the lease."""
    link, headroom, ledger = inputs.links[row], inputs.headrooms[row], inputs.ledger[row]
    is_usable, required_kbps = _check_link(inputs, link)[0], to_float(request[_REQUIRED])
    overlap_kbps = _get_overlap_kbps(inputs, row, required_kbps)
    routed_kbps = _compute_max_floor_kbps(inputs, row, required_kbps)
    peak_kbps = np.floor(inputs.floor_kbps[row] - required_kbps - routed_kbps) * is_usable
    peak_kbps = min(max(peak_kbps, 0.0), to_float(request[DEPUTY]))
    floor_kbps, join_kbps = request[SERVED] + peak_kbps, to_float(request[JOIN])
    deputy_kbps = request[DEPUTY] - peak_kbps
    standing_kbps = required_kbps + floor_kbps + request[FAILURE] + join_kbps + deputy_kbps
    lease_kbps = np.floor(standing_kbps - overlap_kbps - floor_kbps * (routed_kbps == 0))
    ledger.lease_kbps = max(lease_kbps, ledger.lease_kbps * (is_usable and not inputs.is_renewing))
    unused_kbps = max(min(request[_LEVELS + RETAINED], _sum_limit_kbps(request, RETAINED + 1)) - standing_kbps, 0.0)
    heal_kbps = to_float(request[HEAL]) + request[RESUME]
    heal_kbps = min(heal_kbps, np.ceil(to_float(headroom.heal_kbps)), request[_RESERVED] - standing_kbps)
    return _LinkRates(floor_kbps, to_float(request[FAILURE]), join_kbps, deputy_kbps, heal_kbps, unused_kbps)


@inline_kernel
def _compute_join_limit_kbps(
    inputs: RateInputs, row: int, required_kbps: float, rates: _LinkRates, is_queue_kept: bool
) -> float:
    """With `is_queue_kept`, the planned channels have the rate for a shorter queue, and joins must leave it to them."""
    link, headroom = inputs.links[row], inputs.headrooms[row]
    full_join_kbps, spare_kbps = np.ceil(to_float(headroom.join_kbps)), rates.protection_kbps + rates.floor_kbps
    has_heal = headroom.heal_rate_kbps > 0 and rates.heal_kbps >= 0 and rates.join_kbps == full_join_kbps
    # The failure spare for a join relay covers only the planned joins, which must not also fill its burst headroom.
    has_spare = spare_kbps + rates.deputy_kbps > 0 or inputs.nodes[link.source].join_relay == link.target
    if not (has_spare or is_queue_kept or inputs.ledger[row].scene_limit_kbps > required_kbps):
        return required_kbps + rates.join_kbps + max(rates.unused_kbps, rates.heal_kbps * has_heal)
    planned_kbps = np.ceil(link.rate_kbps + (rates.join_kbps + 1) / (full_join_kbps + 1) * headroom.join_rate_kbps)
    # Without spare for planned channels, joins may use what departed channels have left.
    usable_share = link.rate_kbps / max(required_kbps, 1.0) * (spare_kbps == 0 and not is_queue_kept)
    heal_share = (rates.heal_kbps + 1) / (np.ceil(to_float(headroom.heal_kbps)) + 1) * has_heal
    extra_kbps = max(usable_share * rates.unused_kbps, heal_share * np.ceil(to_float(headroom.heal_rate_kbps)))
    return to_float(planned_kbps + np.floor(extra_kbps))


@entry_kernel
def write_rates(
    inputs: RateInputs,
    rows: Positions,
    requests: Indexes,
    epoch: int,
    positions: Positions,
    table: Records,
    components_kbps: Rates,
) -> bool:
    """Update the ledger, and write each link whose position is not negative. Returns whether a raise waits."""
    has_waiting_link = False
    for row in rows:
        link, ledger, request = inputs.links[row], inputs.ledger[row], requests[row]
        rates, target_kbps = _split_classes(inputs, row, request), to_float(_sum_limit_kbps(request, CLASS_COUNT))
        reserved_kbps, queue_delay_ms = to_float(request[_RESERVED]), to_float(link.queue_delay_ms)
        is_waiting = reserved_kbps < request[_ADMITTED]
        is_queue_kept = not is_waiting and reserved_kbps < request[_SHORTER_QUEUE]
        if is_waiting or is_queue_kept:  # A shorter queue delay waits for the rate that it requires.
            queue_delay_ms = max(queue_delay_ms, to_float(ledger.queue_delay_ms))
            reserved_kbps = min(reserved_kbps, max(ledger.reserved_kbps, target_kbps, to_float(request[_ADMITTED])))
        limit_kbps = min(target_kbps, reserved_kbps)
        urgent_kbps = _sum_limit_kbps(request, SERVED + 1) + request[TEMPORARY]
        has_waiting_link |= is_waiting or reserved_kbps < urgent_kbps
        # A new queue delay changes the sender's requirement, so its earlier promise no longer holds either.
        if limit_kbps < ledger.limit_kbps or queue_delay_ms != ledger.queue_delay_ms:
            ledger.lowered_epoch, ledger.refill_time_s = epoch, 0.0
        ledger.reserved_kbps, ledger.limit_kbps, ledger.queue_delay_ms = reserved_kbps, limit_kbps, queue_delay_ms
        if positions[row] < 0:
            continue
        item, required_kbps = table[positions[row]], to_float(request[_REQUIRED])
        item.source, item.target, item.queue_delay_ms = link.source, link.target, queue_delay_ms
        item.reserved_kbps, item.limit_kbps = reserved_kbps, limit_kbps
        item.join_limit_kbps = min(
            _compute_join_limit_kbps(inputs, row, required_kbps, rates, is_queue_kept), limit_kbps
        )
        item.hop_delay_ms = compute_hop_delay_ms(inputs.nodes, inputs.hops, link, queue_delay_ms)
        overlap_kbps = _get_overlap_kbps(inputs, row, required_kbps)
        traffic_kbps = max(link.rate_kbps - overlap_kbps, 0.0)
        steady_kbps = max(required_kbps + rates.floor_kbps + request[SCENE] - overlap_kbps, traffic_kbps)
        # A lease above the current requirement is headroom for joins. The remainder waits for a move or a release.
        protected_kbps = steady_kbps + rates.protection_kbps + rates.deputy_kbps
        levels_kbps = traffic_kbps, steady_kbps, protected_kbps, target_kbps - overlap_kbps, reserved_kbps
        _write_components(levels_kbps, components_kbps[positions[row]])
    return has_waiting_link


@inline_kernel
def _write_components(levels_kbps: tuple[float, ...], components_kbps: Rates) -> None:
    """Write the differences of `levels_kbps`, of which the last is the reservation."""
    lower_kbps = 0.0
    for column, level_kbps in enumerate(levels_kbps):
        level_kbps = min(max(level_kbps, lower_kbps), levels_kbps[-1])
        components_kbps[column], lower_kbps = level_kbps - lower_kbps, level_kbps
