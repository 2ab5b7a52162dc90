# J6: two deadlines of the checker grew

**Found by** an independent reading (by a model) of the fixes of C8 and C10.

**Cause.** A `slow` edge got a whole period, also where that exceeded 2 s of its running time, as at level 0.9 and 0.6 s. After a short pause, a
channel with frames over 1.5 s apart got more than 2 s.

**Fix.** The earlier rules are upper limits again. **Cost.** None.

**Test.** `test_slightly_slowed_edge_has_at_most_two_seconds_of_its_running_time`. The second case has none.
