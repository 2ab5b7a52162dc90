"""Corrects the charge of an epoch that took effect long after its proposal, as one does after a planner outage.

The ledger charges an epoch from its proposal to that of the next. Nodes get epochs only through frontends, so an epoch
was in force for no longer than some frontend held it. The rest of its charge belongs to its predecessor. Each duration
is measured on one process's monotonic clock, and no epoch waits for a correction.
"""

from collections import deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from relaytree.controller.admin.ledger import Charge, Correction, Rates
from relaytree.model.control_messages import EpochReceipt

_MIN_DELAY_S = 2.0  # A correction enlarges an entry by two tables of links, so a merely slow disk must not cause one.
_RECEIPT_TIMEOUT_S = 10.0  # After this time, the frontends that have reported decide, and the result is an estimate.
_MAX_UNVERIFIED_COUNT = 8


class _UnverifiedCharge(NamedTuple):
    charge: Charge
    previous_rates: Rates
    epoch: int  # Unlike `charge.rates.epoch`, never that of a skip entry.
    next_epoch: int
    deadline_s: float
    held_durations_s: dict[str, float]  # By frontend.


class LateEpochs:
    """Every replica records the charges, so that any leader can propose their corrections."""

    def __init__(self, frontend_count: int) -> None:
        self._frontend_count = frontend_count
        self._unverified: deque[_UnverifiedCharge] = deque(maxlen=_MAX_UNVERIFIED_COUNT)
        self._previous: tuple[Rates, int] | None = None  # Of the latest charge, and the epoch that ended it.

    def record_charge(self, charge: Charge, next_epoch: int, now_s: float) -> None:
        if self._previous is not None and charge.end_time_s - charge.start_time_s >= _MIN_DELAY_S:
            self._unverified.append(
                _UnverifiedCharge(charge, *self._previous, next_epoch, now_s + _RECEIPT_TIMEOUT_S, {})
            )
        self._previous = charge.rates, next_epoch

    def discard_charges(self) -> None:
        """Call this when a snapshot replaces entries that were never applied."""
        self._unverified.clear()
        self._previous = None

    def find_correction(
        self, receipts: Mapping[str, Iterable[EpochReceipt]], corrected_epoch: int, now_s: float
    ) -> Correction | None:
        """Return the first correction that is due after `corrected_epoch`. `receipts` are by frontend."""
        while self._unverified:
            charge, previous_rates, epoch, next_epoch, deadline_s, durations_s = self._unverified[0]
            for name, frontend_receipts in receipts.items():
                start_s, end_s = (_find_receipt_time_s(frontend_receipts, number) for number in (epoch, next_epoch))
                if start_s is not None and end_s is not None:
                    durations_s[name] = end_s - start_s
            effective_time_s = charge.end_time_s - max(durations_s.values(), default=0.0)
            if charge.rates.epoch > corrected_epoch and effective_time_s - charge.start_time_s >= _MIN_DELAY_S:
                is_estimated = len(durations_s) < self._frontend_count
                if is_estimated and now_s < deadline_s:
                    return None
                if durations_s:
                    refund = charge._replace(end_time_s=effective_time_s)
                    return Correction(refund, previous_rates, is_estimated or charge.is_estimated)
            self._unverified.popleft()
        return None


def _find_receipt_time_s(receipts: Iterable[EpochReceipt], epoch: int) -> float | None:
    """A receipt without a previous epoch shows only when its frontend started."""
    return next((receipt.time_s for receipt in receipts if 0 < receipt.previous_epoch < epoch <= receipt.epoch), None)
