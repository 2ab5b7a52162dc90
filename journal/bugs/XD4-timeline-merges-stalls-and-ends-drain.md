# XD4: the timeline merges stalls, and ends a trunk's drain that is in force

Found by an independent tester (a model), in the fixes of [DS4](DS4-stall-lasts-its-window.md) and [DS1](DS1-drain-is-two-instants.md).

**Symptom.** Three stalls of 2.5 s, 9 s apart, were one entry of 20 s. An `apply` that added the opposite direction of a drained trunk logged "back in service".

**Cause.** A stall reopened the row that the window of 10 s still listed. A drained trunk has the name of its direction with the lower sites, so the name could change.

**Fix.** A stall after an ended one begins a new row. A drain whose opposite direction remains has no `undrain`, and the entry of that direction continues it.

**Cost.** One epoch for each stall of a watched channel, at most one for each sample. The problem's start time in `status` is that of the latest stall.

**A lead that was no bug.** Compaction was suspected of closing a repeated drain. A merged entry has the position of its last occurrence, so the last change of each target stays last.
`test_compaction_keeps_the_drains_that_are_in_force` checks that, and passed without a change. The merged drain's period includes the pauses between its occurrences, like that of any merged entry.

**Test.** `tests/controller/test_timeline_selection.py`
