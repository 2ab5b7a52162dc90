# U28: the bill omitted the remaining term of a removed trunk

**Finder.** A developer (a model), who listed it as a limit.

**Symptom.** Removing a trunk with a lease of 20 Mbit/s and a running term of a day lowered the preview and the bill by that lease at once.

**Cause.** A lease is priced by its trunk, and ended with it.

**Fix.** `apply` keeps such a trunk with a capacity and a commitment of 0, and shows that as a change. Its lease falls when the term ends, and the next `apply` removes it.
Keeping the obligation in the ledger was rejected: `status` and the preview would omit it, and a trunk that is added again would be billed twice.

**Cost.** A viewer that only this trunk could serve is refused for `capacity`, as for any trunk without some. `export` lists the trunk.

**Still open.** A [late epoch](DC1-outage-is-billed-at-an-unsaved-epoch.md) stays overcharged if every frontend is down until the outage has ended. It then gets the leader's snapshot before any node has connected.

**Frontends that restart during the outage** get no plan until it ends, so their first receipt had no previous epoch. It now has the latest epoch of the nodes' hellos. On real processes, the late epoch's 23 s
were then refunded, by the next epoch or by the first one 10 s later. Waiting for later hellos was not built: such a node may just have got the epoch from another frontend.

**Test.** `test_removed_trunk_*` in `tests/end_to_end/test_lease_history.py` and `tests/planning/test_leases.py`. The frontends' part, with an expected failure, is in `tests/controller/test_late_epochs.py`.
