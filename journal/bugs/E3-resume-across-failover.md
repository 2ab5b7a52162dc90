# E3: a resume across an origin failover lost buffered frames

**Found by:** an independent tester (a model).

**Symptom:** The origin was killed, and its backup took over. A resume from 1 s before the kill got none of the 30 frames that the edge had
from the former origin. The failover's gap covered them.

**Cause:** A stream started at the newest contiguous run of frames, so any permanent hole above `after` discarded the frames before it.

**Fix:** The edge first writes the frames that it has from `after` + 1 on, if they are at most 3 s old.

**Edges that did not carry the channel:** A failover raises the replay limit above the former origin's frames, so no node requested them. The gap also
covered the new origin's buffered frames. `Grant` and `ReplayLimit` now name the frames below the limit that the parent or an ancestor still has. A resume
in that range requests them and the new origin's frames, and gets the same gap as a running stream. After a handover it gets all frames instead of 503.
On real processes, 6 of 6 edges then delivered the former origin's 14 frames, instead of 2.

**Cost:** One field in two messages. Those resumes wait for their replay, 0.4 s in that run, and can get 503 `capacity` like any other.

**Frames beside the path:** In 25 of 38 random trees with a single viewer, only nodes beside the edge's new path had the former origin's frames.

| option | result |
| --- | --- |
| fetch them from those nodes | Not built. It needs a subscription outside the plan's links, for at most 3 s of frames that precede a gap anyway. |
| answer 503 for 2.5 s, so that the client asks another edge | Released to nobody, and removed. The edge cannot know that another one has the frames. If the viewer's former edge has died, none does, and every edge refuses until after the 2 s of a repair. |
| **add them to the failover's gap** | Chosen. The viewer is live at once, and has one gap like every other. The gap still ends at the new origin's first frame. |

**Test:** `tests/node/core/test_resume_across_failover.py`
