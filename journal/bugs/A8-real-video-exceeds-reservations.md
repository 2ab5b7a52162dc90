# A8: real video exceeds reservations

Found by an independent tester (a model).

**Symptom.** `simulate curlew --seed 3 --duration 90` with the traces had 6 overloaded links and 1 late pair. With one minute in
ten at twice the frame size, it had 59 and 1,241.

**Cause.** A descriptor grew on a link with a join that the planner did not know yet, and the raise waited for a release on a full
resource. In busy minutes, traffic alone fills some relays, and a doubled scene exceeds its descriptor before the next epoch.

**Fix.** Partial. Join headroom leaves 1% of a resource free, and [A11](A11-short-bound-is-admitted-and-late.md) shortens the
queues. Seed 3 and the new seeds 11 to 15 then pass.

**Still open.** With busy minutes, seed 3 has 60 overloaded links and 44 late pairs. This was not run on a live cluster.

**Failed attempt.** Adding lane relays as soon as a relay's planned load exceeded 92% gave 52 overloaded links, and moved 26,794
branches instead of 3,115: the moves' overlaps filled the same relays.

**Cost.** That of A11.

**Test.** `tests/simulation/test_headroom.py::test_scene_change_that_doubles_the_frame_sizes_delays_no_keyframe`, which is
expected to fail.

## Second attempt

**Cause.** A busy scene precedes its descriptor by about a second. In an offline replay of 2,000 links with one channel for 400 s, 197
queued for more than a path's slack with the traces, and 426 with busy minutes. The overloads were on relays and trunks that grown
descriptors had filled.

**Fix.**

- *Scene headroom* sizes a link as if eight of its channels doubled their burst and deviation. It has the lowest priority, so it refuses
  no pair, and the nodes' admission rule is unchanged. Joins cannot take it.
- A lane's relays are planned for 72% of their egress instead of 80%, and variable streams leave a trunk above 86%.
- An envelope's burst covers up to 8 s of the mean rate instead of 5. With descriptors adopted after 1.3 s, 179 of 3,000 busy streams were
  policed, and now none.

| factors of burst and deviation | rate of a link with one channel | late links of 2,000, busy minutes |
| --- | ---: | ---: |
| 1, 1 | 1 | 426 |
| 1.5, 2 | 1.54 | 144 |
| 2, 1 | 1.77 | 7 |
| **2, 2** | 1.90 | 0 |
| 2.5, 1 | 2.20 | 0 |

`simulate curlew` with the traces passes for 600 s on the new seeds 51 to 55. Their slowest frames take 287 to 349 ms; on seeds 21 and
22 before the fix, they took 439 and 445 ms. With busy minutes, seeds 3 and 62 pass for 90 s, and seed 61 has 7 late pairs.
The traces were not played on a live cluster.

**Errors on the way.** The unused rate of departed channels preceded the headroom, and took all of it on a relay. Full plans moved
streams back onto the trunk that they had left. Nodes took the headroom for a deputy's spare; see [K21](K21-aligned-keyframes-are-late.md).

**Cost.** Together with [K17](K17-join-headroom-is-short.md), 10% of curlew's bill with the traces, and 40% of curlew-300's, whose
links are thin. A link with one variable stream costs nearly twice as much.

**Limit.** No reservation covers every scene. A larger one, or one behind a resource above 95%, can still be late. Seed 61 is the latter:
two relays were reserved to 99%, so their links had no scene headroom.

**Tests.** `tests/planning/test_scene_headroom.py`, and the test above, which now passes.
