"""Decides when a follower probes: during an election, but not while its leader is only slow. Sans-I/O.

On a contended host, every follower would otherwise repeat the leader's probes, and delay their answers.
"""

import math

from relaytree.consensus.timing import ELECTION_TIMEOUT_S
from relaytree.controller.timing import MAX_LEADER_SILENCE_S, MIN_LEADER_SILENCE_S, TIMEOUT_SCALE_HALF_LIFE_S


class LeaderSilence:
    def __init__(self) -> None:
        self._silence_s, self._time_s, self._backoff_end_s = math.inf, 0.0, -math.inf

    def is_election_likely(self, leader_silence_s: float, now_s: float) -> bool:
        """`now_s` is from a `StallAwareClock`, so a stall of the follower itself does not count as silence."""
        if leader_silence_s < MIN_LEADER_SILENCE_S <= self._silence_s < ELECTION_TIMEOUT_S:  # The leader was only slow.
            self._backoff_end_s = now_s + TIMEOUT_SCALE_HALF_LIFE_S
        self._silence_s, self._time_s = min(leader_silence_s, self._silence_s + now_s - self._time_s), now_s
        min_silence_s = ELECTION_TIMEOUT_S if now_s < self._backoff_end_s else MIN_LEADER_SILENCE_S
        return min_silence_s <= self._silence_s and leader_silence_s <= MAX_LEADER_SILENCE_S
