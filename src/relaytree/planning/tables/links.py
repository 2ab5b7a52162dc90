"""Kernels that add branches to links and remove them, and keep every resource's usage current."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relaytree.model.node_plan import NO_NODE
from relaytree.planning.jit.prefetch import prefetch
from relaytree.planning.tables.state import (
    ACTIVE,
    FLAGS_PER_WORD,
    LINK_COUNT,
    NO_INDEX,
    NO_LINK,
    OVERLAP_COUNT,
    QUEUE_CHANGE_COUNT,
    STALE,
    Indexes,
    Positions,
    Record,
    Records,
    State,
    entry_kernel,
    inline_kernel,
    kernel,
    size_link,
    to_float,
    to_int,
)

# A maximum over failures is approximated by this norm, whose increments guide the placement of relays.
NORM_POWER = 8
_EVERY_BYTE = 0x0101010101010101


@inline_kernel
def raise_to_norm_power(value: Any) -> Any:
    square = value * value
    fourth_power = square * square
    return fourth_power * fourth_power


@kernel
def list_flagged_nodes(state: State, channel_index: int, mask: int) -> int:
    """Write the nodes that have a flag in `mask` to `flagged_nodes`, and return their number."""
    flags, words, count = state.flags[channel_index], state.flag_words[channel_index], 0
    for word in range(len(words)):
        if words[word] & mask * _EVERY_BYTE:
            for node in range(FLAGS_PER_WORD * word, FLAGS_PER_WORD * (word + 1)):
                state.flagged_nodes[count] = node
                count += flags[node] & mask != 0
    return count


@inline_kernel
def get_or_create_link(state: State, source: int, target: int) -> int:
    index: int = state.link_indexes[source, target]
    if index == NO_LINK:
        index = state.counters[LINK_COUNT]
        state.counters[LINK_COUNT] += 1
        state.link_indexes[source, target] = index
        link = state.links[index]
        link.source, link.target = source, target
        link.hop = state.hop_indexes[state.nodes[source].site, state.nodes[target].site]
    return index


@inline_kernel
def prefetch_link(state: State, index: int) -> None:
    prefetch(state.links, index)
    prefetch(state.links, index + 1)  # A row spans two cache lines.


@inline_kernel
def size_link_with(link: Record, channel: Record, count: float, queue_delay_ms: float) -> float:
    """Return the requirement of `link` with `count` more copies of `channel` (1, 0 or -1), in whole kbit/s."""
    rate_kbps, burst_power = link.rate_kbps + count * channel.rate_kbps, link.burst_power + count * channel.burst_power
    return math.ceil(size_link(rate_kbps, burst_power, link.variance + count * channel.variance, queue_delay_ms))


@inline_kernel
def compute_hop_delay_ms(nodes: Records, hops: Records, link: Record, queue_delay_ms: Any) -> Any:
    """Return the propagation, scheduling and queueing delay of `link`. Outside a kernel, it may be an array."""
    propagation_ms = hops[link["hop"]]["delay_ms"] + link["extra_delay_ms"]
    return propagation_ms + nodes[link["source"]]["scheduling_ms"] + queue_delay_ms


@inline_kernel
def set_requirement(link: Record, source: Record, hop: Record, required_kbps: float) -> None:
    source.used_kbps += required_kbps - link.required_kbps
    hop.used_kbps += required_kbps - link.required_kbps
    link.required_kbps = required_kbps


@inline_kernel
def change_load(state: State, index: int, load: Record, sign: int) -> None:
    """Add (`sign` = 1) or remove (-1) one channel's load on the link at `index`."""
    link = state.links[index]
    old_rate_kbps = link.rate_kbps
    link.branch_count += sign
    required_kbps = 0.0
    if link.branch_count == 0:
        link.rate_kbps = link.burst_power = link.variance = 0.0
    else:
        link.rate_kbps += sign * load.rate_kbps
        link.burst_power += sign * load.burst_power
        link.variance += sign * load.variance
        required_kbps = size_link_with(link, link, 0.0, to_float(link.queue_delay_ms))
    hop = state.hops[link.hop]
    set_requirement(link, state.nodes[link.source], hop, required_kbps)
    source, target = state.nodes[link.source], state.nodes[link.target]
    if hop.source_site == hop.target_site and source.is_edge:
        target.ingress_norm += raise_to_norm_power(link.rate_kbps) - raise_to_norm_power(old_rate_kbps)
        state.local_rates_kbps[target.local_row + source.edge_offset - state.site_offsets[source.site]] = link.rate_kbps


