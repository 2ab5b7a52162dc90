# S2, K1: old disks gave an epoch number a second hash

**Found by** the project's own runs, and reproduced by an independent tester (a model): all planners returned with old disks before any
frontend did. Two numbers got a second hash, and a confirmed drain vanished without notice.

**Cause.** Numbers were skipped only on evidence of a loss, and old disks leave none.

**Fix.** Every election without f+1 recovered voters skips. Three related defects were found by reading:

- Each skip added the margin of 6,000 again, so a disk from before two quick restarts did not skip past them. It now counts once.
- Ballot rounds restarted after a restore, so one returning disk of the lost history could win. Such an election takes its round from the clock.
- Skips approached 2^32, but nodes hold `epoch << 32` in 63 bits. They now stay below 2^31.

Frontends and nodes report their epoch with its hash. The planners compare them with the log, skip if necessary, and save a certain loss for
`status`. A frontend checks the previous hash of each delta, and sends a snapshot to a node whose hash it does not know.

**Remainder of the first fix.** A skip is relative to the surviving log, so a second recovery from a *later* copy of the first history starts below the
numbers of the first recovery. A running frontend or node corrects that; without one, the log can reach them. Numbers that follow the
wall clock alone would exclude it, but at 100 a second the 31 bits last 248 days.

**Second fix.** On real planners with no other process, a first start, two restores and another first start ended at epochs 2, 8,805, 7,581
and 1. All of these replace only the data directory, so each planner now records its highest saved epoch in its process directory. The file is a
witness, and votes carry it to the candidate, so one surviving file suffices. It costs one synced write of 128 bytes
[each second](C1-few-epochs-on-a-busy-host.md), which no epoch waits for.

A restart's skip also used up the clock margin of a following restore, which then skipped about 100 numbers where 679ea37 documented 6,000.
A restore, a majority of empty disks and a later witness now always get the whole margin. The cap is half of the numbers below 2^31, which for
a young log is 679ea37's quarter of those below 2^32.

**Third fix.** The claim that no fix exists assumed 31 bits, which was only a format. A skip now goes to 100 times the cluster's age, and the rules
for sharing the margin are deleted. Sequence numbers keep their 63 bits:

| shift | epochs last | frames at 60 a second without any new epoch |
| --- | --- | --- |
| 32 (before) | 248 days | 828 days |
| 26 (chosen) | 43 years | 13 days, and that again for each epoch since the origin's start |
| 24 | 174 years | 3 days, likewise |

The first skip of an upgraded cluster is at least 64 times its last epoch, so sequence numbers still rise.

**Fourth fix.** A first start also skips, once the configuration directory is over an hour old. A skip follows the median of the voters' clocks instead of the leader's
(`epoch-log/4`), so one slow clock reuses no number.

**Remainder.** In its first hour, a cluster begins at epoch 1. Without any surviving state, only a skip at every first start can close that. It was tried: two runs in virtual time
with a kill of the leader and a relay began at epoch 6,048 and passed, with bills of 6.88 instead of 7.12, and 294.2 with leases in both. It is not the default, because it would
renumber every local cluster and test, and the whole suite was not run that way.

**Cost.** Each restart of a majority sends every node a snapshot. A restore no longer adds 6,000 to the log's number unless the clock is behind that
number. Without a witness, a majority of clocks that are slow by almost exactly the time since the previous skip can therefore reuse numbers.

**Tests.** tests/consensus/test_old_disks.py, tests/controller/test_lost_history.py, `test_second_recovery_*` in tests/consensus/test_service.py,
`test_recoveries_without_a_running_frontend_*` in tests/end_to_end/test_restores.py.
