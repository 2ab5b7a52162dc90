"""Adopts the descriptors that the origins' meters publish."""

from collections.abc import Callable, Mapping, Set

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from relaytree.model.meter import is_mostly_guessed
from relaytree.model.plan import Plan
from relaytree.model.sizing import PEAK_DEVIATION_COUNT, Descriptor, compute_declared_descriptor
from relaytree.model.topology import Topology
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.refusals import find_unserved_pairs
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.steiner.graph import Floats
from relaytree.planning.tables.floors import hold_floors, release_floors
from relaytree.planning.tables.links import change_branch, list_flagged_nodes, set_queue_delay
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import (
    ACTIVE,
    LINK_COUNT,
    REQUESTED,
    WAITING,
    WATCHED,
    Indexes,
    Record,
    Records,
    State,
    entry_kernel,
    inline_kernel,
    to_float,
    to_int,
)

_MAX_VALUE = 1e9
# Before an admitted stream ends because it has grown, a link's queue takes these multiples of its allowance in turn.
_GROWTH_QUEUE_FACTORS = (1.6, 2.0)
_MAX_DRIFT_FACTOR = 1.1  # A smaller rise of a stream's peak rate is the noise of its meter.
# The shares of a guess's excess over its minimum descriptor that are tried in turn, where a lease cannot hold it all.
_GUESS_SHARES = (1.0, 0.75, 0.5, 0.25, 0.0)


def select_measured_descriptors(plan: Plan, topology: Topology, published_channels: Set[int]) -> dict[int, Descriptor]:
    """Return the descriptors of `plan` without those that only repeat a declaration that `topology` replaces.

    A declaration applies from a channel's next stream on, so `published_channels` keep their descriptors.
    """
    old_channels, channels = plan.topology.channels, topology.channels
    return {
        index: descriptor
        for index, descriptor in plan.descriptors.items()
        if channels[index] == old_channels[index] or descriptor != compute_declared_descriptor(old_channels[index])
    } | {index: plan.get_descriptor(index) for index in published_channels if channels[index] != old_channels[index]}


