"""The times at which a link may carry the retries of requests that a shortage has refused."""

import math

from relaytree.node.timing import MIN_RETRY_DELAY_S

BATCH_INTERVAL_S, BATCH_SIZE = MIN_RETRY_DELAY_S, 8


class RetryBudget:
    """Retries go in batches, first come first served. The batches of all links of a node are simultaneous."""

    __slots__ = ("_batch_index", "_batch_size")

    def __init__(self) -> None:
        self._batch_index, self._batch_size = -math.inf, 0

    def reserve_retry(self, min_time_s: float) -> float:
        """Return the time of the first batch with room that is not before `min_time_s`."""
        index = max(round(min_time_s / BATCH_INTERVAL_S), self._batch_index + (self._batch_size == BATCH_SIZE))
        self._batch_index, self._batch_size = index, 1 + self._batch_size * (index == self._batch_index)
        return index * BATCH_INTERVAL_S
