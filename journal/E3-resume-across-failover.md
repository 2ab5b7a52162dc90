# E3: a resume across an origin failover lost buffered frames (partly fixed)

**Found by:** an independent tester (a model).

**Symptom:** The origin was killed, and its backup took over. A resume from 1 s before the kill got none of the 30 frames that the edge had
from the former origin. The failover's gap covered them.

**Cause:** A stream started at the newest contiguous run of frames, so any permanent hole above `after` discarded the frames before it.

**Fix:** The edge first writes the frames that it has from `after` + 1 on, if they are at most 3 s old.

**Open:** An edge that did not carry the channel does not get those frames from its parent. `ReplayLimit` is one number per channel, and a
failover raises it above the former origin's frames. A replay below it needs a change of the link protocol, which was not attempted.

**Test:** `tests/node/forwarding/test_resume_across_failover.py`
