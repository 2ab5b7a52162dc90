# A7: growth favours a refused pair

Found by an independent tester (a model).

**Symptom.** When four streams grew together, the three admitted ones ended, and the refused one got the trunk.

**Cause.** All their pairs were admitted again in the order of their growth.

**Fix.** Served pairs are fitted first, on any route. Among the channels that have grown in that epoch, the least watched end.

**Cost.** None.

**Test.** `tests/planning/test_refusals.py::test_growth_ends_the_least_watched_streams_and_admits_no_refused_pair_instead`
