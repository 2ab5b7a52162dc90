# Operator calls

## A bill that survives compaction

The bill must be reproducible from saved epochs, but the log is compacted every few minutes to keep disk use flat.

| option | size on curlew | verdict |
| --- | --- | --- |
| Keep every entry for a month | grows with every epoch | Contradicts flat disk use. |
| A file beside the log on each replica | 1 MB per month | A replica with an empty disk would have another bill than its peers. |
| Every link for every minute | 52,835 links x 20 bytes = 1 MB per minute | 45 GB per month. |
| Integrals per link and month, totals per minute, in the snapshot (chosen) | 1.1 MB per month at first, plus links that appear later; 2.4 MB for 35 days of totals | |

The ledger is a function of the entries, so it is replicated, backed up and restored with no code of its own. Charging
one epoch of curlew takes 7 ms, in a thread, after the frontends have been notified. The cost is that one link's use
in one hour cannot be looked up.

An epoch has routes but no demand, so it does not say which channels cross a link. Saving 500,000 pairs with it would
dwarf the delta. The leader instead adds each channel's share of the bill to an entry (12 KB; 154 ms to compute, and
limited to 2% of a core). On curlew, 92% of the bill is on links that carry a channel. The other 8% is shown as a row
of its own, because any rule for dividing it would be arbitrary.

## Previews

Running the preview in the planning worker would block repairs for its whole duration, 15 s on curlew on a loaded
machine, so it gets a process of its own. Comparing the changed plan with the *current* bill would mix in the
planner's own drift: with no change at all, two more full plans moved curlew from 44,439 to 44,329, which is more than
most events cost. So the preview plans twice from the same state, and a null change gives a difference of exactly 0.

## Explain: a wrong guess

The first version answered from the saved routes whenever each hop had a reservation. The end-to-end test asked about
a 5 Mbit/s channel behind a 2 Mbit/s trunk and got a fine path: the route of an unwatched pair follows the standby
plane, whose links are reserved for other channels. A pair without viewers is now always planned as a preview.

## When a drain is safe

Waiting until the target has no reservation would be the simplest rule, but limits fall only at a full plan, so every
drain would take up to a minute. A node's own count of children is not enough for a trunk or a site. The rule is: no
primary route leads out of the target, and each receiver on its links has adopted such an epoch and reports no channel
off its primary parent. In the end-to-end test, three drains and two undrains with their checks take 8 s, and killing
the drained site then affects no pair outside it.

## Replacing a planner

Restarting the other replicas to give them the new address would stop the log: one replica is down, and a restarted
one does not count toward a majority. Changing the membership through the log is a second protocol with its own
proof. A replacement keeps its name, which to the log is just an empty disk, so it was enough to read the address
from config.json on each attempt to connect.

## The rolling restart test

The first version recorded each SIGTERM as a kill at the time of the signal. The checker then reported 18 frames
without a subscription, because a draining edge serves for another 0.2 to 0.6 s. The fault now starts when the node
logs that it has drained, which is stricter: nothing during the drain is excused.
