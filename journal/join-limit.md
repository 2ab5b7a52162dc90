# Joins and the failure spare

## Problem

`join_limit_kbps` was always the link's limit, so during a planner outage cold joins filled the standby links, and the
next relay failure ended admitted viewers with `capacity`. The independent check found it on curlew-24.

## Options

curlew, `--duration 100 --outage-start 62`:

| option | bill / bound | joins served in the outage | after a relay kill |
| --- | ---: | ---: | --- |
| joins share the spare (before) | 1.197 | 99.9% | admitted viewers end |
| repairs preempt joins | as before | 99.9% | Viewers that are not below the failure end. Not built. |
| borrow the spare while a planner is reachable | | | The spare is missing whenever the planners die first. Not built. |
| a join limit on the link's whole load | | | Every join after a repair is refused. Not built. |
| a join limit on the rate without repairs | 1.211 | 92.6% | the joined viewers can end |
| **the same, and spare for the joins' own repairs** | 1.213 | 92.6% | nothing is lost |

curlew-300 went from 1.466 to 1.490, and curlew-24 did not change, because its headroom was the floor already.

**The join limit is a rate, not a requirement.** I first meant to compare the sizing formula with it. But a link's
burst allowance exists once, and two large keyframes alone require 37 Mbit/s where their rate is 16. Beside a failure's
load they need little more than their rate. The planner therefore sizes the link for the worst failure plus the worst
mix of channels at the join rate, and nodes check the rate and the whole requirement separately.

**A repair is exempt only until an epoch has planned it.** Neither end of a link knows whether a subscription is in the
plan. An epoch that arrives 2 s after the repair has seen the failure, so from then on the load counts as planned.

**Joins need spare too.** A join at a site whose relay has no child, or at a relay without viewers, uses no headroom
on the links that its repair will use. With real forwarding cores on a real plan, 10 of 40 seeds lost such a viewer.
The replay now repairs every node below the failure and the failed site's standby: 0 of 150 seeds, for 0.4 points.
A join that was admitted through a standby has no backup against the failure of that standby.

## Blocked joins that took several epochs

In a warm-up of 500 joins per second, other joins took the rate that an epoch had added for a blocked pair, and one was
refused after 1.5 s. The first epoch for a blocked pair now adds a second copy of its channel for 1.5 s, and each
timeout adds the largest channel. The old code widened once for each pair, so a link near the origin got one copy for
every blocked edge of the channel; it now gets one per channel.
