# CD1: an origin failover ends the streams behind long trunks (partly open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After a pause of the origin, a viewer 150 ms from the backup origin got `end`. After a kill, 300 ms showed it.
- **Cause.** The successor's link exists only from the failover's epoch, and takes five times its delay until its first grant.
- **Fix.** While an active origin misses its pings, the plan reserves the successor's links of 100 ms or more, as in [CD4](CD4-handover-to-distant-successor-ends-streams.md).
  They start to connect about 0.4 s before the verdict. At 150 ms, none of 7 pauses then ended the stream.
- **Cost.** In a network with such trunks, two epochs and 200 kbit/s a link for each stall of an origin of over 0.3 s.
- **Open.** Three of those 7 runs had a second gap marker, for the new origin's first 0.5 s. A pause at 250 ms and a kill at 300 ms still end the stream.
  Plans with over 5,000 branches get no early links, because that step could delay the failover. Permanent links would be billed, although a standby costs nothing.
- **Tests.** `test_long_links_*_misses_pings` in `tests/planning/test_successor_status.py`, and the expected failure in `tests/end_to_end/test_distant_successor.py`.
