"""What is known about epochs that the planners may have lost. See docs/epoch-log.md."""

import msgspec


class EpochSkip(msgspec.Struct, frozen=True):
    """The log continues from `previous_epoch` with `epoch`. A process that holds a number between holds a lost plan."""

    previous_epoch: int = 0
    epoch: int = 0

    def is_skipped(self, epoch: int) -> bool:
        return self.previous_epoch < epoch < self.epoch


class EpochLoss(msgspec.Struct, frozen=True):
    """A frontend or a node has held the saved `last_epoch`, which the log lacks, like the others from `first_epoch`."""

    first_epoch: int
    last_epoch: int
    start_time_s: float  # The Unix time of the epoch before `first_epoch`, or 0.
