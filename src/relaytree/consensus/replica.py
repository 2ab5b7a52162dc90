"""The sans-I/O core of the epoch log: one process lifetime (incarnation) of one replica.

With 2f+1 replicas, no saved epoch is lost or changed while at most f of them have an old or empty disk and have not
yet recovered. A disk's age cannot be detected locally, so five rules replace the trust that Raft and Paxos put in it:

1. Every start is *recovering*, with a new random incarnation.
2. A replica promises a ballot only if its incarnation and its promised ballot are unchanged since the probe.
3. An election needs f+1 promises of replicas that are not recovering, or every replica's. No promiser's log may be
   ahead of the winner's.
4. A replica recovers, and acknowledges, only in a ballot that was prepared after the candidate knew its incarnation.
5. An epoch is saved after f+1 synced acknowledgements in one ballot.

In a non-transitive partition, the only replica that reaches an election quorum may be behind. It then copies a voter's
log before it prepares a ballot. A copy only advances its position, and neither ends its recovery nor is acknowledged.

The caller calls `handle_tick` every `TICK_INTERVAL_S`. After each call of any method it sends `outbox`, which may lose,
duplicate and reorder messages, and stores `state.pending_writes`.
"""

import math
import random
from collections.abc import Callable, Collection

from relaytree.consensus import election
from relaytree.consensus.election import Preparing, Probing
from relaytree.consensus.epoch_skips import MAX_NEW_CLUSTER_AGE_S, compute_cluster_age_s, compute_skip_epoch
from relaytree.consensus.leader import Leader
from relaytree.consensus.log import Entry, Log, is_hash_chain_valid
from relaytree.consensus.protocol import (
    EMPTY_BALLOT,
    Acknowledgement,
    Append,
    Ballot,
    FetchLog,
    Heartbeat,
    HeartbeatReply,
    InstallSnapshot,
    LogCopy,
    LogPosition,
    Message,
    Mismatch,
    Prepare,
    PrepareReply,
    Probe,
    ProbeReply,
    Resignation,
    Term,
    Vote,
)
from relaytree.consensus.state import DurableState
from relaytree.consensus.timing import (
    APPLICATION_START_TIMEOUT_S,
    DISK_STALL_TIMEOUT_S,
    DISK_TEST_INTERVAL_S,
    ELECTION_TIMEOUT_S,
    FIRST_PREPARE_TIMEOUT_S,
    MAX_BACKOFF_S,
    MAX_ELECTION_JITTER_S,
    MAX_RETRY_DELAY_S,
    QUORUM_TIMEOUT_S,
    UNREADY_ELECTION_DELAY_S,
)

# A leader that is kept from running for this share of the time yields to followers that are not.
MAX_STALL_SHARE = 0.45


