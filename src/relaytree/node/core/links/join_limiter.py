"""The rate at which an edge takes new channels while its host is short of CPU time. See journal/cpu-admission.md.

No process knows how many others admit joins on its host. So each grows in proportion to its own channels and to the
host's idle time above a reserve, which bounds the sum. The most watched of the refused channels go first: they are
also the cheapest, because a nearby node carries them.

state    joins                        ends when
free     unlimited                    a full host refuses a join
limited  one for each token; none     the rate, which multiplies while there is room, is high; or
         while the host is full       no join has been refused for `REFUSAL_RETENTION_S`
"""

import itertools
import math
import random

from relaytree.model.refusal import Refusal
from relaytree.node.core.links.cpu_pressure import SAMPLE_INTERVAL_S, CpuPressure
from relaytree.node.timing import RECOVERY_BOUND_S

REFUSAL_RETENTION_S = 2.5 * RECOVERY_BOUND_S  # Longer than the time between a viewer's retries.
# Longer ticks keep about 7% idle until the host is about to collapse, so the reserve is above that.
_RESERVED_IDLE_SHARE = 0.09
# New channels per second for each present one, at e times the reserve. Ticks lengthen as the host fills, so the idle
# time falls about exponentially with the load.
_GROWTH_RATE = 0.015
# In this time, the idle time multiplies the rate by its ratio to the reserve. So no join waits beside lasting room.
_RAMP_DURATION_S = 3 * SAMPLE_INTERVAL_S
_MAX_JOIN_RATE = 100.0


class JoinLimiter:
    def __init__(self, cpu: CpuPressure, generator: random.Random) -> None:
        self._cpu, self._generator = cpu, generator
        self._is_limited = False
        self._token_count, self._rate_factor, self._time_s = 0.0, 1.0, 0.0
        self._refusals: dict[int, tuple[float, int]] = {}  # By channel: the latest time, and the viewers of a request.

    def update_tokens(self, channel_count: int, now_s: float) -> None:
        """Call this after each sample of `cpu`."""
        interval_s, self._time_s = min(now_s - self._time_s, RECOVERY_BOUND_S), now_s
        if not self._refusals:
            self._is_limited = False
            return
        min_time_s = now_s - REFUSAL_RETENTION_S
        self._refusals = {channel: entry for channel, entry in self._refusals.items() if entry[0] > min_time_s}
        idle_share = self._cpu.available_share
        if self._is_limited and idle_share > _RESERVED_IDLE_SHARE:
            self._rate_factor *= math.pow(idle_share / _RESERVED_IDLE_SHARE, interval_s / _RAMP_DURATION_S)
        else:
            self._rate_factor = 1.0
        spare = math.log(max(idle_share / _RESERVED_IDLE_SHARE, 1.0))
        rate = self._rate_factor * _GROWTH_RATE * (channel_count + 1) * spare
        # Tokens wait for the retries of the most watched channels, and a second one passes over a viewer that has left.
        self._token_count = min(self._token_count + rate * interval_s, 2 + rate * REFUSAL_RETENTION_S)
        self._is_limited &= rate < _MAX_JOIN_RATE

    def admit_join(self, channel: int, viewer_count: int, now_s: float) -> Refusal | None:
        """Decide on a request for a channel that the node lacks. A result of None takes a token."""
        if (refusal := self._find_refusal(viewer_count, now_s)) is None:
            self._token_count -= self._is_limited
            self._refusals.pop(channel, None)
        else:
            self._refusals[channel] = now_s, viewer_count
        return refusal

    def refuse_retry(self, channel: int, now_s: float) -> Refusal | None:
        """Repeat the recent refusal of `channel`. Return None if there was none, or if `admit_join` may admit it."""
        if (entry := self._refusals.get(channel)) is None or (refusal := self._find_refusal(entry[1], now_s)) is None:
            return None
        self._refusals[channel] = now_s, entry[1]
        return refusal

    def _find_refusal(self, viewer_count: int, now_s: float) -> Refusal | None:
        if is_full := self._cpu.is_host_full(now_s):
            # The nodes of a host must not admit in step.
            self._token_count = min(self._token_count, 1.0) if self._is_limited else self._generator.random()
            self._is_limited = True
        if (refusal := self._cpu.get_refusal(now_s)) is not None or not self._is_limited:
            return refusal
        has_token = self._token_count >= 1 and self._cpu.available_share > _RESERVED_IDLE_SHARE
        if is_full or not has_token or self._has_preceding_joins(viewer_count, int(self._token_count)):
            return self._cpu.describe_saturation()
        return None

    def _has_preceding_joins(self, viewer_count: int, min_count: int) -> bool:
        """Return whether `min_count` refused channels have more viewers. For most retries, the first few show that."""
        counts = (other_count for _, other_count in self._refusals.values() if other_count > viewer_count)
        return next(itertools.islice(counts, min_count - 1, None), None) is not None
