"""What a leader tracks during one term: each follower's progress, retransmission, and the majority's position."""

import math
from dataclasses import dataclass

from relaytree.consensus.log import Log
from relaytree.consensus.protocol import Append, InstallSnapshot, Mismatch, Term
from relaytree.consensus.timing import FIRST_RETRANSMISSION_TIMEOUT_S, MAX_BACKOFF_S

MAX_BATCH_BYTES = 4 << 20


@dataclass
class Progress:
    """One transfer at a time is in flight to a follower; entries that are proposed meanwhile form the next batch."""

    previous_epoch: int  # The next transfer starts after this epoch.
    contact_time_s: float
    acknowledged_epoch: int = -1
    heartbeat_number: int = 0
    is_recovering: bool = False
    can_lead: bool = False
    is_disk_stalled: bool = False
    has_frontend_contact: bool = False
    retransmission_time_s: float = -math.inf
    retransmission_timeout_s: float = FIRST_RETRANSMISSION_TIMEOUT_S

    def end_transfer(self) -> None:
        self.retransmission_time_s, self.retransmission_timeout_s = -math.inf, FIRST_RETRANSMISSION_TIMEOUT_S


class Leader:
    def __init__(self, term: Term, replica_count: int, now_s: float) -> None:
        self.term = term
        self.progress = [Progress(term.start_epoch, now_s) for _ in range(replica_count)]
        self.heartbeat_number = 0
        self.isolation_start_time_s = math.inf  # Since then a successor has frontend contact, and the leader has none.
        self._majority_count = replica_count // 2 + 1

    def get_majority_epoch(self) -> int:
        """Rule 5: return the last epoch that a majority has synced in this term, or -1 before it has the term's log."""
        epoch = sorted(progress.acknowledged_epoch for progress in self.progress)[-self._majority_count]
        return epoch if epoch >= self.term.start_epoch else -1

    def get_majority_heartbeat_number(self) -> int:
        return sorted(progress.heartbeat_number for progress in self.progress)[-self._majority_count]

    def get_majority_contact_time_s(self) -> float:
        return sorted(progress.contact_time_s for progress in self.progress)[-self._majority_count]

    def list_successors(self, earliest_contact_time_s: float) -> list[Progress]:
        """Return the followers that can lead."""
        followers = (each for each in self.progress if each.contact_time_s >= earliest_contact_time_s)
        return [each for each in followers if each.can_lead and not each.is_recovering]

    def handle_acknowledgement(self, replica: int, epoch: int) -> None:
        progress = self.progress[replica]
        if epoch > progress.acknowledged_epoch:
            progress.acknowledged_epoch = progress.previous_epoch = epoch
            progress.end_transfer()

    def handle_mismatch(self, replica: int, mismatch: Mismatch, log: Log) -> None:
        progress = self.progress[replica]
        is_prefix = log.get_hash(mismatch.last_epoch) == mismatch.last_hash
        common_epoch = max(mismatch.last_epoch if is_prefix else mismatch.saved_epoch, progress.acknowledged_epoch)
        if common_epoch != progress.previous_epoch:
            progress.previous_epoch = common_epoch
            progress.end_transfer()

    def create_transfer(self, replica: int, log: Log, now_s: float) -> Append | InstallSnapshot | None:
        """Return the next message for a follower that is behind, unless one is in flight."""
        progress = self.progress[replica]
        # A silent follower gets no retransmission, so a partition does not lengthen the timeout that follows its heal.
        if progress.acknowledged_epoch >= log.last.epoch or progress.contact_time_s < progress.retransmission_time_s:
            return None
        progress.retransmission_time_s = now_s + progress.retransmission_timeout_s
        progress.retransmission_timeout_s = min(2 * progress.retransmission_timeout_s, MAX_BACKOFF_S)
        previous_hash = log.get_hash(progress.previous_epoch)
        if previous_hash is None:
            return InstallSnapshot(self.term, log.snapshot)
        entries, size_bytes = [], 0
        for entry in log.get_entries_after(progress.previous_epoch):
            entries.append(entry)
            size_bytes += len(entry.payload)
            if size_bytes >= MAX_BATCH_BYTES:
                break
        return Append(self.term, progress.previous_epoch, previous_hash, entries)
