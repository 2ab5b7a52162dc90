# W5: `drain` called an origin of an earlier release safe while it served a viewer

**Found by** an independent tester (a model), in a rolling upgrade from 679ea37. It was a regression of G5's fix, and in no release.

**Symptom.** A publisher and a viewer started at a drained origin that was not yet upgraded. A repeated `drain` answered that it was safe to stop.

**Cause.** `drain` took every closed channel for unused, but such an origin ignores `is_closed`.

**Fix.** The frontend marks the reports of origins that support the field, and `drain` disregards only their closed channels.

**Cost.** An optional field of the report. An origin still has G5 until it is upgraded.

**Test.** `test_closed_channel_is_in_use_*` in tests/controller/test_drain_safety.py.