class ChannelDescriptors:
    def __init__(
        self, network: Network, demand: Demand, editor: TreeEditor, router: Router, adopted: dict[int, Descriptor]
    ) -> None:
        self._network, self._demand, self._editor, self._router = network, demand, editor, router
        self.adopted = adopted  # Replaced, never modified, because plans share it.
        self.pending: dict[int, Descriptor] = {}
        self._minimums: dict[int, Descriptor] = {}  # From `NodeReport.minimum_descriptors`.
        self._unserved_counts: dict[int, int] = {}  # By channel, after its latest trial of the minimum descriptor.
        self._lowered_guesses: dict[int, tuple[Descriptor, float]] = {}  # By channel: the guess, and its adopted share.

    def forget_minimums(self, channels: Set[int]) -> None:
        self._minimums = {channel: each for channel, each in self._minimums.items() if channel not in channels}

    def record_descriptors(self, descriptors: Mapping[int, Descriptor], minimums: Mapping[int, Descriptor]) -> bool:
        """Keep the valid descriptors that are new for `adopt_pending`, and return whether any is pending."""
        self.forget_minimums(descriptors.keys())
        self._minimums |= {channel: minimum for channel, minimum in minimums.items() if _is_valid(minimum)}
        for channel, descriptor in descriptors.items():
            share = self._lowered_guesses.pop(channel, (descriptor, 1.0))[1]
            if share < 1 and channel in self._minimums and _is_valid(descriptor):
                self._lowered_guesses[channel] = descriptor, share
                descriptor = _interpolate_descriptors(self._minimums[channel], descriptor, share)
            if self.adopted.get(channel) == descriptor:
                self.pending.pop(channel, None)
            elif _is_valid(descriptor):
                self.pending[channel] = descriptor
        return bool(self.pending)

    def adopt_pending(self) -> None:
        """Resize the channels' links. Edges behind a link that cannot grow get another route, or lose the channel.

        No guess causes such a loss: first the channels that would lose get their minimum descriptors, then the other
        pending ones, and then those whose guesses are adopted.
        """
        network, descriptors, self.pending = self._network, self.pending, {}
        while descriptors:
            minimums = {
                channel: minimum
                for channel, minimum in self._minimums.items()
                if minimum != (descriptors.get(channel) or self._get_adopted(channel))
            }
            if not minimums:
                self._adopt_descriptors(descriptors)
                return
            channels, old_descriptors = np.array(list(descriptors)), self.adopted
            snapshot, was_served = network.create_snapshot(channels), self._check_served(channels)
            self._adopt_descriptors(descriptors)
            losing_channels = channels[(was_served & ~self._check_served(channels)).any(axis=1)].tolist()
            if not losing_channels:
                return
            network.restore_snapshot(snapshot)
            self.adopted = old_descriptors
            if not (selected := (minimums.keys() & losing_channels) or (minimums.keys() & descriptors.keys())):
                self._lower_guesses(minimums, losing_channels)
                self._adopt_descriptors(descriptors)
                return
            descriptors = descriptors | {channel: minimums[channel] for channel in selected}
            descriptors = {channel: each for channel, each in descriptors.items() if each != self._get_adopted(channel)}

    def fit_guesses_to_leases(self, estimate_required_kbps: Callable[[bool], Floats], is_retry_due: bool) -> None:
        """Lower the guesses of new streams until no trunk with a term leases more than for their minimum descriptors.

        Any channel may need a trunk's headroom, so all guesses get the same share. `estimate_required_kbps` returns
        what each lease must cover; its argument is whether descriptors have changed since the headroom was sized.
        """
        network, has_changed = self._network, False
        self._lowered_guesses = {key: each for key, each in self._lowered_guesses.items() if key in self._minimums}
        if is_retry_due and self._lowered_guesses:
            has_changed = self._adopt_guess_share({key: each for key, (each, _) in self._lowered_guesses.items()}, 1.0)
        guesses = {
            channel: adopted
            for channel, minimum in self._minimums.items()
            if is_mostly_guessed(adopted := self._get_adopted(channel), minimum)
        } | {channel: guess for channel, (guess, _) in self._lowered_guesses.items()}
        if not (guesses or has_changed):
            return
        max_kbps = np.where(network.tariffs.terms_s > 0, network.lease_targets_kbps, np.inf)
        if (estimate_required_kbps(has_changed) <= max_kbps).all():
            return
        old_share = max((self._lowered_guesses.get(channel, (None, 1.0))[1] for channel in guesses), default=0.0)
        min_kbps = estimate_required_kbps(self._adopt_guess_share(guesses, 0.0))
        max_kbps = np.maximum(max_kbps, network.tariffs.round_up(min_kbps))
        has_lease_risen = (min_kbps > network.lease_targets_kbps)[network.tariffs.terms_s > 0].any()
        for share in (share for share in _GUESS_SHARES if share < old_share or has_lease_risen):
            if (estimate_required_kbps(self._adopt_guess_share(guesses, share)) <= max_kbps).all():
                return

    def _adopt_guess_share(self, guesses: dict[int, Descriptor], share: float) -> bool:
        """Adopt the descriptors at `share` between the minimum ones and `guesses`. Return whether any has changed."""
        old_descriptors = self.adopted
        for channel, guess in guesses.items():
            self._lowered_guesses[channel] = guess, share
        self.record_descriptors(guesses, {channel: self._minimums[channel] for channel in guesses})
        self.adopt_pending()
        return self.adopted is not old_descriptors

    def _lower_guesses(self, minimums: dict[int, Descriptor], losing_channels: list[int]) -> None:
        """Adopt those of `minimums` that free capacity in a site of `losing_channels`. Later reports undo that."""
        state, channels = self._network.state, np.array(list(minimums))
        sites = state.nodes["site"][np.nonzero(state.flags[losing_channels] & ACTIVE)[1]]
        is_near = (state.flags[np.ix_(channels, np.isin(state.nodes["site"], sites))] & ACTIVE).any(axis=1)
        is_near |= np.isin(state.channels["origin"][channels], state.channels["origin"][losing_channels])
        if is_near.any():
            self._adopt_descriptors({channel: minimums[channel] for channel in channels[is_near].tolist()})

    def _get_adopted(self, channel: int) -> Descriptor:
        return self.adopted.get(channel) or compute_declared_descriptor(self._network.topology.channels[channel])

    def restore_declarations(self, is_retry_due: bool) -> None:
        """Give a channel its minimum descriptor if that serves more of its pairs.

        For waiting pairs only, that must be the declared one. Otherwise the first busy scene would end them.
        """
        network, channels = self._network, np.array(sorted(self._minimums), np.intp)
        pairs = find_unserved_pairs(network, channels, WATCHED)
        interrupted_channels = pairs[0][network.state.flags[pairs] & WAITING == 0]
        conforming_channels = [channel for channel, each in self._minimums.items() if not each.deviation_kbps]
        channels = np.union1d(interrupted_channels, np.array(conforming_channels, np.intp))
        records = network.state.channels[channels]
        counts = dict(
            zip(channels.tolist(), (records["unserved_count"] * (records["variance"] > 0)).tolist(), strict=True)
        )
        old_counts, self._unserved_counts = {} if is_retry_due else self._unserved_counts, counts
        channels = np.array([each for each, count in counts.items() if count > old_counts.get(each, 0)], np.intp)
        while len(channels):
            snapshot, old_descriptors = network.create_snapshot(channels), self.adopted
            was_served = self._check_served(channels)
            self._adopt_descriptors({channel: self._minimums[channel] for channel in channels.tolist()})
            has_gain = self._check_served(channels).sum(axis=1) > was_served.sum(axis=1)
            if has_gain.all():
                return
            network.restore_snapshot(snapshot)
            channels, self.adopted = channels[has_gain], old_descriptors

    def _check_served(self, channels: NDArray[np.intp]) -> NDArray[np.bool_]:
        flags = self._network.state.flags[channels]
        return np.asarray((flags & ACTIVE != 0) & (flags & REQUESTED != 0))

    def _adopt_descriptors(self, descriptors: dict[int, Descriptor]) -> None:
        state = self._network.state
        self.adopted = self.adopted | descriptors
        channels, old_records = np.array(list(descriptors), np.int32), state.channels[list(descriptors)]
        release_floors(self._network)
        _change_branches(state, channels, -1)
        self._network.set_descriptors(descriptors)
        _change_branches(state, channels, 1)
        self._demand.changed_pair_count += len(channels) + int(old_records["served_count"].sum())
        growths = _compute_peak_rates_kbps(state.channels[channels]) / _compute_peak_rates_kbps(old_records)
        is_used, is_grown = old_records["branch_count"] + old_records["unserved_count"] > 0, growths > _MAX_DRIFT_FACTOR
        # A shortage falls on the channels that cause it, and among those on the least watched.
        groups = channels[is_used & ~is_grown], channels[is_used & is_grown]
        channels = np.concatenate([self._demand.sort_by_value(group) for group in groups])
        if any(_lengthen_queues(state, factor) for factor in _GROWTH_QUEUE_FACTORS):
            self._editor.complete_routes(channels)
        else:
            self._readmit_served_pairs(channels)
        self._router.serve_channels(channels[state.channels["unserved_count"][channels] > 0])
        hold_floors(self._network)

    def _readmit_served_pairs(self, channels: NDArray[np.int32]) -> None:
        """Fit the served pairs of `channels` into the capacities, on any route, and only then their other pairs."""
        state, routes = self._network.state, self._network.state.parents[channels]
        new_flags = (state.flags[channels] & REQUESTED) * (state.flags[channels] & ACTIVE == 0)
        state.flags[channels] ^= new_flags
        self._editor.admit_channels(channels, mask=0)
        self._editor.restore_routes(channels, routes)
        self._router.serve_channels(channels[state.channels["unserved_count"][channels] > 0])
        state.flags[channels] |= new_flags
        self._editor.admit_channels(channels[new_flags.any(axis=1)])


