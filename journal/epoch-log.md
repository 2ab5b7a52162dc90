# The epoch log

## Starting point

The inherited prototype (`00-inherited-measurements.md`) showed that etcd loses a saved epoch when a member returns
with an old disk, and gave five recovery rules in 113 lines. It sent the whole log in every promise and had no timers,
compaction or retransmission. The rules were kept. This entry records what had to be decided around them.

## No log in a promise

Snapshots can reach tens of MB, so a promise cannot carry a log. The candidate instead counts only voters whose log is
not ahead of its own, as in Raft, and followers catch up afterwards.

The difficulty is catching up in several batches. A follower that takes the new ballot with the first batch could win
the next election with half a log. Staging the transfer in a second file would be safe, but is not needed: the
follower overwrites in place and *keeps its old accepted ballot* until it has everything with which the leader won.
Whatever it truncates was not saved, and whatever it appends comes from a log that has every saved epoch. The same
argument says that a damaged file must never be used in part, so the header holds the hash of the last entry and any
mismatch discards the whole file. The storage test flips a bit at 426 offsets; each is detected or changes nothing.

## Elections

Virtual time, three replicas, 80 ms round trip, 5 ms sync, 500 seeds; from the fault to the new leader's first own
saved entry, median (maximum) in ms:

| variant | connections close | silent |
| --- | --- | --- |
| both followers stand, random retry | 643 (1,817) | 1,042 (2,386) |
| the one with the lower priority yields once (chosen) | 375 (455) | 815 (960) |

Rule 2 makes split votes worse than in Raft: two simultaneous candidates each change their own promised ballot, so
each refuses the other, and after a crash both start in the same millisecond. Yielding alone brings the worst case
under the 1.5 s target. A replica yields only once per leaderless period. Yielding every time was rejected on paper: a
recovering candidate with the best log that cannot reach everybody would suppress the others for ever.

Reacting to the closed connection gains the difference between the two columns, 440 ms. It is safe to be wrong there,
because a probe changes nothing and the other follower rejects it while it hears the leader.

A timeout below 400 ms was not tried on real processes. A leader stall of 300 ms has to be survivable on a loaded
2-core machine (it is a test), and the rest of the silent case is 4.5 round trips, which the timeout does not change.

Entries and snapshots use their own connection. On one connection, a 5 MB entry at 100 Mbit/s would hold back
heartbeats for the whole election timeout.

## What the simulation found

- **Retransmission backed off during a partition.** One second after the heal of a 2 s partition the follower was
  still 34 epochs behind. Now a transfer is repeated only after the follower has answered a later heartbeat.
- **Followers timed out in lockstep.** The follower's timeout had no jitter, because I expected yielding to break all
  ties. The variant without rule 2 failed to converge in 45 of 2,000 schedules, with two candidates repeating the same
  round. Production code never showed it, since a refusal leads to a random retry, but nothing excluded it. With 75 ms
  of jitter that variant had no failure in 20,000.
- **The simulation was too weak for rule 4.** The variant without it passed 2,000 of 2,000, because the leader's
  re-election always came first. Replaying old messages to a restarted replica raised that to 132 failures in 20,000.
- **The inherited trace for rule 2 no longer failed without rule 2.** The log comparison stopped the stale candidate
  by accident. The trace now withholds the new leader's log from one replica, and fails again.

Failing schedules of 20,000, half with three replicas and half with five, before the start delay was added:

| variant | failures |
| --- | --- |
| without rule 1 | 3,639 |
| without rule 2 | 0 |
| without the quorum of rule 3 | 1,260 |
| without the log comparison of rule 3 | 6,806 |
| without rule 4 | 132 |
| without rule 5 | 48 |
| reads without a heartbeat round | 31 |

The production core failed none of seeds 0 to 999,999 at `d48ef57`: 7,313,486 saved epochs, 2,960,793 rollbacks and
1,111,033 confirmed reads, in 772 s on 8 vCPUs.

Random search does not find the absence of rule 2, as with the prototype; its scripted trace does. This is evidence,
not proof. The simulation stays within f bad disks, so the next section is covered by tests on real files only.

## Non-transitive partitions

Seed 311 of the independent check wiped one replica and cut the trunk between the other two. Only the empty replica
reached an election quorum, and the log comparison of rule 3 excluded it. The simulation missed this, because it checked
liveness only after a heal. Each schedule now continues with random cut links, and needs a saved epoch before they heal if
any replica reaches a quorum. The old core failed 1,081 of 4,000 such schedules, with three replicas and with five.

