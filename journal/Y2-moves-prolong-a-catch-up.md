# Y2: moves prolong a catch-up (open)

Found by the chaos schedules, after the fix of [Q1](Q1-full-link-delays-all-viewers.md). Five of the 4,000 below seed 12000 fail, each with a publisher at six times its rate. Real processes have not shown it.

**Cause.** A parent refuses a move while it is behind the child. In seed 3080 that delays only the move. In 4260, 5402 and 6608, the moves take over 4 s too, and viewers
are live later than the planned links allow. In 5228 a new viewer has no frame within 2 s, during repeated moves.

**Failed attempt.** Replacing the schedules' wait for the moves with the deadline for live frames alone passes 3080, but not the other four. The check is unchanged. No change of the nodes has been tried.

**Test.** `test_regression_seeds.py::test_moves_do_not_prolong_a_catch_up`.
