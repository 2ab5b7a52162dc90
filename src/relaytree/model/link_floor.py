"""A link's floor: the rate that its measured aggregate requires, where that exceeds the sizing rule.

The rule assumes independent channels. Renditions of one event, copies of one feed and aligned keyframes are not.
The functions use only scalar arithmetic, so nodes run them on lists and the simulator compiles them with numba.
See journal/link-floors.md.
"""

from collections.abc import MutableSequence, Sequence

from relaytree.model.sizing import BURST_DURATION_S, BURST_SIZE_BYTES, KBIT_PER_BYTE, Load, compute_required_kbps

# A measurement covers `BIN_COUNT` bins of origin time, which is more than most keyframe intervals.
BIN_DURATION_S = 0.02
BIN_COUNT = 125
WINDOW_S = BIN_COUNT * BIN_DURATION_S
# A link is measured after a burst has used this share of its bucket and its queue, and while it has a floor.
_TRIGGER_SHARE = 0.6
# The rule is exact for a few periodic channels, so a smaller excess is the error of the bins.
_RULE_TOLERANCE = 1.03
_FLOOR_MARGIN = 1.1
# Independent channels rarely reach this ratio of the variance of their aggregate to the sum of their variances.
_MIN_COPY_COUNT = 1.7
_CLIPPED_DURATION_S = 0.08  # At a channel's mean rate.
# A floor outlasts the latest excess by twice the time for which excesses have recurred, within these limits. So one
# stall of many publishers is billed for seconds, and a lasting correlation keeps the floor of its rare peaks.
_MIN_HOLD_S = 5 * WINDOW_S
_MAX_HOLD_S = 120.0
_BURST_SIZE_KBIT = BURST_SIZE_BYTES * KBIT_PER_BYTE

FLOOR_STATE_SIZE = 7
_PEAK_KBPS, _PREVIOUS_PEAK_KBPS, _PERIOD_END_S, _MEAN_KBPS, _FIRST_EXCESS_S, _HISTORY_END_S, _EXPIRY_S = range(7)


def is_measurement_due(deficit_kbit: float, rate_kbps: float, queue_delay_ms: float) -> bool:
    """`deficit_kbit` is the backlog plus the tokens that the link's bucket, of rate `rate_kbps`, lacks."""
    return deficit_kbit > _TRIGGER_SHARE * (_BURST_SIZE_KBIT + rate_kbps * (BURST_DURATION_S + queue_delay_ms / 1000))


def compute_aggregate_kbps(sizes_kbit: Sequence[float], queue_delay_ms: float) -> float:
    """Return the lowest reservation at which traffic with these bin sizes queues for at most `queue_delay_ms`."""
    rate_kbps, previous_kbps = 0.0, -1.0
    # Each pass finds the intervals with the largest backlogs at the current rate, and the rate that they require.
    while rate_kbps > previous_kbps * 1.001:
        previous_kbps, size_kbit, duration_s = rate_kbps, 0.0, 0.0
        for bin_kbit in sizes_kbit:
            duration_s += BIN_DURATION_S
            if size_kbit <= previous_kbps * duration_s:
                size_kbit = duration_s = 0.0
            size_kbit += bin_kbit
            required_kbps = (size_kbit - _BURST_SIZE_KBIT) / (duration_s + BURST_DURATION_S + queue_delay_ms / 1000)
            if required_kbps > rate_kbps:
                rate_kbps = required_kbps
    return rate_kbps


def compute_bin_variance(sizes_kbit: Sequence[float]) -> float:
    """Return the variance of the sums of two adjacent bins, which span about one frame interval."""
    total_kbit = squares = 0.0
    count = len(sizes_kbit) - 1
    for index in range(count):
        size_kbit = sizes_kbit[index] + sizes_kbit[index + 1]
        total_kbit += size_kbit
        squares += size_kbit * size_kbit
    return squares / count - (total_kbit / count) ** 2


def compute_max_bin_kbit(window_kbit: float) -> float:
    """Return the size to which bins that sum to `window_kbit` are clipped, so that aligned keyframes are no copies."""
    return window_kbit * _CLIPPED_DURATION_S / WINDOW_S


