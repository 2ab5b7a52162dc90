"""Keeps the retries for a refused channel from taking the whole request rate of the `view` role."""

import math

from relaytree.model.token_bucket import TokenBucket

_RESERVED_BURST_SHARE = 0.1
_REFUSAL_LIFETIME_S = 3.0  # Longer than the refill of the reserve, during which a refused channel gets only 429.


class RequestReserve:
    """From the exhaustion of `bucket` until it is full again, its last tokens are for channels without a refusal."""

    def __init__(self, bucket: TokenBucket) -> None:
        self._bucket, self._is_active = bucket, False
        self._refusal_times_s: dict[int, float] = {}  # Oldest first, by the hash of the name, which can have 8 kB.

    def record_refusal(self, channel_name: str, now_s: float) -> None:
        times_s = self._refusal_times_s
        self.clear_refusal(channel_name)
        times_s[hash(channel_name)] = now_s
        while times_s[oldest_key := next(iter(times_s))] < now_s - _REFUSAL_LIFETIME_S:
            del times_s[oldest_key]

    def clear_refusal(self, channel_name: str) -> None:
        self._refusal_times_s.pop(hash(channel_name), None)

    def count_available_tokens(self, channel_name: str | None, now_s: float) -> float:
        tokens, capacity = self._bucket.refill_tokens(now_s), self._bucket.capacity
        self._is_active = tokens < (capacity if self._is_active else 1)
        if self._is_active and now_s < self._refusal_times_s.get(hash(channel_name), -math.inf) + _REFUSAL_LIFETIME_S:
            return tokens - _RESERVED_BURST_SHARE * capacity
        return tokens
