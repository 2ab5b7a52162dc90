"""The number with which a log continues when it may have lost epochs.

The *clock epoch* rises by `MAX_EPOCHS_PER_S` from the cluster's creation, which is faster than any log does. A skip
goes to the clock epoch, so it exceeds the numbers of every earlier history, whichever disks or backups have survived.
"""

from relaytree.consensus.log import EPOCH_LIMIT, Entry, EpochRecord
from relaytree.consensus.witness_file import MAX_WITNESS_LAG
from relaytree.model.origin_assignment import EPOCH_SHIFT

# An upper bound on the sustained rate of epochs, and on the offset between the replicas' wall clocks.
MAX_EPOCHS_PER_S = 100
MAX_CLOCK_OFFSET_S = 60
# A first start cannot know whether the cluster has had epochs. Only in a younger cluster does it begin at epoch 1.
MAX_NEW_CLUSTER_AGE_S = 3600
# Version 0.1.0 recorded no creation time, so 2020-01-01 applies. Its sequence numbers started at `epoch << 32`.
_VERSION_1_CREATION_TIME_S, _VERSION_1_EPOCH_SHIFT, _VERSION_1_EPOCH_LIMIT = 1_577_836_800, 32, 1 << 31


def compute_cluster_age_s(time_s: float, creation_time_s: float | None) -> float:
    return time_s - (_VERSION_1_CREATION_TIME_S if creation_time_s is None else creation_time_s)


def compute_skip_epoch(
    last: Entry | EpochRecord, witnessed_epoch: int, time_s: float, creation_time_s: float | None
) -> int:
    """Return the number of a skip entry after `last`. Both times are Unix times; see `ClusterConfig`."""
    age_s = compute_cluster_age_s(time_s, creation_time_s)
    known_epoch, epoch = max(last.epoch, witnessed_epoch), _count_possible_epochs(age_s)
    if epoch <= known_epoch + 2 * MAX_WITNESS_LAG:  # This clock is behind that of an earlier skip.
        epoch = known_epoch + 1 + _count_possible_epochs(time_s - last.time_s)
    epoch = min(epoch, (known_epoch + EPOCH_LIMIT) // 2)  # A wrong clock must not use up the numbers.
    if creation_time_s is None and known_epoch < _VERSION_1_EPOCH_LIMIT:
        return max(epoch, (known_epoch + 1) << (_VERSION_1_EPOCH_SHIFT - EPOCH_SHIFT))
    return epoch


def _count_possible_epochs(duration_s: float) -> int:
    return int(MAX_EPOCHS_PER_S * (max(duration_s, 0) + MAX_CLOCK_OFFSET_S))
