# N10: one frontend's pause delayed a later tunnel

**Found by** an independent tester (a model).

**How it showed.** A cut 2.1 s after a frontend's pause ended all streams of a site that needed a tunnel.

**Cause.** One late answer raised the node's only response time estimate, and so all its short timeouts.

**Fix.** An answer counts as slow only as far as the node's other sessions are slow too. Its own session's best time is the lower
limit, so a distant frontend keeps its allowance. A pause of both frontends still lengthens the timeouts.

**Cost.** None known.

**Test.** `tests/end_to_end/test_cut_after_frontend_pause.py`, and `test_pause_of_one_frontend_lengthens_no_timeout`.