| option | verdict |
| --- | --- |
| Count the empty replica's vote for a neighbour | Unsafe: this is the variant without the quorum of rule 3. |
| Forward messages through the connected replica | Not built. Every message would need a route, and the leader would depend on it for the whole cut. |
| Fetch the best log after the promises, as in Paxos | Not built. The transfer would have to end within the promisers' election timeout, and rule 3 would change. |
| **Chosen:** copy the best voter's state during the probe | The five rules are unchanged; `docs/epoch-log.md` has the argument. It sends the snapshot even if one entry is missing, so it waits 0.5 s first. None of the 400 ordinary failovers in the tests copies a log. |

Writing the argument found two hazards before any test did. A copied promise could equal the ballot of a `Prepare` in
flight, which then passed as a repetition without the check of rule 2; a replica now remembers the `Prepare` itself. And a
copy between empty disks and one survivor would hide that a majority was lost, so none is requested then.

Seeds 0 to 187,999 pass. The variant that installs any copy passed 1,000 random schedules, so it has a scripted trace. On
real processes, in one run, the wiped replica had recovered 1.36 s after its start, and its worker was ready 0.2 s later.
It leads while its worker loads, because no other replica can. I did not repeat seed 311 itself, which failed in one of nine runs.

The protocol name is unchanged. A replica of an earlier release closes the connection on `FetchLog`, which is sent only
while there is no leader. This mixed case was not tested.

## More than f bad disks

The five rules, taken literally, elect a leader when all replicas answer, even if two of three are empty or all three
are old. That leader can give a used number to different content, and nodes then ignore it until it passes their
epoch. `faults.csv` can ask for this with `kill_rollback planner:all`, and a restore from backup is the same problem.

| option | verdict |
| --- | --- |
| Refuse until an operator acts | Waiting cannot bring back data that exists nowhere, and old disks are not even detectable. |
| Skip a fixed number | Restoring one backup twice reuses the numbers. |
| Skip after every restart of all replicas | Safe without evidence, but an ordinary power loss would leave a hole in the history. |
| Skip by elapsed time, on evidence (chosen) | Evidence is a majority of empty disks, a restored log, or a frontend with a later epoch. |

The skip is an ordinary entry without a payload that the winner appends before it sends anything, so it is saved
atomically with the election and needs no flag on disk. I first had only the first two kinds of evidence, and added
the frontends after reading the list of fault targets again. A new replica now waits one election timeout before it
stands, so that frontends can connect first.

## Against the prototype

Three processes on loopback: a 50 KB save takes 3.1 ms against the prototype's 1.4 ms, with TLS, hashing and a storage
thread added; the two were not timed side by side. Failover takes 20 ms after SIGKILL (728 ms) and 467 ms after SIGSTOP
(708 ms). With the machine's load average at 34 on 32 cores, the figures were 33 and 464 ms and no election was
spurious in 15 s. `strace` counted 250 `fdatasync` calls for 69 epochs on three replicas.

## Left as it is

A snapshot is written in the same file and thread as entries. With 40 MB snapshots every 3 s, far more often than any
plan needs, the slowest save took 310 ms on idle cores and 894 ms on overloaded ones, probably when two replicas wrote at once. A
separate snapshot file would remove that, at the price of a second crash-consistency protocol.

## A damaged write-ahead log

SQLite takes a bad frame for an interrupted write, so one flipped bit reopened a log at epoch 25 instead of 95. That is safe,
because the protocol allows an old disk, but it was silent.

| option | judgement; only the last was built |
| --- | --- |
| A rollback journal | No second file to damage, but three syncs per epoch instead of one. |
| Parse the frames before SQLite does | Cannot tell damage in the last transaction from a crash. |
| **Chosen:** an unsynced commit counter beside the database | One small write. It detects flips in the header, the middle and the last frame. A copy of a running replica's directory can count as damaged. |

## Two replicas across a cut trunk

With one replica down and the trunk between the other two cut, no epoch was saved, although a third site's frontend reached
both. Relaying messages on the frontends' existing connections would let a frontend forge votes. A frontend therefore forwards
bytes, and the replicas run their own TLS session inside. Opening a tunnel on demand takes two handshakes, which is longer than
the election timeout across a backbone, so tunnels are standing, and keepalives every 75 ms select the route. Routes are compared
with each other and not with the clock, so a stall of the sender changes nothing.

## A slow leader

A leader that ran for 30 of every 300 ms kept its leadership, because no silence reached the election timeout. Its failover of an
isolated origin took 1.8 s instead of 0.7, and 16 streams ended. A shorter election timeout was not tried, because slow disks and
long round trips need the present one. The leader now resigns when its ticks are late for 45% of the last second, without counting
its own CPU time, and a majority reports a quarter of that at most. A slowdown with a period of 50 ms is not detected.
