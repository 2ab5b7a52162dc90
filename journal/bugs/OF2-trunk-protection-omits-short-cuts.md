# OF2: `--protection trunk` left cuts unreserved, and reported no unprotected pair

Found by an independent tester (a model).

**Symptom.** After one cut, 323 of 816 pairs on nobel-eu had no path over reserved links.

**Cause.** A cut can interrupt the backup path too. Bypasses were sized only for the cuts of long trunks, but cleared the mark of every unprotected pair.

**Fix.** With that setting, each cut that interrupts a backup path gets bypasses, and a pair without one stays marked.

**Cost.** Only with `--protection trunk`: the spare that it had omitted.

**Tests.** `test_trunk_protection_reserves_for_short_trunks_or_counts_their_pairs` in `tests/planning/test_reservation_rules.py`.
