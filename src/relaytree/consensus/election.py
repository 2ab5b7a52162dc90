"""A candidate's state, and the rule that says which votes elect it."""

from collections.abc import Collection
from dataclasses import dataclass, field

from relaytree.consensus.log import EPOCH_LIMIT, Log
from relaytree.consensus.protocol import EMPTY_BALLOT, RESTORED_BALLOT, Ballot, Prepare, Vote
from relaytree.consensus.timing import FIRST_RETRANSMISSION_TIMEOUT_S, MAX_BACKOFF_S

# An upper bound on the sustained rate of epochs, and on the offset between the replicas' wall clocks.
MAX_EPOCHS_PER_S = 100
MAX_CLOCK_OFFSET_S = 60
USABLE_EPOCH_LIMIT = EPOCH_LIMIT // 2  # Nodes store `epoch << 32` as a signed 64-bit integer.


@dataclass
class Probing:
    """The first phase. It changes no other replica's state, so a candidate that cannot win disturbs nobody."""

    votes: dict[int, Vote] = field(default_factory=dict)  # Of the replicas that have no other leader.
    fetch_time_s: float | None = None
    # A voter whose log is ahead normally wins within the first delay, so that an ordinary election copies no log.
    fetch_delay_s: float = FIRST_RETRANSMISSION_TIMEOUT_S

    def select_fetch_source(self, now_s: float) -> int | None:
        """Return the voter with the greatest log position if a FetchLog is due. The first call starts the delay."""
        if self.fetch_time_s is None:
            self.fetch_time_s = now_s + self.fetch_delay_s
        if now_s < self.fetch_time_s:
            return None
        self.fetch_delay_s = min(2 * self.fetch_delay_s, MAX_BACKOFF_S)
        self.fetch_time_s = now_s + self.fetch_delay_s
        source = max(self.votes, key=lambda voter: self.votes[voter].position)
        del self.votes[source]  # It is selected again only if it still answers probes.
        return source


@dataclass
class Preparing:
    ballot: Ballot
    admitted_incarnations: frozenset[int]
    unanswered_prepares: dict[int, Prepare]
    deadline_s: float
    votes: dict[int, Vote] = field(default_factory=dict)


def is_election_quorum(votes: Collection[Vote], replica_count: int) -> bool:
    """Rule 3: f+1 replicas that are not recovering, or f+1+r of any kind; with r = f, that is all of them."""
    if has_recovered_majority(votes, replica_count):
        return True
    has_epoch = any(vote.position.last_epoch for vote in votes)
    return len(votes) == replica_count and (has_epoch or not has_lost_majority(votes, replica_count))


def has_recovered_majority(votes: Collection[Vote], replica_count: int) -> bool:
    return sum(not vote.is_recovering for vote in votes) > replica_count // 2


def has_lost_majority(votes: Collection[Vote], replica_count: int) -> bool:
    return sum(vote.has_lost_disk for vote in votes) > replica_count // 2


def may_have_lost_epochs(votes: Collection[Vote], replica_count: int, is_first_start: bool) -> bool:
    """Return whether epochs may have been saved that no voter holds, in which case their numbers must be skipped.

    Any recovering replica may have an old disk, so that is possible after every restart of a majority.
    """
    has_history = any(
        vote.position.last_epoch or (vote.position.accepted_ballot != EMPTY_BALLOT and not is_first_start)
        for vote in votes
    )
    return has_history and not has_recovered_majority(votes, replica_count)


def has_replaced_majority(votes: Collection[Vote], replica_count: int) -> bool:
    """Return whether a majority of the logs is empty or restored from a backup."""
    return sum(vote.position.accepted_ballot <= RESTORED_BALLOT for vote in votes) > replica_count // 2


def compute_unused_epoch(last_epoch: int, elapsed_s: float) -> int:
    """Return a number above every epoch that can have followed `last_epoch` within `elapsed_s`."""
    skipped_count = int(MAX_EPOCHS_PER_S * (max(elapsed_s, 0) + MAX_CLOCK_OFFSET_S))
    # A backup of many months ago, or a wrong clock, must not use up the numbers.
    return last_epoch + min(skipped_count, (USABLE_EPOCH_LIMIT - last_epoch) // 2)


def compute_skip_epoch(log: Log, witnessed_epoch: int, time_s: float, is_majority_replaced: bool) -> int:
    """Return the number of a skip entry at the Unix time `time_s`.

    The margin for clock offsets counts once for successive restarts that show no loss. Otherwise they would exceed
    `MAX_EPOCHS_PER_S`, and a disk from before them would not skip past them. For the same reason, `witnessed_epoch`
    counts only if the clock does not put the skip well above it.
    """
    last = log.last
    excess_counts = (
        last.epoch - earlier_epoch - MAX_EPOCHS_PER_S * max(last.time_s - earlier_time_s, 0)
        for earlier_epoch, earlier_time_s in log.list_epoch_times()
    )
    used_margin = min(int(max(excess_counts, default=0)), MAX_EPOCHS_PER_S * MAX_CLOCK_OFFSET_S)
    if is_majority_replaced or witnessed_epoch > last.epoch:
        used_margin = 0
    epoch = max(compute_unused_epoch(last.epoch, time_s - last.time_s) - used_margin, last.epoch + 1)
    if witnessed_epoch > max(last.epoch, epoch - MAX_EPOCHS_PER_S):
        return compute_unused_epoch(witnessed_epoch, time_s - last.time_s)
    return epoch
