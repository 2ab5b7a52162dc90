# Y2: moves prolonged a catch-up

Found by the chaos schedules, after the fix of [Q1](Q1-full-link-delays-all-viewers.md). Five of the 4,000 below seed 12000 failed, each with a publisher at six times its rate.

| cause | fix |
| --- | --- |
| A new relay started at the live frame, and so never had the child's next one. | `Prepare` names that frame, and the relay starts there. |
| A move repeated a partly received frame, or waited for its end. | `Subscribe` names the offset, and the parent sends the rest. |
| A parent that was slightly behind refused, and the backoff outlasted its buffer. | It waits for up to 0.5 s, and a child that is behind retries after about 0.4 s. |

**Cost.** A move can add 0.5 s to a child's lag.

**Failed attempt.** Removing the schedules' wait for the moves alone passed only seed 3080. That extra 4 s is now removed too.

**Limit.** Seed 202746 has a backlog of 9.7 s, which exceeds the schedules' 8 s for a resume without any move.

**Test.** `test_regression_seeds.py::test_moves_do_not_prolong_a_catch_up`.
