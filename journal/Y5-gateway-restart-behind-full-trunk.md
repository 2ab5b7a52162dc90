# Y5: a graceful restart of the gateway behind a nearly full trunk loses frames at other edges

Found by an independent tester (a model). One 2 Mbit/s channel entered a site of three edges over a trunk of 2.1 Mbit/s. After SIGTERM to the gateway, the other
edges were up to 1.3 s late and got a gap marker. Within 2 s of a backup encoder's takeover, they got `end` with `capacity` instead. At 2.3 Mbit/s neither happened.

**Cause (inferred, not traced).** The trunk cannot hold both branches, so the handover interrupts the stream. The test's gaps have 6 or 7 frames, which 5% spare
replays in about 4 s, and a gap marker is due after 1.5 s. After a takeover, the new subscription's `PacedQueue` also lacks `has_takeover`, because `Grant` does not carry it.

**Fix.** The live frames of a cutover now wait for its replay; see [J3](J3-stop-exceeds-ten-seconds.md). The test then passed 11 of 11 runs, and
failed 2 of 2 without it. The case after a takeover was not run again, and stays open.

**Test.** `tests/end_to_end/test_restart_of_gateway.py`. It omits the takeover.
