# FA12: viewers who wait for a publisher fill a trunk

Found by an independent tester (a model).

**Symptom.** Live channels got `capacity` on a trunk that carried no frame.

**Cause.** A waiting request is demand, and its pair was kept like a stream.

**Fix.** Such a pair keeps only capacity that no live channel requests. A pair with an open stream keeps its capacity without a publisher, for any time. See [the design](../admission-order.md).

**Cost.** Refusals have the new resource 6, and reports the field `streamless_channels`. A channel that has yielded needs an epoch to start.

**Test.** In `tests/planning/test_admission_order.py`: `test_audience_without_a_publisher_yields_to_a_live_channel`.
