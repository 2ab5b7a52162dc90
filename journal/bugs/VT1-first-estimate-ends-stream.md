# VT1: the first estimate of a stream ends it

Found by an independent tester (a model).

**Symptom.** A variable stream of 4 Mbit/s was admitted on a trunk of 12, and ended within a second, because it then required 18.

**Cause.** The planner could fall back only to the declaration, and one excess of 60 ms removed that fallback.

**Fix.** The fallback is a [second meter without the guess](../minimum-descriptors.md). Adopted guesses also yield to the measured growth of
other channels.

**Cost.** `NodeReport.minimum_descriptors` replaces `conforming_channels`. A link that has only the minimum can make frames late before its
stream's growth is measured.

**Test.** `tests/planning/test_guessed_descriptors.py`, and the stored scenario `variable-stream-on-thin-trunks`
