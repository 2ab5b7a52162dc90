# B8: a distant frontend never got an epoch

**Finder.** An independent tester (a model), on real processes.

**Symptom.** A frontend 484 ms from the leader had no epoch after 60 s. At 520 ms, a replica never recovered either.

**Cause.** The TCP and TLS handshakes take two round trips. Frontends abandoned them after 1.5 s, and replicas after 2 s.

**Fix.** A further attempt starts at those intervals, and the earlier ones continue for up to 10 s. A longer timeout alone would delay heals.

**Cost.** Up to seven open attempts for each silent planner.

**Second fix.** A starting edge also uses the frontend of its own site ([B10](B10-start-with-silent-frontends.md)). At 520 ms from the leader, it is ready
after 1.3 s instead of 3.6 s.

**Open.** In a site without a frontend, a restarted edge needs three round trips to a frontend in another site, and that one a round trip to the leader. With 250 ms for each way, that alone is 2 s.

**Tests.** The three with `distant` in their names in `tests/end_to_end/test_control_plane_deadlines.py`. That of the edge without a local frontend is expected to fail.
