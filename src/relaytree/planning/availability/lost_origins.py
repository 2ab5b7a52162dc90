"""Keeps the trees of a lost origin for a while. They have no alternative, and its return must not need an epoch."""

import numpy as np
from numpy.typing import NDArray

from relaytree.planning.availability.disconnected_pairs import RETURN_DURATION_S
from relaytree.planning.demand.demand import Demand
from relaytree.planning.tables.network import Network
from relaytree.planning.tables.state import ACTIVE, PINNED, REQUESTED, WAITING

_RETENTION_S = 60.0


class LostOrigins:
    def __init__(
        self,
        network: Network,
        demand: Demand,
        saved_lost_nodes: frozenset[int],
        saved_bitmaps: dict[int, bytes],
    ) -> None:
        self._network, self._demand = network, demand
        self._origins = frozenset(network.origins.tolist())
        self._lost_origins = saved_lost_nodes & self._origins
        # `SavedState.retained_nodes`. It is replaced, never modified.
        self.node_bitmaps = {key: value for key, value in saved_bitmaps.items() if not network.is_channel_removed[key]}
        # By origin: until when its branches are pinned. A saved retention starts again at the first update.
        self._expiry_times_s: dict[int, float] = {}
        self._restored_channels = list(self.node_bitmaps)

    @property
    def retained_origins(self) -> frozenset[int]:
        return self._lost_origins.intersection(self._expiry_times_s)

    def get_deadline_s(self) -> float | None:
        return min(self._expiry_times_s.values(), default=None)

    def find_retained_channels(self) -> NDArray[np.intp]:
        return self._find_channels(self.retained_origins)

    def update_origins(self, lost_nodes: frozenset[int], now_s: float) -> bool:
        """Pin the branches of newly lost origins and release expired ones. Returns whether any expired."""
        flags, lost_origins = self._network.state.flags, lost_nodes & self._origins
        channel_origins = self._network.state.channels["origin"]
        while self._restored_channels:
            origin = int(channel_origins[self._restored_channels.pop()])
            self._expiry_times_s[origin] = now_s + (_RETENTION_S if origin in lost_origins else RETURN_DURATION_S)
        for origin in (self._lost_origins - lost_origins).intersection(self._expiry_times_s):
            self._expiry_times_s[origin] = now_s + RETURN_DURATION_S
        self._expiry_times_s |= dict.fromkeys(lost_origins - self._lost_origins, now_s + _RETENTION_S)
        channels = self._find_channels(lost_origins - self._lost_origins)
        # A mere relay has no stream, so its pin must not count as an admitted pair.
        flags[channels] |= np.uint8(WAITING) * (flags[channels] & (ACTIVE | REQUESTED) == ACTIVE)
        bitmaps = map(bytes, np.packbits(flags[channels] & ACTIVE != 0, axis=1))
        node_bitmaps = self.node_bitmaps | dict(zip(channels.tolist(), bitmaps, strict=True))
        self._lost_origins = lost_origins
        expired_origins = frozenset(origin for origin, time_s in self._expiry_times_s.items() if time_s <= now_s)
        for origin in expired_origins:
            del self._expiry_times_s[origin]
        # These also include the channels that have moved to another origin.
        channels = np.array(
            [each for each in node_bitmaps if channel_origins[each] not in self._expiry_times_s], np.intp
        )
        flags[channels] &= ~np.uint8(PINNED)
        self._demand.is_changed[channels] = True
        for channel in channels.tolist():
            node_bitmaps.pop(channel, None)
        self.node_bitmaps = node_bitmaps
        for channel, bitmap in node_bitmaps.items():  # `Planner.pin_relays` clears the same flag.
            flags[channel, np.flatnonzero(np.unpackbits(np.frombuffer(bitmap, np.uint8)))] |= PINNED
        return bool(expired_origins)

    def _find_channels(self, origins: frozenset[int]) -> NDArray[np.intp]:
        return np.flatnonzero(np.isin(self._network.state.channels["origin"], list(origins)))
