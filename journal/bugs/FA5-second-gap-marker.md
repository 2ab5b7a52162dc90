# FA5: a second gap marker after a failover onto cold links (open)

**Found by** an independent tester (a model), on real processes: eight channels behind two trunks of 55 ms. See also [cold links](../cold-links.md).

**Symptom.** After the failover's gap marker and 6 to 21 frames of the new origin, a stream got another marker.

**Cause.** The backlog of the cold link opens a hole, and its replay follows. The outage's gap deadline, 1.65 s after the last frame before the fault, then gave up the rest of that replay.
On virtual time, two of eight streams lost one and two frames that were 0.3 s old and about to arrive, so within their delay bound.

| option | result |
| --- | --- |
| Never give up a frame that can still be on time. | No second marker at 50 and 55 ms, and one at 60 ms. Not kept: a loss late in an outage then got its marker after 1.87 s with no replay under way, and nothing bounded that by 2 s. |
| Each replayed frame that is on time extends the deadline by the rest of its delay bound, up to 1.9 s after the fault (f92f841d). | No second marker at 55 ms on virtual time. Undone for the runs below, and because it leaves a busy machine only 0.1 s of the 2 s. |
| Withhold the failover's marker and the late frames, and give one marker at the first timely frame. | Not built. It would discard the new origin's first keyframe, which viewers get now. |

**Open.** That change did not help the tester's script over the kernel's TCP. In a traced run, the replayed frames were over 0.5 s old, so a stream is live within 2 s only if it skips them.
On a busy host, four runs with it ended 0, 2, 4 and 0 streams, and gave 3, 4, 0 and 3 second markers. The first three were traced. One run without it ended one stream, and gave no second marker.
Those runs are too few to compare. The cause that remains is the link's small window.

**Test.** None shows the second marker. `test_failover_to_a_cold_link_ends_no_stream` shows the ends on longer trunks.
