# G7: the preview named no viewer while channels moved

**Found by** an independent tester (a model), on real processes.

**Symptom.** `apply` removed a trunk of a nearly full ring. Its preview named nobody, and 10 of 23 pairs ended.

**Cause.** Refusals are withheld for 1.2 s while channels move to free capacity. The estimate's nodes released the trunk within 1 s, and
it counted only the refusals of that transition. Real senders release capacity only when the refused streams have ended.

**Fix.** The estimate also counts the refusals of the 2 s after the transition. On real processes it then named exactly the four ended pairs.

**Cost.** None.

**Test.** tests/controller/test_ended_pairs.py.
