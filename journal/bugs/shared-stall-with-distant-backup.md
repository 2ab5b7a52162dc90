# A stall of both encoders caused a failover to a distant origin

- **Found by** `relaytree search`, with seed 9087.
- **Symptom.** Both encoders stalled for 1.36 s. The channel moved to the backup origin, and lost frames and streams.
- **Cause.** The standby origin reports a stall 0.1 s before the active one, so that the planner has both reports. Here its report took 131 ms and the active one's 21 ms, so it was 10 ms too late.
- **Fix.** The leader already pings both origins. If the standby's reports take over 0.05 s longer, it withholds the active origin's report of a new stall from the engine for the excess, at most 0.15 s.
- **Not chosen.** An earlier report by the standby would make an ordinary stall of 0.5 s restart its waiting time. A new ping before each failover would add a whole round trip, which a distant backup [cannot afford](CD1-failover-over-long-trunks.md).
- **Cost.** A failover to such an origin is that much later, as are the active origin's other reports meanwhile. A difference of over 0.25 s still causes the failover.
- **Tests.** `tests/virtual_time/test_shared_stalls.py`.