def _is_valid(descriptor: Descriptor) -> bool:
    is_valid = 0 < descriptor.mean_kbps < _MAX_VALUE and 0 < descriptor.burst_kbit < _MAX_VALUE
    return is_valid and 0 <= descriptor.deviation_kbps < _MAX_VALUE


def _interpolate_descriptors(minimum: Descriptor, guess: Descriptor, share: float) -> Descriptor:
    return Descriptor(*(low + share * (high - low) for low, high in zip(astuple(minimum), astuple(guess), strict=True)))


def _compute_peak_rates_kbps(channels: Records) -> NDArray[np.float64]:
    return np.asarray(channels["rate_kbps"] + PEAK_DEVIATION_COUNT * np.sqrt(channels["variance"]))


@entry_kernel
def _change_branches(state: State, channels: Indexes, sign: int) -> None:
    """Add or remove the load of every active branch of `channels`, whatever the capacities."""
    for channel_index in channels:
        for node in state.flagged_nodes[: list_flagged_nodes(state, to_int(channel_index), ACTIVE)]:
            change_branch(state, to_int(channel_index), to_int(state.parents[channel_index, node]), to_int(node), sign)


@inline_kernel
def _is_above_capacity(state: State, link: Record) -> bool:
    sender, hop = state.nodes[link.source], state.hops[link.hop]
    return bool(link.branch_count > 0 and (sender.used_kbps > sender.egress_kbps or hop.used_kbps > hop.capacity_kbps))


@entry_kernel
def _lengthen_queues(state: State, factor: float) -> bool:
    """Give longer queues to the links of each resource that is above its capacity, and return whether all fit now."""
    links, is_fitting = state.links[: state.counters[LINK_COUNT]], True
    for link in links:
        if _is_above_capacity(state, link):
            set_queue_delay(state, link, max(to_float(link.queue_delay_ms), factor * link.allowance_ms))
    for link in links:
        is_fitting &= not _is_above_capacity(state, link)
    return is_fitting
