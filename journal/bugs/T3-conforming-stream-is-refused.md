# T3: a conforming stream was refused unless its viewer came first

**Found by** an independent tester (a model). A 1 Mbit/s stream whose frames had 85 to 100% of the declared size was refused on an idle
2 Mbit/s trunk for all 25 s observed ("3.89 Mbit/s required"). A viewer who joined before the sizes varied was served.

**Cause.** The fix of A6 keeps the declared descriptor only if the precautionary one would end a served pair. Once that was adopted, the origin
no longer reported that the stream conforms, and nothing reverted it for a new pair.

**Fix.** The origin reports the conformance for as long as it lasts. If such a channel has an unserved pair, the planner tries the declared
descriptor, and keeps it only if that serves more pairs. It tries again for a further unserved pair, and in each full plan.

**Cost.** The channel then has only its declared reservation on all of its links, until it exceeds that. Other channels keep their precautionary
descriptors: to revert them for a new viewer would let that viewer displace admitted ones when their streams grow.

**Tests.** `tests/planning/test_feasible_pairs.py::test_variable_stream_within_its_declaration_is_served_where_that_fits`, `test_conforming_streams.py`.
