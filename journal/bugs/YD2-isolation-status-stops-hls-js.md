# YD2: the 409 of an isolated edge stops hls.js

Found by an independent tester (a model). A regression of the fix of [YB6](YB6-isolated-edge-keeps-hls-js.md).

**Symptom.** hls.js stopped for good if both edges of its session were isolated for 9 s, at once or one after the other. Before that fix it played on after the heal.

**Cause.** hls.js does not retry a 409, and does not return to an edge that it has left. The 409 therefore pays only if the other edge works, and goes on working.

| option | result |
| --- | --- |
| 409 only at the session's first edge | It still stops the player if the second edge's machine is gone, or fails later. An isolated edge cannot tell that from its own isolation. Not built. |
| a redirect to the second edge | The same, because the failed request counts against the first edge. Not built. |
| **remove the 409 and its probes** | The tester's three sites show 100 of 100 pictures after both outages. |

**Cost.** YB6 is open again: a freeze of about 20 s, from which the player recovers.

**Test.** `test_script_gets_only_retryable_statuses_while_both_of_its_edges_are_cut_off` in `tests/virtual_time/test_hls.py`.
