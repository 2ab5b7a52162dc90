# CP7: the trees of a lost origin keep a trunk for 60 s

Found by an independent tester (a model).

**Symptom.** Another origin's channel was refused on the idle trunk for 54 s.

**Cause.** The retained branches counted as served.

**Fix.** After 2 s they are waiting pairs of a channel without a publisher. See [the design](../admission-order.md).

**Cost.** An origin whose trees have yielded needs an epoch to return.

**Test.** In `tests/planning/test_admission_order.py`: `test_trees_of_a_lost_origin_yield_after_their_streams_have_ended`.