@kernel
def change_exposure(state: State, channel_index: int, node: int, site: int, sign: int) -> None:
    """Add or remove the exposure to the failure of `node`, which is either end of a trunk branch into `site`.

    The sender exposes only the standby link into the site. The relay exposes every link back to the origin.
    """
    channel, column, is_relay = (
        state.channels[channel_index],
        state.nodes[node].edge_offset,
        state.nodes[node].site == site,
    )
    while state.nodes[node].is_edge and state.exposure_rows[channel.origin_slot, site] != NO_INDEX:
        row = state.exposure_rows[channel.origin_slot, site]
        old_kbps = to_float(state.exposures_kbps[row, column])
        state.exposures_kbps[row, column] = max(old_kbps + sign * channel.rate_kbps, 0.0)
        new_power = raise_to_norm_power(to_float(state.exposures_kbps[row, column]))
        state.exposure_norms[row] += new_power - raise_to_norm_power(old_kbps)
        standby_source = state.standby_sources[channel.origin_slot, site]
        if not is_relay or standby_source == NO_NODE or standby_source == channel.origin:
            break
        site = to_int(state.nodes[standby_source].site)


@inline_kernel
def change_branch(state: State, channel_index: int, source: int, target: int, sign: int) -> None:
    channel = state.channels[channel_index]
    change_load(state, state.link_indexes[source, target], channel, sign)
    if channel.variance == 0:
        state.links[state.link_indexes[source, target]].keyframe_kbit += sign * math.ceil(channel.burst_kbit)
    channel.branch_count += sign
    state.nodes[source].is_rerouted = state.nodes[target].is_rerouted = True
    state.route_states[channel_index, state.nodes[target].site] = STALE
    if state.nodes[source].site != state.nodes[target].site:
        channel.trunk_branch_count += sign
        for node in (to_int(source), to_int(target)):
            change_exposure(state, channel_index, node, to_int(state.nodes[target].site), sign)


@kernel
def add_overlap(state: State, channel_index: int, source: int, target: int, expiry_s: float) -> None:
    channel, overlap = state.channels[channel_index], state.overlaps[state.counters[OVERLAP_COUNT]]
    state.counters[OVERLAP_COUNT] += 1
    overlap.rate_kbps, overlap.burst_power, overlap.variance = channel.rate_kbps, channel.burst_power, channel.variance
    overlap.expiry_s, overlap.link, overlap.channel = expiry_s, state.link_indexes[source, target], channel_index
    overlap.epoch = 0
    change_load(state, overlap.link, overlap, 1)


@entry_kernel
def remove_overlaps(state: State, first_index: int, now_s: float) -> None:
    """Remove the overlaps from `first_index` on that expire by `now_s`."""
    count = first_index
    for index in range(first_index, state.counters[OVERLAP_COUNT]):
        overlap = state.overlaps[index]
        if overlap.expiry_s <= now_s:
            change_load(state, overlap.link, overlap, -1)
        else:
            state.overlaps[count] = overlap
            count += 1
    state.counters[OVERLAP_COUNT] = count


@entry_kernel
def find_channels_on_links(
    state: State, channels: Positions, targets: Indexes, is_selected: NDArray[np.bool_], is_found: NDArray[np.bool_]
) -> None:
    """Write whether each channel has a branch on a link that `is_selected`. Those links end at `targets`."""
    for channel_index in channels:
        flags, parents = state.flags[channel_index], state.parents[channel_index]
        for target in targets if state.channels[channel_index].branch_count else targets[:0]:
            if flags[target] & ACTIVE and is_selected[state.link_indexes[parents[target], target]]:
                is_found[channel_index] = True
                break


@kernel
def set_queue_delay(state: State, link: Record, queue_delay_ms: float) -> None:
    link.queue_delay_ms = queue_delay_ms
    if link.branch_count > 0:
        required_kbps = size_link_with(link, link, 0.0, queue_delay_ms)
        set_requirement(link, state.nodes[link.source], state.hops[link.hop], required_kbps)


@kernel
def undo_queue_changes(state: State) -> None:
    for position in range(state.counters[QUEUE_CHANGE_COUNT] - 1, -1, -1):
        change = state.queue_changes[position]
        set_queue_delay(state, state.links[change.link], to_float(change.queue_delay_ms))
    state.counters[QUEUE_CHANGE_COUNT] = 0


@entry_kernel
def relax_queue_delays(state: State) -> None:
    """Raise each link's queue delay to what its current branches allow, after every channel was admitted again."""
    for index in range(1, state.counters[LINK_COUNT]):
        link = state.links[index]
        if link.branch_count > 0 and link.allowed_queue_ms < math.inf:
            link.allowance_ms = link.allowed_queue_ms
            if link.queue_delay_ms < link.allowance_ms:
                set_queue_delay(state, link, to_float(link.allowance_ms))
