# T3: a conforming stream is refused unless its viewer comes first

**Found by** an independent tester (a model). A 1 Mbit/s stream whose frames had 85 to 100% of the declared size was refused on an idle
2 Mbit/s trunk for all 25 s observed ("3.89 Mbit/s required"). A viewer who joined before the sizes varied was served.

**Cause.** The fix of A6 keeps the declared descriptor only if the precautionary one would end a served pair. Once that is adopted, the origin
no longer reports that the stream conforms, and nothing reverts it for a new pair.

**Still open.** The planner must know of the conformance for as long as it lasts, and resize the channel's other links when it reverts.

**Test.** tests/planning/test_feasible_pairs.py::test_variable_stream_within_its_declaration_is_served_where_that_fits, expected to fail.
