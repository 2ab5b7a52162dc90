# The plan format, and switching to a standby plane

## Problem

The first design repaired a failed relay by a detour: the channel crosses the failed site through another relay and
returns to its primary relays below. Its prototype cost 1.39 times the bound, without replay spare; the target is 1.30
with it. The choice had to come before any code, because it fixes both the node protocol and the plan format.

## Options

This was decided by arithmetic on the prototype's figures (`00-inherited-measurements.md`), not by building both.

| | detour | switch to a standby plane |
| --- | --- | --- |
| failure spare in the prototype | 8,807 | 5,335 |
| links that carry replay after a failure | every primary link below the failure | standby links only |
| 10% replay spare | about 4,100 (10% of all traffic) | about 530 (10% of the spare) |
| estimated bill / bound with replay | 1.50 | 1.32 |
| branches moved by the worst failure | 2,401 | 32,983 |

A detour cannot get much cheaper. To return to the primary relay of a child site it needs a second link into that
relay, sized for the relay's whole shard, and no other failure can share that link. That is a second copy of every
site's traffic. The spare of a switch is one shard in k, so more shards reduce it.

The moved branches are spread over all edges, about 35 each, so they cost each node little. The price is a longer repair
path: up the standby plane to the first healthy copy, where a detour stays within three sites.

The standby links are idle in normal operation, so cold joins can overflow onto them. That pools join headroom on one
link per edge. One spare 8 Mbit/s slot on each of an edge's 12 primary links would cost 1,150, or 3% of the bound.

## Format

Storing "shard" in the plan would have tied nodes to one placement scheme. A route instead names a local tree and a
source node for each plane: 8 bytes per (site, channel), 1.2 MB for `curlew` and 98 MB for `curlew-10x` before
compression. Stars, two-level sites and a trunk that ends at a watching edge are all local trees, so placement can change
without a change to the wire protocol. Rates are integers in kbit/s, so that sums compare exactly with capacities.

The plan does not list planned branches. If a cold join takes the capacity that was meant for a move, the move is
refused, the old branch stays, and its sender keeps reporting the old reservation as in use. That is safe and needs no
per-branch state.
