# AD16: `explain` refused a higher priority at a full edge

Found by an independent tester (a model).

**Symptom.** `explain` answered `capacity` for a channel whose viewer then displaced another one.

**Cause.** It compared the channel only with the edge's free rate.

**Fix.** A full edge reports the rate of its streams by priority, and `explain` applies the edge's rule to that. Where only CPU time is short, the rates stand in for the streams' CPU loads.

**Cost.** A report of a full edge sums its streams, if the channels have different priorities.

**Tests.** `test_higher_priority_displaces_the_newest_stream_of_a_full_edge` in `tests/node/output/test_capacity.py`.
