# FA1, FA5: TCP's slow start counts as a link's capacity

- **Found by** an independent tester (a model), over the kernel's TCP.
- **Symptom.** The first viewer behind an idle trunk of 100 ms was ended with `capacity` (FA1). An origin's crash ended 6 of 8 streams behind two trunks of 55 ms (FA5).
- **Cause.** A lag of 0.5 s was shed without evidence.
- **Fix.** [Only a bottleneck ends streams](../shortage-evidence.md). FA1's script then had no end, refusal or lost frame.
- **FA5.** Its streams then ended with `unreachable`: the failover takes 1.3 s, and the cold link delayed their frames beyond the deadline.
  The successor's link now [connects early and warms up](../cold-links.md), which suffices at 55 ms, but not at 80 ms.
- **Cost.** A throttle whose bytes pause is shed up to 0.8 s later.
- **Tests.** `test_slow_start_ends_no_first_viewer`, `test_failover_to_a_cold_link_ends_no_stream`.
