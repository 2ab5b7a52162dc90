"""Replicas that each lack one safety rule, to show that the simulation can detect its absence."""

from collections.abc import Collection
from typing import Any

from relaytree.consensus.protocol import Ballot, LogCopy, Message, Prepare, Term, Vote
from relaytree.consensus.replica import Replica


class TrustedDiskReplica(Replica):
    """Without rule 1."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.is_recovering = False


class UncheckedProbeReplica(Replica):
    """Without rule 2."""

    def is_probe_current(self, prepare: Prepare) -> bool:
        return True


class AnyMajorityReplica(Replica):
    """Without the quorum of rule 3."""

    def is_election_quorum(self, votes: Collection[Vote]) -> bool:
        return len(votes) > self.replica_count // 2


class UncheckedLogReplica(Replica):
    """Without the log comparison of rule 3."""

    def is_log_current(self, vote: Vote) -> bool:
        return True


class CopyRecoveryReplica(Replica):
    """Without rule 4: it recovers by copying the current leader's log."""

    def may_acknowledge(self, term: Term) -> bool:
        return True


class UnsyncedReplica(Replica):
    """Without rule 5: it answers before its disk is synced."""

    def send_when_durable(self, receiver: int, message: Message) -> None:
        self._send_message(receiver, message)


class LocalReadReplica(Replica):
    """Confirms reads without a heartbeat round."""

    def is_read_confirmed(self, read: tuple[Ballot, int]) -> bool:
        return self.is_leading


class UncheckedCopyReplica(Replica):
    """Installs a LogCopy that is behind its own log."""

    def is_copy_ahead(self, copy: LogCopy) -> bool:
        return True


WEAKENED_REPLICAS = (
    TrustedDiskReplica,
    UncheckedProbeReplica,
    AnyMajorityReplica,
    UncheckedLogReplica,
    CopyRecoveryReplica,
    UnsyncedReplica,
    LocalReadReplica,
    UncheckedCopyReplica,
)
