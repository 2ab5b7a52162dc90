# Q3: the pause of a handover grew

Found by an independent tester (a model), as a regression from the fix of K24. In 24 handovers the pause was 0.9 to 1.0 s instead of about 0.8 s.

**Cause.** The successor accepted a handover 0.1 s earlier.

**Fix.** The lead is 0.5 s again. Its timer now aims just inside the acceptance window, because rounding could miss the window's start.

**Cost.** The two epochs of a handover have 0.1 s less before a GOP is late, as in release 679ea37.

**Test.** `tests/node/ingest/test_origin_readiness.py::test_handover_ends_shortly_before_a_keyframe`.