def estimate_copy_count(sizes_kbit: Sequence[float], summed_variances: Sequence[float]) -> float:
    """Return the number of copies of each channel that explains the variance of their aggregate.

    `sizes_kbit` has the sums of the channels' bins, followed by those of their clipped bins. `summed_variances` has the
    sums of their `compute_bin_variance` for both parts.
    """
    copy_count = min(
        compute_bin_variance(sizes_kbit[:BIN_COUNT]) / max(summed_variances[0], 1.0),
        compute_bin_variance(sizes_kbit[BIN_COUNT:]) / max(summed_variances[1], 1.0),
    )
    return copy_count if copy_count >= _MIN_COPY_COUNT else 1.0


def scale_copy_count(copy_count: float, node_counts: tuple[int, int], link_counts: tuple[int, int]) -> float:
    """Return the expected copy count on one link of a node whose channels have `copy_count`.

    Each tuple has the number of channels, and that of the ordered pairs of them that are renditions of one program.
    Renditions count only where they share the link. The other copies are assumed to be divided at random.
    """
    (node_channel_count, node_pair_count), (link_channel_count, link_pair_count) = node_counts, link_counts
    node_sibling_count = node_pair_count / max(node_channel_count, 1)
    declared_count = min(copy_count - 1, node_sibling_count)
    declared_share = link_pair_count / max(link_channel_count * node_sibling_count, 1)
    random_share = (link_channel_count - 1) / max(node_channel_count - 1, 1)
    return 1 + declared_count * declared_share + (copy_count - 1 - declared_count) * random_share


def estimate_aggregate_kbps(sizes_kbit: Sequence[float], copy_count: float, load: Load, queue_delay_ms: float) -> float:
    """Return the rate that a link requires. `sizes_kbit` begins with the sums of its channels' bins.

    The peaks of variable video are rare, so the latest ones predict them badly. The rule predicts them, if each channel
    counts as `copy_count` copies.
    """
    rate_kbps = compute_aggregate_kbps(sizes_kbit[:BIN_COUNT], queue_delay_ms)
    if copy_count <= 1 or load[2] <= 0:
        return rate_kbps
    copies_kbps = compute_required_kbps(load[0], load[1] * copy_count**3, load[2] * copy_count, queue_delay_ms)
    # The rule has its own margin, which must not hide a small excess from `update_floor_kbps`.
    threshold_kbps = _RULE_TOLERANCE * compute_required_kbps(load[0], load[1], load[2], queue_delay_ms) + 1
    return max(rate_kbps, copies_kbps / _FLOOR_MARGIN, min(copies_kbps, threshold_kbps))


def update_floor_kbps(
    state: MutableSequence[float], now_s: float, aggregate_kbps: float, rule_kbps: float, mean_kbps: float
) -> float:
    """Return the link's floor, or 0 if `rule_kbps` suffices.

    `state` starts as `FLOOR_STATE_SIZE` zeros, and `now_s` is not negative. `aggregate_kbps` is the result of
    `estimate_aggregate_kbps`, or 0 without a measurement. `mean_kbps` is the summed mean rate of the link's channels.
    """
    if now_s >= state[_PERIOD_END_S]:
        state[_PREVIOUS_PEAK_KBPS] = state[_PEAK_KBPS] if now_s < state[_PERIOD_END_S] + _MAX_HOLD_S else 0.0
        state[_PEAK_KBPS], state[_PERIOD_END_S] = 0.0, now_s + _MAX_HOLD_S
    # Channels that have left take their share of the floor with them.
    share = min(1.0, mean_kbps / max(state[_MEAN_KBPS], 1e-9))
    if aggregate_kbps > _RULE_TOLERANCE * rule_kbps:
        if now_s >= state[_HISTORY_END_S]:
            state[_FIRST_EXCESS_S], state[_PREVIOUS_PEAK_KBPS] = now_s, 0.0
        state[_HISTORY_END_S] = now_s + _MAX_HOLD_S
        state[_EXPIRY_S] = now_s + min(max(2 * (now_s - state[_FIRST_EXCESS_S]), _MIN_HOLD_S), _MAX_HOLD_S)
        state[_PEAK_KBPS] = max(share * state[_PEAK_KBPS], _FLOOR_MARGIN * aggregate_kbps)
        state[_PREVIOUS_PEAK_KBPS] *= share
        state[_MEAN_KBPS], share = mean_kbps, 1.0
    floor_kbps = share * max(state[_PEAK_KBPS], state[_PREVIOUS_PEAK_KBPS])
    return floor_kbps if now_s < state[_EXPIRY_S] and floor_kbps > rule_kbps else 0.0
