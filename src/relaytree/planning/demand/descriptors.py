"""Adopts the descriptors that the origins' meters publish."""

from collections.abc import Mapping

import numpy as np

from relaytree.model.sizing import Descriptor
from relaytree.planning.demand.demand import Demand
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.tables.network import Network

_MAX_VALUE = 1e9


class ChannelDescriptors:
    def __init__(
        self, network: Network, demand: Demand, editor: TreeEditor, router: Router, adopted: dict[int, Descriptor]
    ) -> None:
        self._network, self._demand, self._editor, self._router = network, demand, editor, router
        self.adopted = adopted  # Replaced, never modified, because plans share it.
        self.pending: dict[int, Descriptor] = {}

    def record_descriptors(self, descriptors: Mapping[int, Descriptor]) -> bool:
        """Keep the valid descriptors that are new for `adopt_pending`, and return whether any is pending."""
        for channel, descriptor in descriptors.items():
            is_valid = 0 < descriptor.mean_kbps < _MAX_VALUE and 0 < descriptor.burst_kbit < _MAX_VALUE
            if self.adopted.get(channel) == descriptor:
                self.pending.pop(channel, None)
            elif is_valid and 0 <= descriptor.deviation_kbps < _MAX_VALUE:
                self.pending[channel] = descriptor
        return bool(self.pending)

    def adopt_pending(self) -> None:
        """Resize the channels' links. Edges behind a link that cannot grow get another route, or lose the channel."""
        if not self.pending:
            return
        state, descriptors, self.pending = self._network.state, self.pending, {}
        self.adopted = self.adopted | descriptors
        # A channel that grows less is admitted first, so the shortage falls on the one that causes it.
        channels = np.array(list(descriptors), np.int32)
        rates_kbps = np.array([descriptor.mean_kbps for descriptor in descriptors.values()])
        channels = channels[np.argsort(rates_kbps / state.channels["rate_kbps"][channels], kind="stable")]
        self._demand.changed_pair_count += len(channels) + int(state.channels["served_count"][channels].sum())
        channels = channels[state.channels["branch_count"][channels] + state.channels["unserved_count"][channels] > 0]
        routes = state.parents[channels]
        self._editor.admit_channels(channels, mask=0)
        self._network.set_descriptors(descriptors)
        self._editor.restore_routes(channels, routes)
        self._router.serve_channels(channels[state.channels["unserved_count"][channels] > 0])
