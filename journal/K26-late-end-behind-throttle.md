# K26, R9: behind a mild throttle, `end` comes after more than 2 s (partly fixed)

- **Found by** the project's own runs. With the only trunk at 75% of its traffic, six streams end after 2.07 to 2.27 s.
- **Cause.** The timeout counts from the last frame within the bound, and the queue takes 0.5 s or more to grow that far.
- **Two failed attempts,** on the virtual clock. Each ended a stream that was not live 1.8 s after its last frame without a queue.
  The last column counts the ends in runs with a throttled gateway, where every stream has another path.

| rule | `end` at 75% | streams ended although a path remained |
| --- | --- | --- |
| present | 2.15 to 2.45 s | 7 in the first 60 runs, 35 in 120 |
| on any slow path | 1.85 to 2.22 s, with 1.75 s | 49 in 60 runs |
| only without a healthy parent | 11 of 12 within 2 s | 56 in 120 runs |

  A rate limiter's burst hides the start of the fault, so the edge cannot place the end between the last repairs and 2 s.
  A wrong end is worse than a late one, so both were undone. Repairs behind a throttle must become faster first.
- **Fix,** after K3 had made repairs faster. The node at the bottleneck estimates when its queue began, and passes that time down the tree. Streams that are
  not live end at the stall timeout from then, but no sooner than 0.8 s after the detection, which an epoch needs.
- **Remains.** A queue that grows slowly is noticed late, so at 85% or more `end` can still take over 2 s.
- **Test.** `tests/planning/test_shortages.py::test_end_behind_a_throttle_comes_within_two_seconds`.
