# T2: a new stream inherited the rate of the old declaration

**Found by** an independent tester (a model), as a variant of M1 with variable frame sizes. After `apply` lowered a channel from 4,000 to
200 kbit/s and its encoder restarted, it was refused on an idle 2 Mbit/s trunk for all 50 s observed.

**Cause.** A stream's meter starts with the plan's descriptor, and lowers it only at a refresh. The plan still had the old stream's.

**Fix.** After a change of the declaration, a new stream starts with the declared values.

**Cost.** An unchanged stream that reconnects after such a change is measured from the start.

**Test.** tests/node/ingest/test_new_declaration.py::test_new_stream_inherits_a_measurement_only_under_the_same_declaration.
