# J9: a repeated `event add` reported a confirmed event as infeasible

- **Found by** an independent tester (a model). It was a regression of [D13](D13-joins-take-event-capacity.md)'s fix, and in no release.
- **Symptom.** With an unconfirmed event on the same full trunk, the repetition exited 1, although the event kept its capacity.
- **Cause.** The estimate served the unconfirmed edges of the other events first, which the planner does not.
- **Fix.** It includes only their confirmed edges.
- **Cost.** None.
- **Test.** `test_repeated_event_stays_confirmed_beside_an_unconfirmed_one` in tests/end_to_end/test_event_capacity.py.
