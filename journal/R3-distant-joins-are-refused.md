# R3: feasible joins behind long trunks were refused

- **Found by** an independent tester (a model): of 12 simultaneous joins behind an idle 250 ms trunk, 5 got 503 `capacity`.
- **Cause.** A join beyond the headroom needs an epoch. The edge asked for it only after both parents had refused. Two refusals, the
  epoch and the request are four round trips, or 2 s.
- **Fix.** A join whose primary parent needs over 150 ms to answer is reported as blocked at once. In a site that already had viewers,
  4 of 12 joins were refused before, and none after (local cluster, one run each).
- **Cost.** Such a join causes an epoch, and 1.5 s of extra rate, even if the headroom admits it.
- **Failed attempt.** The same report in a site without viewers raised the refusals from 5 to 11. The epoch replaced the headroom on the
  open backup link with a primary link that first needed its handshake.
- **Remains.** A join that needs a new link takes the epoch's round trip, two for the handshake and one for the request, which exceeds
  1.65 s from about 190 ms. Over a 510 ms path, the epoch and the request alone take about 2 s. Only standing reservations for every channel
  would avoid that. Temporary rate on the open backup links would help in between, and was not built.
- **Test.** `tests/planning/test_long_paths.py::test_distant_joins_beyond_the_headroom_are_served`.
