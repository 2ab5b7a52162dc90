# XA2: the verdict on a partition inside a site came too late

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With 30 ms trunks, a cut of a site's local links ended about 60 of 80 streams, against 0 to 3 in release 9b0c0df9. With 24 edges and 12 ms trunks, 89 of 192 ended, against 54.
- **Cause.** A [guard against starved machines](partition-heal-moves-all-relays.md) repeated the three probes after the first had failed. The check also started only once the edge had asked
  every parent, 0.3 s after its first suspicion. A limit of 16 simultaneous checks postponed the other edges by a whole check.
- **Fix.** A check starts at the first suspicion, and its second attempt 0.25 s later. The verdict still requires both attempts and the wait of 0.1 s, and that the edge
  was blocked during the check. Once 8 checks indicate a partition, 128 may run. A general overload delays the witnesses too, and keeps the limit of 16.

| verdict after the cut | before | after |
| --- | ---: | ---: |
| virtual time, 30 ms | 1.40 s | 0.88 to 0.93 s |
| virtual time, 50 ms | 1.65 s | 1.05 to 1.10 s |
| real processes, 30 ms | 1.4 to 1.5 s | 0.8 s |
| real processes, 24 edges | up to 2.0 s | 0.74 to 0.92 s |

No stream ended in one real run of each case. The same 2 of 40 new seeds of `relaytree search` failed before and after.

- **Failed.** A verdict only for an edge that is still blocked at that time left a partition unreported once in `tests/end_to_end/test_partition_inside_site.py`, whose stream had found another path.
- **Not chosen.** Without the first attempt's witnesses a check would be cheaper, but one unlucky pair of witnesses would decide again.
- **Cost.** A local suspicion of an edge that is not blocked causes three probes, or six if its parent stays silent. The two attempts span less time. The rate of false verdicts on starved machines was not measured again.
- **Tests.** `tests/virtual_time/test_partition_inside_site.py`, and the last tests of `tests/controller/test_failure_detector.py`.
