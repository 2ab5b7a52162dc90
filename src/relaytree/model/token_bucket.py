"""The token bucket that shapes links, polices publishers and limits HTTP requests."""

import math


class TokenBucket:
    """The balance may be negative after `consume_tokens`."""

    def __init__(self, now_s: float, tokens: float = 0.0) -> None:
        self.rate = 0.0  # Per second.
        self.capacity = self.tokens = tokens
        self._refill_time_s = now_s

    def set_rate(self, now_s: float, rate: float, capacity: float) -> None:
        self.tokens = min(self.refill_tokens(now_s), capacity)
        self.rate, self.capacity = rate, capacity

    def refill_tokens(self, now_s: float) -> float:
        """Return the balance at `now_s`."""
        tokens = self.tokens + (now_s - self._refill_time_s) * self.rate
        self.tokens = tokens = tokens if tokens < self.capacity else self.capacity
        self._refill_time_s = now_s
        return tokens

    def consume_tokens(self, now_s: float, count: float) -> None:
        self.tokens = self.refill_tokens(now_s) - count

    def compute_wait_s(self, balance: float) -> float:
        """Return the time from the last refill until the bucket holds `balance` tokens."""
        return max(0.0, balance - self.tokens) / self.rate if self.rate else math.inf
