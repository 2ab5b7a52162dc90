# Repairs after a planner outage

**Problem.** After 20 s without a planner in the kick-off, `simulate` plays the failure of every edge. It left 5 pairs of a periodic curlew and 2 of a steered one unrepaired.

## The check was kinder than the nodes

Tracing those pairs showed that the check and the nodes ordered the further parents differently. A node takes every link whose join limit is below its limit
for one with failure spare, and scene headroom makes that true of most links. So most relays took themselves for deputies, and asked only sources in other sites.
They reached their real deputy only in the search of all links, shortly before the stream's deadline. The other edges asked the relays of their site in index order,
and a relay without the channel then used up the deputy's spare for its own pairs.

Unrepaired pairs in the same three states at the end of an outage, without that last search:

| order of the further parents | periodic, seed 135 | live traces, 141 | steered, 144 |
| --- | ---: | ---: | ---: |
| the former check | 5 | 0 | 1 |
| the former nodes | 455 | 120 | 22 |
| the same with retries | 455 | 120 | 22 |
| local sources by descending spare, with retries | 405 | 119 | 22 |
| and a supposed deputy asks the first of them last | 5 | 0 | 0 |
| and the remote sources by descending spare | 6 | 0 | 0 |
| instead: a deputy's remote link must have half the spare of its local ones; it asks no local source | 0 | 41 | 15 |
| that test, and it asks the first local source last | 0 | 0 | 0 |
| **that test, and it asks all local sources last** | **0** | **0** | **0** |

The row before the last left one pair in 2 of 12 small plans after every possible join; the last leaves none. The check now has the nodes' order.
A flag in the plan would identify a deputy exactly, but it changes the stored link table.

## Spare between two sizings

Another steered seed left 4 pairs. Each was at an edge without a role, which has no join headroom, and was planned after the latest sizing. A listed pair's heal
headroom is its spare until it is planned, and a large plan sizes its headroom only every few seconds. Every epoch now raises the standby's link into such an edge
to the largest of its primary links. Two seeds then left no pair. It reserves nothing that the next sizing would not.

One of that seed's 632 joins waited for the outage's end: it was the eighth at a gateway whose link admits 32 Mbit/s. The headroom is a forecast, and I did not raise it.
