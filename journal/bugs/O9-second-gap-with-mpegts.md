# O9: an MPEG-TS failover gave a second gap

Found by an independent tester (a model). 21 of 256 viewer failovers had one.

**Cause.** The edge took ffmpeg's pauses for outages, so the failover's gap deadline counted from up to 1.3 s before the fault.

**Fix.** A silence that the origin times or a keepalive explain is no outage. That left 10 of 256, whose GOP was replayed too slowly; with the
origin's catch-up (F8) there were 0 and 2 in two runs. A new origin without a child still numbered its retained GOP at once, so
it now waits up to 0.5 s for the first child. Three runs then had none. The first version also excused a silence before skipped frames, which delayed the `end` of a displaced repair.

**Tests.** `tests/node/viewers/test_publisher_pauses.py`, `tests/node/forwarding/test_handovers.py::test_new_origin_numbers_*`.
