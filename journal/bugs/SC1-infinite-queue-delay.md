# SC1: an infinite queue delay stopped an origin

**Found by** seed 8133 of `relaytree search`, on virtual time. An origin exited with "cannot convert float NaN to integer" while it built a report. The bug preceded the speed work.

**Cause.** An epoch gave one of its links an infinite `queue_delay_ms`. The admission of a link's first branch set the link's allowance to infinity, and left it so if the branch did not fit.
The only other use of an allowance is a multiple of it, when channels grow beyond a capacity; that step was inferred, not traced.

**Fix.** The allowance starts at that of the first branch, so it is never infinite.

**Cost.** None.

**Test.** The stored scenario `growth-on-a-link-without-allowance`.
