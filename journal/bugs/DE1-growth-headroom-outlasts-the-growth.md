# DE1: growth headroom doubled the bill after the growth had ended

- **Found by** the project's own runs of curlew-300, as a regression from [K17](K17-join-headroom-is-short.md#third-attempt).
- **Cause.** The median of five windows shows a growth for up to 12 s after its last join. A limit falls only in a full plan, so the headroom stayed for up to 42 s.
- **Fix.** A growth ends when its pause is 4 s longer than its earlier ones, and lacks nine joins. After a forecast of a quarter of all pairs, the limits
  are renewed each time that it halves.
- **Remains.** While the whole audience joins within 13 s, and for about 8 s afterwards, the bill still doubles: that is 20 s of joins at the recent rate.
- **Failed attempt.** A planning run every second, to notice the end without a change of demand, postponed other epochs. A stream ended in
  `test_pause_with_a_slow_verdict_ends_no_stream`. One run after 12 s replaces it.
- **Tests.** `test_growth_headroom_is_released_soon_after_the_last_join`, and `test_joins_that_come_in_batches_need_no_planner` against ending a growth too early.

Simulated curlew-300, seed 4242, with periodic frames, `hop_margin_ms` 35, and joins from -15 to -2 s:

| mean bill | 679ea37 | before | after |
| --- | ---: | ---: | ---: |
| 0 to 20 s | 401 | 905 | 685 |
| 30 to 60 s | 394 | 618 | 490 |
