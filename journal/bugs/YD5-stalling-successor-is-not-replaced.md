# YD5: a successor that stalled was not replaced

- **Found by** an independent tester (a model), in the fix of [YA3](YA3-slow-origin-is-not-replaced.md).
- **Symptom.** Two short pauses moved the channels to the backup origin. When that one stalled 8 s later, its streams ended, although the first origin was healthy.
- **Cause.** A channel may not return for 30 s after a shortage, because both origins may share it.
- **Fix.** An origin's own stalls lift that bar. A successor that reports stalls too is still not chosen.
- **Cost.** Origins that stall in turn can give a gap marker at each change.
- **Test.** `test_successor_that_stalls_later_is_replaced_too`.
