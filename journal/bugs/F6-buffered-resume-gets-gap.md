# F6 and C2: the age of a resume

Found by an independent tester (a model). A resume 1.5 s behind got `not_buffered` after a pause of the publisher (F6). A reading of the tests' history
showed that an `after` 3.2 s old could get `capacity` instead of its gap (C2).

**Cause.** The edge extrapolated the mean frame interval of its own short buffer before it asked its parent. Elsewhere it used the declared frame rate.

**Fix.** A gap needs the parent's replay limit, or a buffered frame that is old enough. Only after a replay has starved for 0.5 s does
the edge extrapolate, by the median interval. Refusing a slow replay by that estimate without a margin for jitter refused one that would have completed.

**Limit.** If a replay starves just after the frame rate has fallen for good, the estimate is still too high.

**Tests.** `test_feed.py::test_pause_of_the_publisher_does_not_expire_a_buffered_resume`, and the three cases of C2 in their strict form.
