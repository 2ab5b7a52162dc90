# TO4: a large request body cost the leader its leadership

**Finder.** An independent tester (a model).

**Symptom.** A rejected topology of 10 MB in one line caused an election. So did, once, an event of 1 MB that repeated a site.

**Cause.** The search for the header held the interpreter's lock for seconds. An event's names were looked up on the event loop, once for each repetition.

**Fix.** The [limit on a line](OF16-long-line-is-refused-slowly.md) covers the first. An event's distinct names are now looked up in a thread.

**Cost.** None.

**Test.** `test_repeated_site_of_an_event_is_looked_up_once` in `tests/controller/test_event_estimates.py`.
