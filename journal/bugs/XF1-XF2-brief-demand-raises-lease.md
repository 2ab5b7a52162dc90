# XF1, XF2: demand of a few seconds raises a lease for a term (open)

**Finder.** An independent tester (a model).

**Symptom.** Three edges watch six channels of 2 Mbit/s behind a lease of 25 Mbit/s with a term of a year. Each of these raised it to 1,000 Mbit/s:

- XF1: three requests for channels that never had a publisher. Each was answered with `no_publisher`.
- XF2: a rolling restart, a drain, or a pause of 1 s. The reservations were 19.3 Mbit/s before, 26.1 briefly, and 21.5 after. With a capacity of 25, the other edges lost no frame.

**Cause.** A lease rises in the first epoch whose promised rates exceed it. A pair that waits for a publisher is routed at its declared rate, so that its first frame needs no epoch.
During a change of relay, the former relay's reservation counts beside its successor's until it is released.

**Options.** None was built. The two rates are in different classes, and no one rule for both keeps the promises.

| option | why not |
| --- | --- |
| Raise a lease with a term only after the excess has lasted for some seconds | Joins and repairs on a full lease would wait that long, so streams would end. |
| Delay only the rise for headroom | Both rates are required ones. New pairs would lack failure spare meanwhile. |
| Omit unreleased reservations | A successor's raise would wait for a release that a lost node cannot acknowledge, so a repair could fail although a size is available. It does not cover XF1. |
| Admit a pair without a publisher only within the lease | This is the likely fix for XF1 alone. Admission needs a second capacity for each trunk, and the first frames on a full lease would wait for an epoch. |

**Test.** `test_requests_for_channels_without_a_publisher_raise_no_lease` and `test_lost_relay_raises_no_lease_with_a_term` in `tests/planning/test_leases.py` are expected to fail.
