# K7: an overloaded edge left requests unanswered (partly fixed)

**Found by:** the project's own runs.

**Symptom:** Above about 1,000 refusals a second, 41,468 requests got no answer on virtual machines.

**Cause:** Requests get only leftover CPU time, and one per loop iteration if iterations are long.

**Fix:** A request for a stream that has waited 1.3 s is refused without being parsed, and such requests get 5 ms of each batch.
The whole time in the queue now counts toward a request's deadline. On one machine, 1,800 refusals a second at an edge that shared
one core with two busy loops did not show the bug: all were answered within 1.7 s, before and after. TLS handshakes still wait in
the workers without a limit, and cannot be refused before they end.

**Cost:** A burst that takes the relay process over 1.3 s has its rest refused instead of served late.

**Test:** `tests/node/viewers/test_edge_limits.py::test_requests_are_answered_while_forwarding_leaves_no_cpu_time`; the open part
is in `test_known_limits.py`

**Bursts of HTTPS clients:** `python -m benchmarks.edge steps --step-viewers 2100 --steps 2 --cores N`, once each, with 0.1% steal. The last
answers of the two bursts came after 3.5 and 4.6 s on one core, and after 3.3 and 4.0 s on two. On one core, 237 streams of the second burst
started and were then ended. A refusal needs the same handshake as a stream, and those take [3 s of CPU time](../viewer-capacity.md).
So no fix exists on one core; on two, one may.

On a busy machine, the same command on one core ended 126 to 211 streams of the second burst in four of eight runs, and none in the others. Four runs had the
[limit on keyframes](LM4-large-keyframes.md), and served 1,586 to 1,938 viewers of the first burst; four without it served 1,504 to 1,729.
