# SW6: the change of origin after a stream's growth can give a gap (open)

**Symptom.** A stream tripled its rate, and outgrew the trunk between two metros. The urgent switchover gave a gap of four frames to both metros, although no fault occurred. 4 of 4 runs in virtual time had such a gap in at least one metro.
If the narrow trunk was the origin's own, 1 of 14 runs had a gap.

**Cause, from the event log.** The predecessor stopped at once, and had numbered four frames that had not reached its child. That child left the former tree 40 ms later, without them. The successor's replay limit then made them a gap.

**Not fixed.** The frames still exist at the former origin, so running streams could use [SW3's search](SW3-resume-across-switchover.md). Their gap marker would have to wait for it, and the successor's first frames with it. That was not built.

**Test.** `tests/virtual_time/test_switchover_after_growth.py`, an expected failure.
