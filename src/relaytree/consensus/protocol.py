"""The messages between replicas, and the writes that a replica asks its storage to make durable."""

from typing import NamedTuple

import msgspec

from relaytree.consensus.log import Entry, Epoch, EpochHash, Snapshot
from relaytree.model.credentials import Credential


class Ballot(NamedTuple):
    """The incarnation keeps ballots unique when a candidate's disk has forgotten an earlier one."""

    round: int
    replica: int
    incarnation: int


EMPTY_BALLOT = Ballot(0, 0, 0)  # The accepted ballot of an empty disk.
RESTORED_BALLOT = Ballot(0, 0, 1)  # The accepted ballot of a log that was restored from a backup.


class LogPosition(NamedTuple):
    """Of two logs, the one with the greater position holds every saved epoch that the other acknowledged."""

    accepted_ballot: Ballot
    last_epoch: Epoch


class Vote(msgspec.Struct, frozen=True, array_like=True):
    """A replica's state, as it matters to an election."""

    incarnation: int
    promised_ballot: Ballot
    position: LogPosition
    is_recovering: bool
    has_lost_disk: bool  # Its disk is empty, and this is not the cluster's first start.
    witnessed_epoch: int = 0  # The highest saved epoch that it knows of from outside its log.
    unix_time_s: float = 0.0


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Probe(_Message, frozen=True):
    position: LogPosition
    credentials: tuple[Credential, ...] = ()  # The sender's latest, which every log may lack.


class ProbeReply(_Message, frozen=True):
    vote: Vote
    has_other_leader: bool
    credentials: tuple[Credential, ...] = ()  # As in `Probe`.


class FetchLog(_Message, frozen=True):
    """A candidate at `position` asks for a log that is ahead of it."""

    position: LogPosition


class LogCopy(_Message, frozen=True):
    """The sender's whole durable state at one instant."""

    promised_ballot: Ballot
    accepted_ballot: Ballot
    snapshot: Snapshot
    entries: list[Entry]


class Prepare(_Message, frozen=True):
    ballot: Ballot
    probed_incarnation: int
    probed_ballot: Ballot


class PrepareReply(_Message, frozen=True):
    ballot: Ballot
    vote: Vote | None  # None: refused.


class Term(msgspec.Struct, frozen=True, array_like=True):
    """A won election."""

    ballot: Ballot
    start_epoch: Epoch  # The end of the winner's log.
    admitted_incarnations: frozenset[int]  # Known before the first Prepare; only these may recover in this term.


class Heartbeat(_Message, frozen=True):
    ballot: Ballot
    number: int
    saved_epoch: Epoch
    last_entry_age_s: float | None = None  # Set by the service; see `ReplicaService.get_last_entry_age_s`.


class HeartbeatReply(_Message, frozen=True):
    ballot: Ballot
    number: int
    vote: Vote
    can_lead: bool = False  # The application is ready, and the process runs without stalls.
    is_disk_stalled: bool = False
    has_frontend_contact: bool = False


class Resignation(_Message, frozen=True):
    """It starts an election at once, like the close of the leader's connection."""

    ballot: Ballot


class Append(_Message, frozen=True):
    term: Term
    previous_epoch: Epoch
    previous_hash: EpochHash
    entries: list[Entry]


class InstallSnapshot(_Message, frozen=True):
    term: Term
    snapshot: Snapshot


class Acknowledgement(_Message, frozen=True):
    """The sender's disk matches the leader's log up to `epoch`."""

    ballot: Ballot
    epoch: Epoch


class Mismatch(_Message, frozen=True):
    """The sender lacks the entry that precedes an Append."""

    ballot: Ballot
    last_epoch: Epoch
    last_hash: EpochHash
    saved_epoch: Epoch


class ReadRequest(_Message, frozen=True):
    """Asks for an epoch that includes every epoch saved before this message. Only a leader's service answers."""

    request_id: int


class ReadReply(_Message, frozen=True):
    request_id: int
    epoch: Epoch


Message = (
    Probe
    | ProbeReply
    | FetchLog
    | LogCopy
    | Prepare
    | PrepareReply
    | Heartbeat
    | HeartbeatReply
    | Resignation
    | Append
    | InstallSnapshot
    | Acknowledgement
    | Mismatch
)
ServiceMessage = Message | ReadRequest | ReadReply


class Write(msgspec.Struct, frozen=True):
    """One atomic change of the disk: replace the snapshot if given, then the entries after `previous_epoch`."""

    promised_ballot: Ballot
    accepted_ballot: Ballot
    previous_epoch: int
    entries: list[Entry]
    last_hash: str
    snapshot: Snapshot | None = None
