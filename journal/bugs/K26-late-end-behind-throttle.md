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
- **Fix,** after [K3](K3-vetoed-parent-blocks-repair.md). The node that measures the queue tells its descendants when it began. 1.7 s after that,
  each edge checks once: a stream ends if it is not live, its path is still slow, and no repair is pending. Waiting gaps are written then too.
  On real processes the ends at 75% came after 1.82 and 1.86 s.
- **Cost.** `PathNotice` has one more optional field. A late stream that would have recovered after 2 s is ended.
- **Second fix.** At 92%, a second stream was [shed needlessly](K8-small-shortage-ends-most-streams.md) and ended after 3.3 s. In 12 runs, the last end now comes after 1.7 to 2.1 s.
- **Remains.** If the first relief only just suffices, as at 88 to 90%, another stream is shed later and ends after up to 3.5 s. At over about 95%, the queue is acted on after 1.2 s or more. The check then waits 0.8 s for an epoch that may have another route.
- **Test.** `tests/planning/test_shortages.py::test_end_behind_a_throttle_comes_within_two_seconds`.

At 75%, one of ten runs of 2be7809 on real processes ended a stream after 3.27 s, beside other clusters. The cause was not traced.
