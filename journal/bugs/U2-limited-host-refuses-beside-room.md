# U2: a limited host refuses joins beside idle time

- **Found by** an independent tester (a model), with 1,216 nodes on one host.
- **Symptom.** Viewers waited for up to 71 s on a host that was 17 to 24% idle.
- **Cause.** Below 20% idle time, the join rate stayed at a hundredth of an edge's channels a second.
- **Partly fixed.** [The rate now multiplies](../update-queue.md#a-limited-host-u2) while there is room. A burst is still refused at first; that remains part of K6.
- **Cost.** Possibly the further ends at five times that demand, in the same table.
- **Test.** `test_joins_resume_in_proportion_to_the_idle_time`, whose case with 19% had required the slow rate.
