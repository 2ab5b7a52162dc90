# AS2: after an origin's return, pairs without a publisher kept a live one out

Found by [the random sequences](../admission-order.md), in seed 71774 with their short step budget.

**Symptom.** 3.5 s after a paused origin had returned, two pairs without a publisher had a trunk that refused a live pair. 4 s later, that pair was served.

**Cause.** The loss of an origin pins every node of its trees. A pinned relay without viewers counted as an admitted pair, so no preemption could take its branch.

**Fix.** Such a relay is waiting. A branch is still protected by any admitted pair below it.

**Test.** The last of `tests/planning/test_reservation_rules.py`.
