"""A replica's durable state, with the queue of writes that keeps the disk equal to it."""

from collections import deque
from collections.abc import Callable

from relaytree.consensus.log import Entry, Log, Snapshot
from relaytree.consensus.protocol import EMPTY_BALLOT, Ballot, LogCopy, LogPosition, Write


class DurableState:
    """Changes take effect in memory at once. Whatever depends on the disk waits in `call_when_durable`."""

    def __init__(
        self, log: Log, promised_ballot: Ballot = EMPTY_BALLOT, accepted_ballot: Ballot = EMPTY_BALLOT
    ) -> None:
        self.log = log
        self.promised_ballot = promised_ballot
        self.accepted_ballot = accepted_ballot
        self.pending_writes: list[Write] = []  # Oldest first; the caller stores them and calls `complete_writes`.
        self._completed_count = 0
        self._callbacks: deque[tuple[int, Callable[[], None]]] = deque()

    @property
    def position(self) -> LogPosition:
        return LogPosition(self.accepted_ballot, self.log.last.epoch)

    def promise_ballot(self, ballot: Ballot) -> None:
        if ballot > self.promised_ballot:
            self.promised_ballot = ballot
            self._queue_write(self.log.last.epoch, [])

    def store_entries(self, accepted_ballot: Ballot, previous_epoch: int, entries: list[Entry]) -> None:
        """Replace the entries after `previous_epoch`."""
        self.accepted_ballot = accepted_ballot
        self.log.replace_entries_after(previous_epoch, entries)
        self._queue_write(previous_epoch, entries)

    def replace_log(self, snapshot: Snapshot) -> None:
        self.log = Log(snapshot, [])
        self._queue_write(snapshot.last.epoch, [], snapshot)

    def create_copy(self) -> LogCopy:
        return LogCopy(self.promised_ballot, self.accepted_ballot, self.log.snapshot, list(self.log.entries))

    def install_copy(self, copy: LogCopy) -> None:
        """Use one write, because the copy's accepted ballot is valid only with all of its entries."""
        self.promised_ballot = max(self.promised_ballot, copy.promised_ballot)
        self.accepted_ballot, self.log = copy.accepted_ballot, Log(copy.snapshot, list(copy.entries))
        self._queue_write(copy.snapshot.last.epoch, copy.entries, copy.snapshot)

    def compact_log(self, epoch: int, data: bytes) -> None:
        self.log.compact_entries(epoch, data)
        self._queue_write(self.log.last.epoch, [], self.log.snapshot)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Call `callback` once every change made so far is on the disk."""
        if self.pending_writes:
            self._callbacks.append((self._completed_count + len(self.pending_writes), callback))
        else:
            callback()

    def complete_writes(self, write_count: int) -> None:
        """Record that the first `write_count` pending writes are synced."""
        del self.pending_writes[:write_count]
        self._completed_count += write_count
        while self._callbacks and self._callbacks[0][0] <= self._completed_count:
            self._callbacks.popleft()[1]()

    def _queue_write(self, previous_epoch: int, entries: list[Entry], snapshot: Snapshot | None = None) -> None:
        last_hash = self.log.last.epoch_hash
        write = Write(self.promised_ballot, self.accepted_ballot, previous_epoch, entries, last_hash, snapshot)
        self.pending_writes.append(write)
