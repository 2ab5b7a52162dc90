# R4: a planned path of over 500 ms was never served

- **Found by** an independent tester (a model): behind a 550 ms trunk, with `delay_bound_ms` 2000, every request got 503 `unreachable`.
- **Cause.** A node waited 1 s for the answer to `Subscribe`, which can need a round trip to the origin.
- **Fix.** The timeouts of `Subscribe` and `Prepare` grow by twice the bound's excess over 400 ms, or by what the link's handshake needs.
  A silent parent is still detected by its heartbeats.
- **Cost.** With a larger bound, a parent that sends heartbeats but no answer is left later.
- **Limit.** A cold join takes one round trip, so beyond about 800 ms no first frame can come within the 1.65 s of a request.
  The join continues for the retry.
- **Test.** `tests/planning/test_long_paths.py::test_join_waits_for_the_round_trip_of_a_long_path`.
