# FA1, FA5: TCP's slow start counts as a link's capacity

- **Found by** an independent tester (a model), over the kernel's TCP.
- **Symptom.** The first viewer behind an idle trunk of 100 ms was ended with `capacity` (FA1). An origin's crash ended 6 of 8 streams behind two trunks of 55 ms (FA5).
- **Cause.** A lag of 0.5 s was shed without evidence.
- **Fix.** [Only a bottleneck ends streams](../shortage-evidence.md). FA1's script then had no end, refusal or lost frame.
- **Still open.** FA5's streams now end with `unreachable`: the failover takes 1.3 s, and the cold link then delays their frames beyond the deadline. On virtual time, a first
  viewer of 4 Mbit/s behind 150 ms is refused too, before and after the fix. Both need a link that is warm before its first frame.
- **Cost.** A throttle whose bytes pause is shed up to 0.8 s later.
- **Tests.** `test_slow_start_ends_no_first_viewer`, and the expected failure beside it.