class Replica:
    def __init__(
        self,
        index: int,
        replica_count: int,
        state: DurableState,
        is_first_start: bool,
        generator: random.Random,
        get_unix_time_s: Callable[[], float],
        now_s: float,
        creation_time_s: float | None = 0.0,
    ) -> None:
        self.index, self.replica_count, self.state = index, replica_count, state
        self.incarnation = generator.getrandbits(63)
        self.is_recovering = True  # Rule 1.
        self.is_ready_to_lead = True  # Set by the caller.
        self.has_frontend_contact = True  # Likewise.
        self.stall_share = 0.0  # Likewise: the share of the recent time in which the process could not run.
        self.is_disk_stalled = False
        self._sync_time_s = self._disk_progress_time_s = now_s  # The second also advances while no write is pending.
        self.saved_epoch = state.log.snapshot.last.epoch
        self.outbox: list[tuple[int, Message]] = []
        self.leader: Leader | None = None
        self.leader_index: int | None = None
        self.leader_contact_time_s = -math.inf  # Of the last message from another replica that led.
        # Changes whenever a proposal may have been discarded. A leader's re-election does not change it.
        self.resignation_count = 0
        self._is_first_start, self._generator, self._get_unix_time_s = is_first_start, generator, get_unix_time_s
        self._creation_time_s = creation_time_s  # Of the cluster.
        self._peers = [peer for peer in range(replica_count) if peer != index]
        self._incarnations = {index: self.incarnation}
        self._election: Probing | Preparing | None = None
        self._promised_prepare: Prepare | None = None
        self._now_s, self._leader_expiry_time_s = now_s, -math.inf
        # Meanwhile a leader can find this replica, and the witnesses can reconnect.
        self._election_time_s = now_s + ELECTION_TIMEOUT_S
        self._witnessed_epoch = 0
        self._is_skip_required = False
        self._prepare_timeout_s = FIRST_PREPARE_TIMEOUT_S
        self._has_yielded = False
        self._highest_seen_round = 0
        # A starting replica stands last, so it wins only if no ready one can. Resigning would only repeat the election.
        self._start_deadline_s = now_s + APPLICATION_START_TIMEOUT_S

    @property
    def is_leading(self) -> bool:
        """Whether this replica leads and a majority holds the log with which it won."""
        return self.leader is not None and self.leader.get_majority_epoch() >= 0

    def propose_entry(self, payload: bytes, now_s: float) -> Entry:
        assert self.leader is not None and payload, "only a leader proposes, and only a skip entry is empty"
        self._now_s = now_s
        entry = self.state.log.create_entry(self.state.log.last.epoch + 1, self._get_unix_time_s(), payload)
        self._store_own_entries(self.leader.term, [entry])
        self._send_transfers()
        return entry

    def start_read(self) -> tuple[Ballot, int]:
        """Send a heartbeat, and return the argument for `is_read_confirmed`."""
        assert self.leader is not None, "only a leader confirms reads"
        self._send_heartbeats(self.leader)
        return self.leader.term.ballot, self.leader.heartbeat_number

    def is_read_confirmed(self, read: tuple[Ballot, int]) -> bool:
        """Return whether `saved_epoch` is known to include every epoch that was saved before `start_read`."""
        if self.leader is None or self.leader.term.ballot != read[0]:
            return False
        return self.is_leading and self.leader.get_majority_heartbeat_number() >= read[1]

    def compact_log(self, epoch: int, data: bytes) -> None:
        if self.state.log.snapshot.last.epoch < epoch <= self.saved_epoch:
            self.state.compact_log(epoch, data)

    def complete_writes(self, write_count: int, now_s: float) -> None:
        self._now_s = self._sync_time_s = self._disk_progress_time_s = now_s
        self.state.complete_writes(write_count)

    def handle_tick(self, now_s: float) -> None:
        self._now_s = now_s
        if self.is_ready_to_lead:
            self._start_deadline_s = now_s
        self._check_disk()
        if self.leader is not None:
            self.leader.progress[self.index].is_disk_stalled = self.is_disk_stalled
            self.leader.progress[self.index].contact_time_s = now_s
            if now_s - self.leader.get_majority_contact_time_s() > QUORUM_TIMEOUT_S:
                self._abandon_ballot()
            elif self._should_resign(self.leader):
                self.outbox.extend((peer, Resignation(self.leader.term.ballot)) for peer in self._peers)
                self._resign_leadership()
                self._election_time_s = now_s + QUORUM_TIMEOUT_S
            else:
                self._send_heartbeats(self.leader)
                self._send_transfers()
        if isinstance(self._election, Preparing):
            if now_s < self._election.deadline_s:
                self.outbox.extend(self._election.unanswered_prepares.items())
            else:
                self._prepare_timeout_s = min(2 * self._prepare_timeout_s, MAX_BACKOFF_S)
                self._abandon_ballot()
        elif self._election is not None or self._is_election_due():
            self.start_election(now_s)

    def handle_disconnection(self, peer: int, now_s: float, election_delay_s: float = 0.0) -> None:
        """The connection from `peer` was closed. If it led, it has probably crashed, so do not wait for the timeout."""
        if peer == self.leader_index:
            self._now_s = self._leader_expiry_time_s = now_s
            self._election_time_s = now_s + election_delay_s
            if self._is_election_due():
                self.start_election(now_s)

    def handle_reconnection(self, peer: int) -> None:
        """The connection to `peer` was opened again, so a transfer that was in flight is lost."""
        if self.leader is not None:
            self.leader.progress[peer].end_transfer()

    def handle_witnessed_epoch(self, epoch: int, now_s: float) -> None:
        """A process outside the log holds the saved `epoch`. If a winner lacks it, more than f disks were old."""
        self._witnessed_epoch = max(self._witnessed_epoch, epoch)
        if self.leader is not None and self._election is None and epoch > self.state.log.last.epoch:
            self.start_election(now_s)

    def require_skip(self, now_s: float) -> None:
        """Begin this replica's next term with a skip entry, and start it now if the replica leads."""
        self._is_skip_required = True
        if self.leader is not None and self._election is None:
            self.start_election(now_s)

    def start_election(self, now_s: float) -> None:
        """Start or repeat a probe. A leader continues to lead until it prepares the new ballot."""
        self._now_s = now_s
        if isinstance(self._election, Preparing):
            return
        self._election = self._election or Probing()
        if self.leader is None:
            self.leader_index = None
        self.outbox.extend((peer, Probe(self.state.position)) for peer in self._peers)

    def handle_message(self, sender: int, message: Message, now_s: float) -> None:
        self._now_s = now_s
        match message:
            case Heartbeat():
                self._handle_heartbeat(sender, message)
            case HeartbeatReply():
                self._handle_heartbeat_reply(sender, message)
            case Resignation() if message.ballot == self.state.promised_ballot:
                self.handle_disconnection(sender, now_s, 0.0 if self.has_frontend_contact else UNREADY_ELECTION_DELAY_S)
            case Append():
                self._handle_append(sender, message)
            case Acknowledgement():
                self._handle_acknowledgement(sender, message)
            case Probe():
                self._handle_probe(sender, message)
            case ProbeReply():
                self._handle_probe_reply(sender, message)
            case Prepare():
                self._handle_prepare(sender, message)
            case PrepareReply():
                self._handle_prepare_reply(sender, message)
            case InstallSnapshot():
                self._handle_snapshot(sender, message)
            case Mismatch():
                self._handle_mismatch(sender, message)
            case FetchLog():
                self._handle_fetch(sender, message)
            case LogCopy():
                self._handle_copy(message)

    # The conditions that safety depends on.

    def is_probe_current(self, prepare: Prepare) -> bool:
        """Rule 2."""
        return (prepare.probed_incarnation, prepare.probed_ballot) == (self.incarnation, self.state.promised_ballot)

    def is_election_quorum(self, votes: Collection[Vote]) -> bool:
        """Rule 3."""
        return election.is_election_quorum(votes, self.replica_count)

    def is_log_current(self, vote: Vote) -> bool:
        """Rule 3."""
        return vote.position <= self.state.position

    def is_copy_ahead(self, copy: LogCopy) -> bool:
        """Return whether `copy` has a greater position than this replica's log, and includes `saved_epoch`."""
        log, epoch = Log(copy.snapshot, copy.entries), self.saved_epoch
        has_saved_epoch = epoch <= log.snapshot.last.epoch or log.get_hash(epoch) == self.state.log.get_hash(epoch)
        return has_saved_epoch and LogPosition(copy.accepted_ballot, log.last.epoch) > self.state.position

    def may_acknowledge(self, term: Term) -> bool:
        """Rule 4."""
        return not self.is_recovering or self.incarnation in term.admitted_incarnations

    def send_when_durable(self, receiver: int, message: Message) -> None:
        """Rule 5. A replica's own promises and acknowledgements wait for its disk like any other's."""
        self.state.call_when_durable(lambda: self._send_message(receiver, message))

    def _check_disk(self) -> None:
        state = self.state
        if not state.pending_writes:
            self._disk_progress_time_s = self._now_s
            if self._now_s > self._sync_time_s + DISK_TEST_INTERVAL_S:
                state.store_entries(state.accepted_ballot, state.log.last.epoch, [])
        self.is_disk_stalled = self._now_s > self._disk_progress_time_s + DISK_STALL_TIMEOUT_S

    # Election.

    def _is_election_due(self) -> bool:
        delay_s = 0.0 if self.is_ready_to_lead and self.stall_share <= MAX_STALL_SHARE else UNREADY_ELECTION_DELAY_S
        return self.leader is None and not self.is_disk_stalled and self._now_s >= self._election_time_s + delay_s

    def _handle_probe(self, sender: int, probe: Probe) -> None:
        if self.is_disk_stalled:
            return  # The candidate asks only the first quorum that answers, and would wait for this replica's promise.
        has_other_leader = self._has_other_leader(sender)
        self._send_message(sender, ProbeReply(self._create_vote(), has_other_leader))
        if has_other_leader or self._has_yielded or isinstance(self._election, Preparing):
            return
        # Two simultaneous candidates would refuse each other, so one yields; only once, as the other may never win.
        has_priority = self._election is None or sender < self.index
        if (probe.position, has_priority) > (self.state.position, False):
            self._election, self._has_yielded = None, True
            self._election_time_s = max(self._election_time_s, self._now_s + MAX_RETRY_DELAY_S)

    def _handle_probe_reply(self, sender: int, reply: ProbeReply) -> None:
        self._incarnations[sender] = reply.vote.incarnation
        if not isinstance(self._election, Probing):
            return
        votes = self._election.votes
        votes.pop(sender, None)
        if not reply.has_other_leader:
            votes[sender] = reply.vote
        votes[self.index] = self._create_vote()
        eligible_votes = {voter: vote for voter, vote in votes.items() if self.is_log_current(vote)}
        if self.is_election_quorum(eligible_votes.values()):
            self._prepare_ballot(eligible_votes)
        elif self.leader is None and self.is_election_quorum(votes.values()):
            self._fetch_log(self._election)

    def _fetch_log(self, probing: Probing) -> None:
        if (source := probing.select_fetch_source(self._now_s)) is not None:
            self._send_message(source, FetchLog(self.state.position))

    def _handle_fetch(self, sender: int, fetch: FetchLog) -> None:
        if self.state.position > fetch.position and not self._has_other_leader(sender):
            self.send_when_durable(sender, self.state.create_copy())

    def _handle_copy(self, copy: LogCopy) -> None:
        if self.leader is None and isinstance(self._election, Probing) and self.is_copy_ahead(copy):
            self.state.install_copy(copy)
            self.saved_epoch = max(self.saved_epoch, copy.snapshot.last.epoch)

    def _prepare_ballot(self, probed_votes: dict[int, Vote]) -> None:
        highest_round = max(vote.promised_ballot.round for vote in probed_votes.values())
        if self._may_have_lost_epochs(probed_votes.values()):
            # Rounds may be lost too. A disk that returns with one must not win over the log that starts here.
            highest_round = max(highest_round, int(election.compute_median_time_s(probed_votes.values()) * 1000))
        ballot = Ballot(max(highest_round, self._highest_seen_round) + 1, self.index, self.incarnation)
        # Rule 2 requires every probe to precede every Prepare, so a replica that answers later is not asked.
        prepares = {
            peer: Prepare(ballot, vote.incarnation, vote.promised_ballot)
            for peer, vote in probed_votes.items()
            if peer != self.index
        }
        deadline_s = self._now_s + self._prepare_timeout_s
        self.leader = None
        self._election = Preparing(ballot, frozenset(self._incarnations.values()), prepares, deadline_s)
        self.outbox.extend(prepares.items())
        self.state.promise_ballot(ballot)
        self.send_when_durable(self.index, PrepareReply(ballot, self._create_vote()))

    def _handle_prepare(self, sender: int, prepare: Prepare) -> None:
        # An equal ballot alone does not imply that rule 2 was checked, because a LogCopy also sets it.
        is_repeated = prepare == self._promised_prepare and prepare.ballot == self.state.promised_ballot
        is_new = prepare.ballot > self.state.promised_ballot and self.is_probe_current(prepare)
        if is_repeated or (is_new and not self._has_other_leader(sender)):
            self._promised_prepare = prepare
            self._follow_ballot(sender, prepare.ballot)
            self.send_when_durable(sender, PrepareReply(prepare.ballot, self._create_vote()))
        else:
            self._send_message(sender, PrepareReply(prepare.ballot, None))

    def _handle_prepare_reply(self, sender: int, reply: PrepareReply) -> None:
        preparing = self._election
        if not isinstance(preparing, Preparing) or reply.ballot != preparing.ballot:
            return
        preparing.unanswered_prepares.pop(sender, None)
        if reply.vote is not None and self.is_log_current(reply.vote):
            preparing.votes[sender] = reply.vote
        if self.index not in preparing.votes:
            return
        if self.is_election_quorum(preparing.votes.values()):
            self._start_term(preparing)
        elif not preparing.unanswered_prepares:
            self._abandon_ballot()

    def _start_term(self, preparing: Preparing) -> None:
        log, skip_entries, votes = self.state.log, [], preparing.votes.values()
        witnessed_epoch = max(self._witnessed_epoch, *(vote.witnessed_epoch for vote in votes))
        if witnessed_epoch > log.last.epoch or self._may_have_lost_epochs(votes) or self._is_skip_required:
            time_s, self._is_skip_required = election.compute_median_time_s(votes), False
            epoch = compute_skip_epoch(log.last, witnessed_epoch, time_s, self._creation_time_s)
            skip_entries.append(log.create_entry(epoch, time_s, b""))
            self.resignation_count += 1
        start_epoch = skip_entries[0].epoch if skip_entries else log.last.epoch
        term = Term(preparing.ballot, start_epoch, preparing.admitted_incarnations)
        self.leader, self.leader_index = Leader(term, self.replica_count, self._now_s), self.index
        self._election, self._has_yielded, self._prepare_timeout_s = None, False, FIRST_PREPARE_TIMEOUT_S
        self._store_own_entries(term, skip_entries)
        self._send_heartbeats(self.leader)
        self._send_transfers()

    def _may_have_lost_epochs(self, votes: Collection[Vote]) -> bool:
        if election.may_have_lost_epochs(votes, self.replica_count, self._is_first_start):
            return True
        age_s = compute_cluster_age_s(election.compute_median_time_s(votes), self._creation_time_s)
        return age_s > MAX_NEW_CLUSTER_AGE_S and not any(vote.position.last_epoch for vote in votes)

    def _abandon_ballot(self) -> None:
        self._resign_leadership()
        self._election_time_s = self._now_s + self._generator.uniform(0, MAX_RETRY_DELAY_S)

    def _resign_leadership(self) -> None:
        self.resignation_count += self.leader_index == self.index
        self.leader = self.leader_index = self._election = None

    def _has_other_leader(self, candidate: int) -> bool:
        is_following = self.leader_index not in (None, candidate) and self._now_s < self._leader_expiry_time_s
        return is_following or self.leader_index == self.index

    def _create_vote(self) -> Vote:
        has_lost_disk = self.state.accepted_ballot == EMPTY_BALLOT and not self._is_first_start
        ballot, position = self.state.promised_ballot, self.state.position
        witnessed_epoch, time_s = self._witnessed_epoch, self._get_unix_time_s()
        return Vote(self.incarnation, ballot, position, self.is_recovering, has_lost_disk, witnessed_epoch, time_s)

    # Follower.

    def _follow_ballot(self, sender: int, ballot: Ballot) -> bool:
        """Follow `sender` and return True, unless a higher ballot is promised."""
        if ballot < self.state.promised_ballot:
            return False
        self._resign_leadership()
        self.state.promise_ballot(ballot)
        self.leader_index, self._has_yielded = sender, False
        self.leader_contact_time_s, self._leader_expiry_time_s = self._now_s, self._now_s + ELECTION_TIMEOUT_S
        self._election_time_s = self._leader_expiry_time_s + self._generator.uniform(0, MAX_ELECTION_JITTER_S)
        return True

    def _handle_heartbeat(self, sender: int, heartbeat: Heartbeat) -> None:
        if self._follow_ballot(sender, heartbeat.ballot) and self.state.accepted_ballot == heartbeat.ballot:
            self.saved_epoch = max(self.saved_epoch, min(heartbeat.saved_epoch, self.state.log.last.epoch))
        can_lead = self.is_ready_to_lead and self.stall_share < MAX_STALL_SHARE / 4 and not self.is_disk_stalled
        reply = HeartbeatReply(
            heartbeat.ballot,
            heartbeat.number,
            self._create_vote(),
            can_lead,
            self.is_disk_stalled,
            self.has_frontend_contact,
        )
        self._send_message(sender, reply)

    def _handle_append(self, sender: int, append: Append) -> None:
        if not self._follow_ballot(sender, append.term.ballot) or not self.may_acknowledge(append.term):
            return
        log = self.state.log
        if log.get_hash(append.previous_epoch) != append.previous_hash:
            self._send_mismatch(sender, append.term)
            return
        assert is_hash_chain_valid(append.previous_hash, append.entries), (
            f"the entries after epoch {append.previous_epoch} from replica {sender} do not match their hashes"
        )
        new_entries = [entry for entry in append.entries if log.get_hash(entry.epoch) != entry.epoch_hash]
        known_entries = append.entries[: len(append.entries) - len(new_entries)]
        common_epoch = known_entries[-1].epoch if known_entries else append.previous_epoch
        self._accept_entries(sender, append.term, common_epoch, new_entries)

    def _handle_snapshot(self, sender: int, install: InstallSnapshot) -> None:
        if not self._follow_ballot(sender, install.term.ballot) or not self.may_acknowledge(install.term):
            return
        last = install.snapshot.last
        if last.epoch < self.state.log.snapshot.last.epoch:
            self._send_mismatch(sender, install.term)
            return
        if self.state.log.get_hash(last.epoch) != last.epoch_hash:
            assert last.epoch > self.saved_epoch, f"a snapshot conflicts with saved epoch {last.epoch}"
            self.state.replace_log(install.snapshot)
        self.saved_epoch = max(self.saved_epoch, last.epoch)
        self._accept_entries(sender, install.term, last.epoch, [])

    def _accept_entries(self, sender: int, term: Term, common_epoch: int, new_entries: list[Entry]) -> None:
        """The log equals the leader's up to `common_epoch`, after which the leader has `new_entries`."""
        assert not new_entries or common_epoch >= self.saved_epoch, (
            f"replica {sender} would replace the entries after epoch {common_epoch}; {self.saved_epoch} is saved"
        )
        matched_epoch = new_entries[-1].epoch if new_entries else common_epoch
        # An accepted ballot implies the whole log with which its leader won, and no entry that the leader lacks.
        is_complete = matched_epoch >= term.start_epoch
        accepted_ballot = term.ballot if is_complete else self.state.accepted_ballot
        if new_entries or accepted_ballot != self.state.accepted_ballot:
            self.state.store_entries(accepted_ballot, common_epoch, new_entries)
        if is_complete:
            self.state.call_when_durable(self._finish_recovery)
        self.send_when_durable(sender, Acknowledgement(term.ballot, matched_epoch))

    def _finish_recovery(self) -> None:
        self.is_recovering = False

    def _send_mismatch(self, receiver: int, term: Term) -> None:
        last = self.state.log.last
        self._send_message(receiver, Mismatch(term.ballot, last.epoch, last.epoch_hash, self.saved_epoch))

    # Leader.

    def _should_resign(self, leader: Leader) -> bool:
        """A stalled leader needs a majority without it. An unready one still votes, so one successor suffices."""
        successors = leader.list_successors(self._now_s - ELECTION_TIMEOUT_S)
        # A frontend that starts or returns connects to the replicas at different times, which must cause no election.
        is_isolated = not self.has_frontend_contact and any(each.has_frontend_contact for each in successors)
        leader.isolation_start_time_s = min(leader.isolation_start_time_s, self._now_s) if is_isolated else math.inf
        if self._now_s - leader.isolation_start_time_s > QUORUM_TIMEOUT_S:
            return True
        if not self.is_ready_to_lead:
            return len(successors) > 0 and self._now_s >= self._start_deadline_s
        is_stalled = self.stall_share > MAX_STALL_SHARE or self.is_disk_stalled
        return is_stalled and len(successors) > self.replica_count // 2

    def _store_own_entries(self, term: Term, entries: list[Entry]) -> None:
        self._accept_entries(self.index, term, self.state.log.last.epoch, entries)

    def _send_heartbeats(self, leader: Leader) -> None:
        leader.heartbeat_number += 1
        leader.progress[self.index].heartbeat_number = leader.heartbeat_number
        heartbeat = Heartbeat(leader.term.ballot, leader.heartbeat_number, self.saved_epoch)
        self.outbox.extend((peer, heartbeat) for peer in self._peers)

    def _send_transfers(self) -> None:
        assert self.leader is not None
        for peer in self._peers:
            if transfer := self.leader.create_transfer(peer, self.state.log, self._now_s):
                self._send_message(peer, transfer)

    def _handle_heartbeat_reply(self, sender: int, reply: HeartbeatReply) -> None:
        vote = reply.vote
        self._incarnations[sender] = vote.incarnation
        self._highest_seen_round = max(self._highest_seen_round, vote.promised_ballot.round)
        if self.leader is None or reply.ballot != self.leader.term.ballot:
            return
        progress = self.leader.progress[sender]
        progress.is_recovering, progress.can_lead = vote.is_recovering, reply.can_lead
        progress.is_disk_stalled, progress.has_frontend_contact = reply.is_disk_stalled, reply.has_frontend_contact
        is_excluded = vote.is_recovering and vote.incarnation not in self.leader.term.admitted_incarnations
        if is_excluded or vote.promised_ballot > reply.ballot:
            # Only a new ballot lets this replica acknowledge again.
            if self._election is None:
                self.start_election(self._now_s)
            return
        progress.contact_time_s = self._now_s
        if not vote.is_recovering:
            progress.heartbeat_number = max(progress.heartbeat_number, reply.number)

    def _handle_acknowledgement(self, sender: int, acknowledgement: Acknowledgement) -> None:
        if self.leader is None or acknowledgement.ballot != self.leader.term.ballot:
            return
        self.leader.handle_acknowledgement(sender, acknowledgement.epoch)
        if (majority_epoch := self.leader.get_majority_epoch()) > self.saved_epoch:
            self.saved_epoch = majority_epoch
            self._send_heartbeats(self.leader)
        self._send_transfers()

    def _handle_mismatch(self, sender: int, mismatch: Mismatch) -> None:
        if self.leader is not None and mismatch.ballot == self.leader.term.ballot:
            self.leader.handle_mismatch(sender, mismatch, self.state.log)
            self._send_transfers()

    def _send_message(self, receiver: int, message: Message) -> None:
        if receiver == self.index:
            self.handle_message(receiver, message, self._now_s)
        else:
            self.outbox.append((receiver, message))
