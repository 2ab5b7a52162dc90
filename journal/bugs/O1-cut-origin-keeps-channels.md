# O1: an origin without a path kept its channels

Found by an independent tester (a model). A cut of the origin's only trunk ended every stream beside a working backup.

**Cause.** The selection asked only whether a process was alive and had a publisher.

**Fix.** After the repair, the planner routes each channel with unserved viewers from its other origin, on a snapshot of its tables. In the epoch of a
fault it keeps the move if that saves more admitted viewers than it ends. This also covers a cut that leaves too little capacity. Later viewers displace
nobody: they get a failover if nobody is served, and else a handover if that loses nobody. A silent origin keeps a channel whose backup is cut off.

**Cost.** In a partial cut, the viewers that were still served get a gap too. On curlew, the epoch that cuts off an origin site takes 0.26 s instead
of 0.08 s, and refuses no pair instead of 62,904 (one run, 4 vCPUs). The first version examined every channel in each pass, which tripled a drain's epochs.

**Tests.** `tests/planning/test_origin_selection.py`, and the cut in `tests/end_to_end/test_origin_faults.py`.

The live test later failed in 3 of 12 runs, with a verdict after 1.5 s. A node shared one probe between an investigation and a routine trunk check,
whose timeout is three times as long. It now shares only probes with equal timeouts, and 14 of 14 runs stalled for at most 0.92 s.
