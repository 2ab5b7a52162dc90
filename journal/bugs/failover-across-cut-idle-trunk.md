# A failover across a recently cut idle trunk ended streams that had another path

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** One of the backup origin's three trunks was cut, and 1 s later the active origin was isolated. The two streams behind that trunk ended in 2 of 3
  topologies, and four streams got two gap markers in the third. After a publisher's stall, a gap marker took up to 2.3 s.
- **Cause.** The failover's epoch used the cut trunk, whose investigation began only when a child suspected the new origin.
- **Fix.** The leader probes the trunks out of the successor's site together with the investigation of a silent origin, or else when it saves the failover.
  In 15 runs with a kill, an isolation or a stall, no stream ended, and each had one gap marker within 1.6 s.
- **Cost.** Three probes for each such trunk, for each failover and each investigation of an origin that misses its ping for 0.1 s.
- **Further down.** A cut below the first hop still ended a stream after a pause of the origin, in 3 of 3 runs. Up to 32 further trunks are now probed too,
  those of the successor's cheapest paths first (`failover_trunks`).
- **Limit.** In a larger network, a cut of another trunk in the last 5 s is still found only by a child.
- **Tests.** `tests/end_to_end/test_failover_across_cut_trunk.py`, and `test_failover_finds_the_cut_of_its_successors_idle_trunk` in `tests/controller/test_successor_checks.py`.
