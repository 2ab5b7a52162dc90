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
| fetch them from those nodes | Not built at first; see below. It needs a subscription outside the plan's links, for at most 3 s of frames that precede a gap anyway. |
| answer 503 for 2.5 s, so that the client asks another edge | Released to nobody, and removed. The edge cannot know that another one has the frames. If the viewer's former edge has died, none does, and every edge refuses until after the 2 s of a repair. |
| add them to the failover's gap | Chosen at first, and still the fallback. The viewer is live at once, and has one gap like every other. The gap still ends at the new origin's first frame. |

**Second fix, with [SW3's search](SW3-resume-across-switchover.md):** The end of a failover's frames is unknown, so a node offers the consecutive frames that it has, and the edge then searches for the next one.
The resume takes the gap when a search fails, or 0.5 s after its request. On 24 random trees whose former links kept their limits:

| former origin | resumes that lose frames, before | after |
| --- | ---: | ---: |
| runs | 10 | 0 |
| killed | 11 | 7 |
| paused, and not yet noticed | 10 | 5 |

A prototype had 11 to 0, 16 to 4 and 11 to 2 with another script. It was held back, because after the loss of an origin the searches of all viewers would climb the former trees during the repair. Three things were added to it:

| addition | reason |
| --- | --- |
| A node with 16 searches of a channel passes on no further one, but still offers its own frames. | Each distinct `after` and each edge started a search. 2,400 simultaneous resumes at six edges now cause 22 requests with one `after`, 100 with 15, and 192 with 400, at most 48 on a link. |
| The search ends before a buffered first frame can expire. | Two of those 2,400 resumes got 503, because the frames that their edge had expired during the wait. |
| Frames that an ancestor retains are requested first, and a switchover's offers stay complete. | Neither path should wait for the new search. This was not measured apart. |

Of 20 seeds of `relaytree search` with a backup origin and a fault of an origin, the same one fails before and after.

**Cost:** One field in `FindFrames`. Every resume across a failover ends with a search that fails: with the prototype, the median wait rose from 0.03 s to 0.15 s, and to 0.5 s behind an unnoticed pause.
It was not measured at full size.

**Open:** A search only climbs, so it misses the frames of an edge's former siblings and descendants. Searches for expired frames can also use up the limit: with 400 distinct values of `after`, as many resumes lost frames as before.

**Tests:** `tests/node/core/test_resume_across_failover.py` and `tests/node/core/test_former_frames.py`.
