"""Grants the envelopes that origins request, as far as the channels' viewers stay served."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from relaytree.model.sizing import Envelope, compute_channel_load, compute_declared_envelope, compute_required_kbps
from relaytree.planning.routing.router import Router
from relaytree.planning.routing.tree_editor import TreeEditor
from relaytree.planning.tables.network import Network

# By this time after a grant, every edge has reported the joins that were admitted with the previous envelope.
_PROVISIONAL_DURATION_S = 2.0


class EnvelopeGrants:
    def __init__(self, network: Network, editor: TreeEditor, router: Router, envelopes: dict[int, Envelope]) -> None:
        self._network, self._editor, self._router = network, editor, router
        self.envelopes = envelopes  # Replaced, never modified, because plans share it.
        # By channel: when its latest grant becomes final, and its last final envelope.
        self.provisional_channels: dict[int, tuple[float, Envelope]] = {}

    def grant_envelopes(self, requests: Mapping[int, Envelope], now_s: float) -> None:
        """Adopt each requested envelope with which all of the channel's served edges stay served."""
        requests = {
            channel: envelope for channel, envelope in requests.items() if self._can_leave_origin(channel, envelope)
        }
        for channel, old_envelope in self._replace_envelopes(requests, min_gain_count=0).items():
            _, final_envelope = self.provisional_channels.get(channel, (now_s, old_envelope))
            self.provisional_channels[channel] = now_s + _PROVISIONAL_DURATION_S, final_envelope

    def revoke_envelopes(self, now_s: float) -> bool:
        """Undo each provisional grant without which more edges are served, and return whether there was one."""
        self.provisional_channels = {key: value for key, value in self.provisional_channels.items() if value[0] > now_s}
        unserved_counts = self._network.state.channels["unserved_count"]
        requests = {key: envelope for key, (_, envelope) in self.provisional_channels.items() if unserved_counts[key]}
        revoked_channels = self._replace_envelopes(requests, min_gain_count=1)
        for channel in revoked_channels:
            del self.provisional_channels[channel]
        return bool(revoked_channels)

    def _replace_envelopes(self, requests: Mapping[int, Envelope], min_gain_count: int) -> dict[int, Envelope]:
        """Adopt the requests that serve at least `min_gain_count` more edges, and return the envelopes they replace."""
        if not requests:
            return {}
        channels, records = np.array(list(requests), np.int32), self._network.state.channels
        declared = self._network.topology.channels
        old_envelopes = {key: self.envelopes.get(key) or compute_declared_envelope(declared[key]) for key in requests}
        old_routes = self._network.state.parents[channels]
        min_served_counts = records["served_count"][channels] + min_gain_count
        self._resize_channels(requests, old_routes)
        self._router.serve_channels(channels[records["served_count"][channels] < min_served_counts])
        is_refused = records["served_count"][channels] < min_served_counts
        restored_envelopes = {channel: old_envelopes.pop(channel) for channel in channels[is_refused].tolist()}
        self._resize_channels(restored_envelopes, old_routes[is_refused])
        self.envelopes = self.envelopes | {channel: requests[channel] for channel in old_envelopes}
        return old_envelopes

    def _can_leave_origin(self, channel: int, envelope: Envelope) -> bool:
        """Return whether one copy fits. This also limits a channel whose first viewers are not yet reported."""
        topology = self._network.topology
        definition = topology.channels[channel]
        origin = topology.nodes[definition.origin]
        capacity_mbps = origin.egress_mbps
        if not any(node.site == origin.site and node.role == "edge" for node in topology.nodes):
            trunks = (trunk for trunk in topology.trunks if trunk.source_site == origin.site)
            capacity_mbps = min(capacity_mbps, max((trunk.capacity_mbps for trunk in trunks), default=0.0))
        required_kbps = compute_required_kbps(*compute_channel_load(envelope), definition.delay_bound_ms / 2)
        return required_kbps <= capacity_mbps * 1000 or envelope == compute_declared_envelope(definition)

    def _resize_channels(self, envelopes: Mapping[int, Envelope], routes: NDArray[np.uint16]) -> None:
        channels = np.array(list(envelopes), np.int32)
        self._editor.admit_channels(channels, mask=0)
        self._network.set_envelopes(envelopes)
        self._editor.restore_routes(channels, routes)
