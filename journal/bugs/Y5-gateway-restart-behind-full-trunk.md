# Y5: a graceful restart of the gateway behind a nearly full trunk loses frames at other edges

Found by an independent tester (a model). One 2 Mbit/s channel entered a site of three edges over a trunk of 2.1 Mbit/s. After SIGTERM to the gateway, the other
edges were up to 1.3 s late and got a gap marker. Within 2 s of a backup encoder's takeover, they got `end` with `capacity` instead. At 2.3 Mbit/s neither happened.

**Cause (inferred, not traced).** The trunk cannot hold both branches, so the handover interrupts the stream. The test's gaps have 6 or 7 frames, which 5% spare
replays in about 4 s, and a gap marker is due after 1.5 s. After a takeover, the new subscription's `PacedQueue` also lacks `has_takeover`, because `Grant` does not carry it.

**Fix.** The live frames of a cutover now wait for its replay; see [J3](J3-stop-exceeds-ten-seconds.md). The test then passed 11 of 11 runs, and
failed 2 of 2 without it.

**Test.** `tests/end_to_end/test_restart_of_gateway.py`. It omits the takeover.

## After a takeover

Simulation with the real planner showed three causes, by the time of the SIGTERM. The first also follows a crash.

| time | cause | fix |
| --- | --- | --- |
| while the site is behind | The new parent's queue lacked `has_takeover`, so it abandoned the retained GOP after 1 s. | `Prepare` and `Subscribe` carry it. |
| 0.05 s after the takeover | The node was not yet behind the origin, so it asked for a replay, which missed its deadline. | Any repair during a takeover continues as a catch-up. |
| up to 0.4 s before it | The GOP was numbered during the cutover's pause, with the same effect. | The parent continues a cutover that has missed over 0.4 s as a catch-up. |

None of 162 simulated stops then had a gap or an end. On real processes, beside a second site with a wide trunk, one run ended both streams without the first fix, and one run with it ended none.

**Dropped.** Continuing every cutover as a catch-up passed too, but 56 other stops took 14% longer. Doing so only if the child saw a silent publisher failed 11 of the 162.

**Cost.** These viewers stay late until the GOP has drained, as they do without the stop ([F8](F8-takeovers-cause-gaps.md)).

**Test.** `tests/node/forwarding/test_new_parent_after_takeover.py`.
