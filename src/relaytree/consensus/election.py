"""A candidate's state, and the rule that says which votes elect it."""

import statistics
from collections.abc import Collection
from dataclasses import dataclass, field

from relaytree.consensus.protocol import EMPTY_BALLOT, Ballot, Prepare, Vote
from relaytree.consensus.timing import FIRST_RETRANSMISSION_TIMEOUT_S, MAX_BACKOFF_S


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


def compute_median_time_s(votes: Collection[Vote]) -> float:
    """Return the Unix time that a minority of wrong clocks does not change."""
    return statistics.median_high(vote.unix_time_s for vote in votes)


def may_have_lost_epochs(votes: Collection[Vote], replica_count: int, is_first_start: bool) -> bool:
    """Return whether epochs may have been saved that no voter holds, in which case their numbers must be skipped.

    Any recovering replica may have an old disk, so that is possible after every restart of a majority.
    """
    has_history = any(
        vote.position.last_epoch or (vote.position.accepted_ballot != EMPTY_BALLOT and not is_first_start)
        for vote in votes
    )
    return has_history and not has_recovered_majority(votes, replica_count)
