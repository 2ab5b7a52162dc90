"""Compares the epochs that processes outside the log hold with the log, to find those that it has lost."""

from relaytree.consensus.log import EPOCH_LIMIT
from relaytree.consensus.replica import Replica
from relaytree.model.lost_epochs import EpochLoss

# A false claim must leave numbers for the cluster's remaining life.
MAX_WITNESSED_EPOCH = EPOCH_LIMIT * 7 // 8


class Witnesses:
    def __init__(self) -> None:
        self._unchecked_epochs: set[tuple[int, str]] = set()

    def add_epoch(self, epoch: int, epoch_hash: str) -> None:
        """An empty `epoch_hash` is unknown."""
        if 0 < epoch <= MAX_WITNESSED_EPOCH:
            self._unchecked_epochs.add((epoch, epoch_hash))

    def check_epochs(self, replica: Replica, now_s: float) -> list[EpochLoss]:
        """Make `replica` skip numbers where necessary, and return the losses that have become certain."""
        log, losses = replica.state.log, []
        for epoch, epoch_hash in sorted(self._unchecked_epochs):
            if replica.is_recovering or epoch > replica.saved_epoch:
                replica.handle_witnessed_epoch(epoch, now_s)
                continue
            self._unchecked_epochs.remove((epoch, epoch_hash))
            record = log.find_record_until(epoch)
            if record is None or (record.epoch == epoch and epoch_hash in ("", record.epoch_hash)):
                continue
            if record.epoch == epoch:  # A first start beside running processes has used the number again.
                replica.require_skip(now_s)
                losses.append(EpochLoss(1, epoch, 0.0))
            else:
                losses.append(EpochLoss(record.epoch + 1, epoch, record.time_s))
        return losses
