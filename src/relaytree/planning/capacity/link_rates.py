"""Kernels that compute each link's limit and reservation within the trunks' capacities and the senders' egress.

A link requests rate in stages, in the order of their priority. Where a resource cannot hold all requests of a stage,
each of them gets the same share.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, BURST_UNIT_KBIT, HEARTBEAT_KBPS, KBIT_PER_BYTE
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.links import compute_hop_delay_ms
from relaytree.planning.tables.state import (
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

# The stages up to `_SCENE` divide the capacities among the limits, and the others divide them again among the
# reservations. The requests of `REQUIRED` and `RESERVED` are granted already.
STAGE_COUNT = 20
REQUIRED, _FLOOR, _PROTECTION, _MIN_REPLAY, _UNUSABLE_PROTECTION, _JOIN, _PEAK_FLOOR, _DEPUTY, _REPLAY = range(9)
_HEAL, _LEASE, _RESUME, _SCENE, RESERVED, _RAISE, _HEADROOM, _SHORTER_QUEUE = range(9, 17)
_HEAL_RESERVATION, _RESUME_RESERVATION, _SCENE_RESERVATION = range(17, STAGE_COUNT)
# A busy scene precedes its descriptor, so a link's scene headroom lets this many channels double their variability.
_BUSY_CHANNEL_COUNT, _BUSY_FACTOR = 8, 2.0
_BUSY_DEVIATION_S = 4.0  # A burst grows by at most this long at one deviation.
# Routing provides the capacity for floors that add up to this multiple of a link's mean rate, which covers aligned
# keyframes. A higher floor is for the rare peaks of copies, and gets the capacity that remains after the headroom.
MAX_ROUTED_FLOOR_SHARE = 1.25
# A viewer waits for a replay, so up to this multiple of a link's traffic, it precedes the other links' join headroom.
_MIN_REPLAY_FACTOR = 2.0
# Heal and scene headroom leave the rest of a resource free, so that most raises need not wait for its release.
MAX_HEAL_UTILIZATION = 0.95
MAX_OPTIONAL_UTILIZATION = 0.99  # Floors, joins, deputies and leases leave the rest to a descriptor that grows.
# One end of a link must acknowledge a release, so a link between two lost nodes grows only to this share of its trunk.
_MAX_UNRELEASABLE_SHARE = 0.25
# A node's egress, or a hop.
RESOURCE_DTYPE = create_dtype(
    is_usable="?",
    can_send_joins="?",
    can_receive_joins="?",
    is_full="?",
)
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
    # By resource: the nodes, then the hops.
    resources: Records
    shares: Floats  # [resource, stage]; read only for a link that has a resource with `is_full`.
    node_count: int
    min_channel_kbps: float
    is_renewing: bool


class _LinkRates(NamedTuple):
    required_kbps: float
    floor_kbps: float
    scene_kbps: float
    scene_limit_kbps: float
    protection_kbps: float
    overlap_kbps: float
    lease_kbps: float
    target_kbps: float
    join_limit_kbps: float
    reserved_kbps: float
    queue_delay_ms: float
    is_waiting: bool


@inline_kernel
def _grant_rate(inputs: RateInputs, link: Record, requests_kbps: Floats, stage: int, rate_kbps: float) -> float:
    """Record the request of `link` in `stage`, and return its share of it."""
    requests_kbps[stage] = rate_kbps = max(rate_kbps, 0.0)
    hop = inputs.node_count + link.hop
    if inputs.resources[link.source].is_full or inputs.resources[hop].is_full:
        rate_kbps *= min(inputs.shares[link.source, stage], inputs.shares[hop, stage])
    return to_float(np.floor(rate_kbps))


@inline_kernel
def _compute_scene_limit_kbps(link: Record) -> float:
    """Return the limit that `link` requires in a busy scene, or if the keyframes of its periodic streams coincide."""
    aligned_kbps = (link.keyframe_kbit - _BURST_SIZE_KBIT) / (BURST_DURATION_S + link.queue_delay_ms / 1000)
    aligned_kbps = to_float(np.floor(min(aligned_kbps, _BUSY_FACTOR * link.rate_kbps)))
    if link.variance <= 0:
        return aligned_kbps
    burst_kbit = BURST_UNIT_KBIT * math.sqrt(math.sqrt(max(link.burst_power, 1.0)))
    factor = min(1 + _BUSY_DEVIATION_S * math.sqrt(link.variance) / burst_kbit, _BUSY_FACTOR)
    busy_share = _BUSY_CHANNEL_COUNT / max(link.branch_count, _BUSY_CHANNEL_COUNT)
    burst_power = link.burst_power * (1 + busy_share * (factor**4 - 1))
    variance = link.variance * (1 + busy_share * (factor**2 - 1))
    busy_kbps = np.floor(size_link(link.rate_kbps, burst_power, variance, to_float(link.queue_delay_ms)))
    return max(to_float(busy_kbps), aligned_kbps)


@inline_kernel
def _compute_rates(inputs: RateInputs, row: int, requests_kbps: Floats) -> _LinkRates:
    link, headroom, ledger = inputs.links[row], inputs.headrooms[row], inputs.ledger[row]
    source, target = inputs.resources[link.source], inputs.resources[link.target]
    hop = inputs.resources[inputs.node_count + link.hop]
    is_usable = source.is_usable & target.is_usable & hop.is_usable
    is_joinable = source.can_send_joins & target.can_receive_joins & hop.can_send_joins
    required_kbps = max(link.required_kbps, inputs.early_kbps[row]) * is_usable
    # Channels that the plan does not have on the link may have grown since the sender admitted them.
    has_grown = is_usable and ledger.excess_kbps > ledger.reserved_kbps > 0
    requests_kbps[REQUIRED] = admitted_kbps = max(required_kbps, ledger.excess_kbps * has_grown)
    overlap_kbps = required_kbps if inputs.overlap_counts[row] == link.branch_count else inputs.overlap_kbps[row]
    full_floor_kbps = inputs.floor_kbps[row] * (is_usable and ledger.limit_kbps + required_kbps > 0) - required_kbps
    max_floor_kbps = np.floor(MAX_ROUTED_FLOOR_SHARE * max(link.rate_kbps - overlap_kbps, 0.0))
    routed_floor_kbps = floor_kbps = _grant_rate(
        inputs, link, requests_kbps, _FLOOR, min(full_floor_kbps, max_floor_kbps)
    )
    full_protection_kbps = np.ceil(to_float(headroom.protection_kbps)) * is_usable
    protection_kbps = unusable_kbps = _grant_rate(inputs, link, requests_kbps, _PROTECTION, full_protection_kbps)
    if required_kbps == 0 and HEARTBEAT_KBPS < protection_kbps < min(inputs.min_channel_kbps, full_protection_kbps):
        # This share fits no repair, so only the rate for the link's connection precedes the replays of other links.
        connection_kbps = full_protection_kbps * HEARTBEAT_KBPS / protection_kbps
        protection_kbps = _grant_rate(inputs, link, requests_kbps, _PROTECTION, connection_kbps)
    unusable_kbps -= protection_kbps
    full_join_kbps = np.ceil(to_float(headroom.join_kbps))
    replay_kbps = inputs.replay_kbps[row] * (is_usable and ledger.limit_kbps > 0)
    min_replay_kbps = min(replay_kbps, _MIN_REPLAY_FACTOR * link.rate_kbps)
    min_replay_kbps -= required_kbps + floor_kbps + protection_kbps + full_join_kbps
    min_replay_kbps = _grant_rate(inputs, link, requests_kbps, _MIN_REPLAY, min_replay_kbps)
    protection_kbps += _grant_rate(inputs, link, requests_kbps, _UNUSABLE_PROTECTION, unusable_kbps)
    join_kbps = _grant_rate(inputs, link, requests_kbps, _JOIN, full_join_kbps * is_joinable)
    floor_kbps += _grant_rate(inputs, link, requests_kbps, _PEAK_FLOOR, full_floor_kbps - max_floor_kbps)
    deputy_kbps = _grant_rate(inputs, link, requests_kbps, _DEPUTY, np.ceil(to_float(headroom.deputy_kbps)) * is_usable)
    protection_kbps += deputy_kbps
    target_kbps = required_kbps + floor_kbps + protection_kbps + join_kbps
    lease_kbps = np.floor(target_kbps - overlap_kbps - floor_kbps * (max_floor_kbps == 0))
    lease_kbps = max(lease_kbps, ledger.lease_kbps * (is_usable and not inputs.is_renewing))
    scene_limit_kbps = _compute_scene_limit_kbps(link)
    scene_limit_kbps *= is_usable and scene_limit_kbps > required_kbps
    scene_limit_kbps = max(scene_limit_kbps, ledger.scene_limit_kbps * (required_kbps > 0 and not inputs.is_renewing))
    # A lease within the link's own scene headroom must not precede that of other links.
    unused_kbps = max(lease_kbps - target_kbps, 0.0) * (lease_kbps > scene_limit_kbps)
    temporary_kbps = min(min_replay_kbps, max(replay_kbps - target_kbps, 0.0))
    temporary_kbps += _grant_rate(inputs, link, requests_kbps, _REPLAY, replay_kbps - target_kbps - temporary_kbps)
    missing_kbps = unused_kbps - temporary_kbps
    unused_kbps = min(unused_kbps, temporary_kbps) + _grant_rate(inputs, link, requests_kbps, _LEASE, missing_kbps)
    target_kbps += unused_kbps
    join_limit_kbps = target_kbps  # Without failure spare, joins may use all but the temporary rate for replay.
    # The failure spare for a join relay covers only the planned joins, which must not also fill its burst headroom.
    has_spare = protection_kbps + floor_kbps > 0 or inputs.nodes[link.source].join_relay == link.target
    has_spare |= scene_limit_kbps > required_kbps
    planned_rate_kbps = np.ceil(link.rate_kbps + (join_kbps + 1) / (full_join_kbps + 1) * headroom.join_rate_kbps)
    if has_spare:
        # On a deputy's link, joins may use what departed channels have left.
        usable_share = link.rate_kbps / max(required_kbps, 1.0) * (protection_kbps + floor_kbps == deputy_kbps)
        join_limit_kbps = planned_rate_kbps + np.floor(usable_share * unused_kbps)
    target_kbps += max(temporary_kbps - unused_kbps, 0.0)
    max_heal_kbps = math.inf if is_joinable else 0.0
    if not (source.is_usable or target.is_usable):
        share_kbps = _MAX_UNRELEASABLE_SHARE * inputs.hops[link.hop].capacity_kbps
        max_heal_kbps = min(max_heal_kbps, max(share_kbps, ledger.reserved_kbps - target_kbps))
    full_heal_kbps = np.ceil(to_float(headroom.heal_kbps))
    heal_kbps = _grant_rate(inputs, link, requests_kbps, _HEAL, min(full_heal_kbps, max_heal_kbps))
    # A replay has low priority, so it can use the link's other headroom too.
    resume_kbps = (link.rate_kbps + inputs.resume_kbps[row] - target_kbps) * (inputs.resume_kbps[row] > 0)
    resume_kbps = _grant_rate(inputs, link, requests_kbps, _RESUME, min(resume_kbps, max_heal_kbps) - heal_kbps)
    missing_kbps = scene_limit_kbps - target_kbps - heal_kbps - resume_kbps
    scene_kbps = _grant_rate(inputs, link, requests_kbps, _SCENE, missing_kbps)

    requests_kbps[RESERVED] = reserved_kbps = ledger.reserved_kbps
    reserved_kbps += _grant_rate(inputs, link, requests_kbps, _RAISE, admitted_kbps - reserved_kbps)
    is_waiting = reserved_kbps < admitted_kbps
    reserved_kbps += _grant_rate(inputs, link, requests_kbps, _HEADROOM, target_kbps - reserved_kbps)
    # A shorter queue delay waits for the rate that it requires.
    queue_delay_ms = to_float(max(link.queue_delay_ms, ledger.queue_delay_ms) if is_waiting else link.queue_delay_ms)
    # Joins and detours that the plan does not know may fill the old limit, and a shorter queue raises their
    # requirement. The reservation allows for that until the sender reports what it needs.
    grown_kbps = 0.0
    if queue_delay_ms < ledger.queue_delay_ms:
        growth = (_BURST_DURATION_MS + ledger.queue_delay_ms) / (_BURST_DURATION_MS + queue_delay_ms)
        grown_kbps = math.ceil(growth * ledger.reserved_kbps)
    missing_kbps = grown_kbps - reserved_kbps
    if _grant_rate(inputs, link, requests_kbps, _SHORTER_QUEUE, missing_kbps) >= missing_kbps:
        reserved_kbps = max(reserved_kbps, grown_kbps)
    else:  # The planned channels have the rate for the shorter queue already, and joins must leave it to them.
        queue_delay_ms, join_limit_kbps, has_spare = to_float(ledger.queue_delay_ms), planned_rate_kbps, True
    target_kbps += heal_kbps
    missing_kbps = min(target_kbps - reserved_kbps, heal_kbps)
    reserved_kbps += _grant_rate(inputs, link, requests_kbps, _HEAL_RESERVATION, missing_kbps)
    heal_kbps -= max(target_kbps - reserved_kbps, 0.0)
    if headroom.heal_rate_kbps > 0 and heal_kbps >= 0 and join_kbps == full_join_kbps:
        heal_rate_kbps = np.floor((heal_kbps + 1) / (full_heal_kbps + 1) * np.ceil(headroom.heal_rate_kbps))
        join_limit_kbps += heal_rate_kbps if has_spare else heal_kbps
    target_kbps += resume_kbps
    missing_kbps = min(target_kbps - reserved_kbps, resume_kbps)
    reserved_kbps += _grant_rate(inputs, link, requests_kbps, _RESUME_RESERVATION, missing_kbps)
    target_kbps += scene_kbps
    missing_kbps = min(target_kbps - reserved_kbps, scene_kbps)
    reserved_kbps += _grant_rate(inputs, link, requests_kbps, _SCENE_RESERVATION, missing_kbps)
    return _LinkRates(
        required_kbps,
        floor_kbps,
        scene_kbps,
        scene_limit_kbps,
        protection_kbps,
        overlap_kbps,
        lease_kbps,
        target_kbps,
        join_limit_kbps,
        reserved_kbps,
        queue_delay_ms,
        is_waiting or reserved_kbps < required_kbps + routed_floor_kbps + min_replay_kbps,
    )


@entry_kernel
def sum_rates(inputs: RateInputs, rows: Positions, requests_kbps: Floats, sums_kbps: Floats, keys: Positions) -> None:
    """Add the larger of each link's limit and reservation to `sums_kbps` by resource, and write its sort key.

    A key has the row in its low `ROW_BITS`, and is negative for a link without a reservation.
    """
    for row in rows:
        link, rates = inputs.links[row], _compute_rates(inputs, row, requests_kbps)
        for resource in (to_int(link.source), inputs.node_count + link.hop):
            sums_kbps[resource] += max(rates.target_kbps, rates.reserved_kbps)
        keys[row] = (to_int(link.source) << 16 | link.target if rates.reserved_kbps > 0 else -1) << ROW_BITS | row


@entry_kernel
def divide_capacities(
    inputs: RateInputs, capacities_kbps: Floats, requests_kbps: Floats, sums_kbps: Floats, rows: Positions
) -> int:
    """Write `shares`, which start at 1. Lists the links of the full resources in `rows`, and returns their number."""
    count, granted_kbps, requested_kbps = 0, sums_kbps[0], sums_kbps[1]
    for row, link in enumerate(inputs.links):
        rows[count] = row
        count += inputs.resources[link.source].is_full or inputs.resources[inputs.node_count + link.hop].is_full
    for stage in range(STAGE_COUNT):
        if stage in (REQUIRED, RESERVED):
            granted_kbps[:] = 0
            continue
        requested_kbps[:] = 0
        for row in rows[:count]:
            link = inputs.links[row]
            _compute_rates(inputs, row, requests_kbps)
            previous_kbps = _grant_rate(inputs, link, requests_kbps, stage - 1, requests_kbps[stage - 1])
            for resource in (to_int(link.source), inputs.node_count + link.hop):
                granted_kbps[resource] += previous_kbps
                requested_kbps[resource] += requests_kbps[stage]
        utilization = MAX_OPTIONAL_UTILIZATION if stage in (_FLOOR, _JOIN, _PEAK_FLOOR, _DEPUTY, _LEASE) else 1.0
        utilization = MAX_HEAL_UTILIZATION if stage in (_HEAL, _RESUME, _SCENE) else utilization
        for resource, capacity_kbps in enumerate(capacities_kbps):
            free_kbps = max(utilization * capacity_kbps - granted_kbps[resource], 0.0)
            if requested_kbps[resource] > free_kbps:
                inputs.shares[resource, stage] = free_kbps / requested_kbps[resource]
    return count


@entry_kernel
def write_rates(
    inputs: RateInputs,
    rows: Positions,
    requests_kbps: Floats,
    epoch: int,
    positions: Positions,
    table: Records,
    components_kbps: Rates,
) -> bool:
    """Update the ledger, and write each link whose position is not negative. Returns whether a raise waits."""
    is_waiting = False
    for row in rows:
        link, ledger, rates = inputs.links[row], inputs.ledger[row], _compute_rates(inputs, row, requests_kbps)
        limit_kbps = min(rates.target_kbps, rates.reserved_kbps)
        is_waiting |= rates.is_waiting
        # A new queue delay changes the sender's requirement, so its earlier promise no longer holds either.
        if limit_kbps < ledger.limit_kbps or rates.queue_delay_ms != ledger.queue_delay_ms:
            ledger.lowered_epoch, ledger.refill_time_s = epoch, 0.0
        ledger.reserved_kbps, ledger.limit_kbps = rates.reserved_kbps, limit_kbps
        ledger.lease_kbps, ledger.queue_delay_ms = rates.lease_kbps, rates.queue_delay_ms
        ledger.scene_limit_kbps = rates.scene_limit_kbps
        if positions[row] < 0:
            continue
        item = table[positions[row]]
        item.source, item.target, item.queue_delay_ms = link.source, link.target, rates.queue_delay_ms
        item.reserved_kbps, item.limit_kbps = rates.reserved_kbps, limit_kbps
        item.join_limit_kbps = min(rates.join_limit_kbps, limit_kbps)
        item.hop_delay_ms = compute_hop_delay_ms(inputs.nodes, inputs.hops, link, rates.queue_delay_ms)
        _write_components(rates, link.rate_kbps, components_kbps[positions[row]])
    return is_waiting


@inline_kernel
def _write_components(rates: _LinkRates, rate_kbps: float, components_kbps: Rates) -> None:
    traffic_kbps, lower_kbps = max(rate_kbps - rates.overlap_kbps, 0.0), 0.0
    steady_kbps = max(rates.required_kbps + rates.floor_kbps + rates.scene_kbps - rates.overlap_kbps, traffic_kbps)
    # A lease above the current requirement is headroom for joins. The remainder waits for a move or a release.
    protected_kbps, leased_kbps = steady_kbps + rates.protection_kbps, rates.target_kbps - rates.overlap_kbps
    for column, level_kbps in enumerate((traffic_kbps, steady_kbps, protected_kbps, leased_kbps, rates.reserved_kbps)):
        level_kbps = min(max(level_kbps, lower_kbps), rates.reserved_kbps)
        components_kbps[column], lower_kbps = level_kbps - lower_kbps, level_kbps
