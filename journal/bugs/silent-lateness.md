# A stream behind a slower link stayed late without a repair or an end

- **Found by** an independent reviewer (a model), by reading, and recorded as part of K26. On the virtual clock, a trunk that went from
  340 to 450 ms left a stream late for 7 s with a planner, and again after 30 s. Without one it stayed late for all 70 s.
- **Cause.** The edge judged lateness by the frames' origin times. To tolerate clock offsets and drift it forgave 200 ms, and 50 ms of growth
  a second. The lag of a link ignores a delay that has become constant.
- **Fix.** Heartbeats and pings give each link's delay from monotonic clocks. Its excess over the plan is summed along the path. A frame is
  late if that sum and the wall clocks both exceed the bound, so neither a clock offset nor a slow reverse direction ends a stream. The child
  reports such a link as lagging, which the planner confirms after 0.3 s. The same stream now moves, or gets `end` with `delay` after 1.7 s,
  and its retries are refused until the heal.
- **Not chosen.** The wall clocks alone: a step during an outage would refuse a channel for good.
- **Cost.** `Grant` and `PathNotice` have one more optional field. A late stream whose other path needs a handshake over a 300 ms trunk is
  ended before the move, and its retry is served.
- **K34.** An excess below 50 ms on a link did not count, so three trunks that were each 35 ms slower left a stream late. The threshold is now 20 ms,
  and 3 ms on links with a planned delay of 40 ms or more. Five trunks that went from 60 to 82 ms had left 289 of 297 frames late; `end` now comes after 1.8 s.
  Such links cause more path notices on a busy host.
- **Failed attempt for jitter.** The upper quartile of 20 heartbeats beside the minimum of three. In 6 of 10 simulations with stalling hosts nothing changed, and in the
  others retries were late again. Half or more of the frames are on time there, and each restarts the timeout.
- **Remains.** The excess is a minimum over three heartbeats, so jitter from busy hosts does not count. An edge whose wall clock is behind notices lateness that much later.
- **Test.** `tests/planning/test_slower_trunks.py`.
- **Busy host.** With 16 busy loops on the 4 CPUs of a chain of five 45 ms trunks, none of 22 streams was refused or ended at 20 ms (one run).
