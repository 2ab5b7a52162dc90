# AS2: after an origin's return, pairs without a publisher keep a live one out

Found by [the random sequences](../admission-order.md), in seed 71774 with their short step budget. **Still open.**

**Symptom.** 3.5 s after a paused origin had returned, two pairs without a publisher had a trunk that refused a live pair. 4 s later, that pair was served.

**Cause.** Not traced. Both were waiting, and still pinned, as the branches of a returned origin are for 4 s. No trial of a preemption had failed. No fix was tried.

**Test.** The last of `tests/planning/test_reservation_rules.py`, which is expected to fail.
