# RC1: an inherited prior multiplies the reservation

Found by an independent tester (a model).

**Symptom.** An encoder reconnected during a still picture. After the program returned, its 4 Mbit/s reserved 430.

**Cause.** The fix of [FA3](FA3-reconnection-ends-unchanged-streams.md) stored the inherited burst and deviation as ratios to the mean, and
a step of the rate scaled them.

**Fix.** They are absolute values, and a step replaces them with the usual guess.

**Cost.** None.

**Test.** `test_return_of_the_program_after_a_reconnection_in_a_still_picture_requires_no_more_than_without` in
`tests/node/ingest/test_continued_streams.py`
