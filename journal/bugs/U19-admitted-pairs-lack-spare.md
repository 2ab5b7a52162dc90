# U19: admitted pairs lack failure spare

Found by the developers' simulations. **Still open.**

**Trace.** There are two causes.

| run | unprotected pairs | cause |
| --- | --- | --- |
| curlew, seed 61, traces with doubled scenes, 90 s | 21,682 for 0.8 s | One trunk was asked for 100.1% of its capacity, of which the old branches of moves had 2%. The count takes every pair whose backup path has a short link, however little is missing. The spare includes a margin of 4% of the link, so the failure itself probably fitted. |
| curlew, seed 11, leases of 1 Gbit/s, all viewers arriving in 10 s | 28,000 to 60,000, from 8 to 34 s | Some standbys were asked for over twice their egress. Only a full plan lays out the lanes again and adds standbys. |

**Failed attempts,** on the second run, once each. Both shortened the period, but exposed far more pairs during it and bought more leases, which are paid for their term.

| change | most unprotected pairs | protected from | leases | bill / bound |
| --- | ---: | ---: | ---: | ---: |
| none | 60,137 | 34 s | 70 | 1.872 |
| relieve a shortage in every sizing after the pairs have grown by 5% | 296,425 | 20 s | 88 | 1.866 |
| start a full plan as soon as such growth slows down | 274,715 | 18 s | 83 | 1.893 |

On a full trunk, only refusing feasible requests would keep the spare. That was not tried.
In the test, the trunk holds three copies. The channel with viewers at four edges needs two, because a reservation belongs to one link and its gateway can fail. The two new channels need one each.
So no plan both serves the requests and keeps the spare.

**Test.** `tests/planning/test_admission_order.py::test_request_leaves_the_failure_spare_of_admitted_pairs`, which is expected to fail.
