# N6: a planned move lost a batching publisher's frames

**Finder.** An independent tester (a model).

**Symptom.** A move from a 240 ms path to a short one turned up to 7 frames into a gap, with frames sent in batches every 0.21 s.

**Cause.** Probably that of O9: the edge took the publisher's pauses for outages.

**Fix.** None of its own. It has not reproduced since O9's fix.

**Test.** ``.
