# CP13: the price decides whom a preemption ends

Found by an independent tester (a model).

**Symptom.** With two full paths, 50,000 viewers on the cheaper one ended, and one viewer on the other stayed.

**Cause.** A trial freed both paths and took the cheaper.

**Fix.** The trial is repeated with only the less valuable victims, and the result that ends the fewest viewers is kept. A branch's value counts the viewers behind it, not the channel's audience elsewhere. See [the design](../admission-order.md).

**Cost.** A preemption takes up to five attempts instead of one.

**Test.** In `tests/planning/test_admission_order.py`: `test_preemption_takes_the_path_with_the_fewest_viewers`.
