# XH1 to XH3: the verdict on a partition inside a site is too late

**Found by** an independent tester (a model), on real processes, twice each. The code before the fix of XA2 fails too. No fix was tried.

| ID | trigger | effect | cause |
| --- | --- | --- | --- |
| XH1 | trunks of 100 ms; 60 ms pass | 5 of 12 streams end | The verdict takes 1.57 s. |
| XH2 | a gateway's pause of 0.9 s, 2 s earlier, with trunks of 30 ms | its streams end | Probably its lengthened timeouts. |
| XH3 | a site 10 ms from the origin, with neighbors 180 ms away | 3 to 6 of 12 streams end | `_choose_remote_witness` ignores the trunk's delay. |

**Test.** The last case of `test_cut_of_all_local_links_ends_no_stream` shows XH1, and is expected to fail.
