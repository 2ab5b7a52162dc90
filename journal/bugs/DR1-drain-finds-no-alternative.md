# DR1: `drain` found no alternative to a trunk

Found by [the final check of the promises](../final-promise-check.md), once. **Still open.**

**Symptom.** 1.6 s after a planner's restart, `drain` of the busiest trunk exited 1 for a site with 23 incoming trunks.

**Failed attempts to reproduce it,** with the engine alone on curlew-300. In none did a settled epoch still route over the drained trunk.

| state before the drain | drains |
| --- | ---: |
| a new leader with all reports, with half of the demand and no acknowledgement, or one that had followed the plan | 25 each |
| variable streams, 0.5 to 8 s after an election, or after the return of a lost edge, site or trunk | about 300 |

Not tried: slow links, which a host that is busy with a planner's start could report, and which the plan avoids like drained ones.
