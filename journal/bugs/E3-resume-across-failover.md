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

**Attempt with [SW3's search](SW3-resume-across-switchover.md):** In `experiments/failover_frame_search.patch`, a node offers the consecutive frames that it has, and the resume searches for up to 0.5 s before it takes the gap.
It was run on 24 random trees whose former links kept their limits:

| former origin | resumes that lose frames, without and with it | median wait, without and with it |
| --- | --- | --- |
| runs | 11, 0 | 0.03 s, 0.16 s |
| killed | 16, 4 | 0.03 s, 0.14 s |
| paused, and not yet noticed | 11, 2 | 0.03 s, 0.51 s |

It was not kept. The end of a failover's frames is unknown, so every resume across one ends with a search that fails. That delays the viewers that have the least of their 2 s left, and after the loss of an origin
all of their searches would climb the former trees during the repair. Neither cost was measured with the planner or at scale.

**Test:** `tests/node/core/test_resume_across_failover.py`
