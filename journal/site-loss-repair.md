# Repairs after the loss of a large site

## Problem

With all 1,216 nodes on one host and 5,300 pairs of 5 frames a second, the pause of Atlanta's 76 nodes ended 51 to 389 streams at other sites.
[whole-network-cpu.md](whole-network-cpu.md) blamed the sum of the verdict, the epoch and the new subscriptions. A trace of every request showed
that the local repairs delayed all three. No spare covers a site, so about 630 pairs sent 7,800 subscription requests in 3 s, and 3,500 were refused.
That saturated the host. The planning step took 826 ms for 129 ms of CPU time, and the epoch arrived after the streams had ended.

Atlanta is a transit site. These are the planner's repairs on an idle host:

| pairs | below Atlanta | new trunk branches | new links | planning step, s |
| ---: | ---: | ---: | ---: | ---: |
| 5,100 | 633 | 584 | 491 | 0.09 to 0.12 |
| 102,000 | 25,852 | 8,045 | 6,480 | 0.20 to 0.23 |
| 508,000 | 137,015 | 16,751 | 11,498 | 0.28 to 0.38 |

No local branch changes. So the least work is one request for each trunk branch, and the leaves need do nothing.

## Decision

A frontend that misses a whole site tells the nodes with a link from it. Their channels take the path state `AWAITING_PLAN`, in which a node asks
only a new primary parent. `node/core/subscriptions/site_losses.py` has the conditions. If no epoch follows within 1 s, the usual repair starts, and can still succeed.

| change | own gain |
| --- | --- |
| Wait for the plan. | On virtual time, with 948 pairs below a site of 26 nodes: 19,300 channel updates fell to 7,800, 32,500 messages to 6,900, and 3,300 refusals to none. The longest stall fell from 0.94 to 0.83 s. |
| The verdict waits for half of the site's pings, not for all. | It had taken 0.68 s from the start of its probe round, and then took 0.37 to 0.43. A frontend measures a round trip when the node connects, which in a starting cluster can give 0.3 s. That cause is inferred. |
| After the notice, a sparse link is suspected after 0.25 s. | The median suspicion came 0.24 to 0.32 s after the pause, instead of 0.47. The verdict needs two. |
| Only periodic messages can be overdue. | A node with joins reports up to eight times a second, so its last message was overdue only after about 1 s. Found by reading; the unit test has that case. |
| Below ten frames a second, a stream ends 1.9 s after the located failure. | The first ends came 1.72 to 1.76 s after the pause, instead of 1.40. The promise counts from the fault, and the former rule counted from the last frame's send time. |
| The new primary parent has 0.5 s more to answer. | A source gets up to 94 new links at once. In the unit test, its pause of 0.5 s no longer starts the local repairs. Not measured at scale. |
| In a local cluster of over 500 nodes, the planners and frontends get more CPU weight. | Not measured alone. With the first row, the step took 97 to 202 ms. |

The wait costs the few pairs that a local repair would have served up to half a second. A link with 30 frames a second is often suspected before the notice, and a site with
under 12 sessions at a frontend gets no notice. Both then repair as before.

## Results

`whole_network.py local --pair-share 0.01 --fault 62:kill:chicago-001:0 --fault '72:pause:atlanta-*:8'` with the trace, on 32 vCPUs, before
[the longer batches of a crowded host](cpu-admission.md). The first column is a shortened run.

| s after the pause | before, seed 102 | seed 201 | seed 202 | seed 203 |
| --- | ---: | ---: | ---: | ---: |
| first notice | 0.10 | 0.22 | 0.10 | 0.14 |
| verdict | 0.80 | 0.62 | 0.52 | 0.53 |
| median adoption of the epoch | 2.20 | 1.00 | 0.87 | 0.76 |
| median grant of a repair | | 1.54 | 1.37 | 0.91 |
| requests in 3 s | 7,807 | 1,665 | 1,388 | 573 |
| streams ended by the pause | 389 | 123 | 236 | 0 |

None of the three passed. Seed 203 ended one stream before time 0, in a burst of late frames on the busy host.
What remains is the epoch's own burst: an update for every node from two frontends, and 200 to 500 handshakes through the emulators.
It takes the host's idle quarter for about half a second, and a hop then takes up to 0.2 s.

At d01f4cb0, with those batches and without the trace, seeds 301 and 302 ended 6 and 3 streams in all, and 99.72 and 99.75% of the frames were live. They also had 415 and 645
refusals, mostly while the viewers arrived, so both failed. `relaytree run curlew-1200` no longer ended a stream at its cut trunk, and failed by 4,411 refusals for CPU time
and 12 delay checks. Earlier runs had almost no such refusals, so the [earlier limit on joins](cpu-admission.md) is the probable cause.

[On 72 machines](whole-network-on-many-machines.md), with 100,000 pairs, the verdict came 0.56 s after the pause, and the median node had the epoch after 0.92 s.
About 26,000 pairs were below the site. 1,795 streams ended, evenly over the machines, and 16,000 got a gap, because a replay is not started
in the last 0.5 s of its deadline. Six machines lost over a quarter of their time to other tenants. That run had no trace, so the cause of the slowest repairs is unknown.

## Where the streams waited

With 150,000 pairs on many machines the p99 was 5.3 s, while most machines were idle. The steps were traced on virtual time, with curlew's 40 metros, 176 nodes (24 in Atlanta),
120 channels of 5 frames a second and 2,671 pairs. To stand for the full size, the repair's planning step took 0.4 s, a frontend 3 ms for each update, and a node 0.4 ms for each
message. Trunks had a fifth of their delays. About 2,060 streams were interrupted. Each column is one run, in seconds after the pause.

| | 58d72207, two seeds | planned during the pings | with cheaper polls and joins | and late replays, two seeds |
| --- | ---: | ---: | ---: | ---: |
| notice | 0.24; 0.22 | 0.24 | | |
| verdict | 0.57; 0.55 | 0.56 | | |
| epoch planned | 0.98; 0.96 | 0.74 | | |
| median new route at a node | 1.20; 1.18 | 0.88 | | |
| median healthy path | 1.36; 1.36 | 1.06 | | 0.97; 1.00 |
| live frames: median | 1.46; 1.47 | 1.12 | 1.02 | 1.02; 1.06 |
| p99 | 2.05; 1.70 | 1.50 | 1.46 | 1.31; 1.37 |
| gaps | 1,969; 2,014 | 647 | 213 | 15; 12 |
| streams ended | 66; 1 | 0 | 0 | 0; 0 |

A third seed, with all later changes, gave a median of 1.05 s, a p99 of 1.35 s and 23 gaps, against 1.47 s, 1.72 s and 1,961 at 58d72207.

No single step was long. They ran one after another, and their sum passed two timers. After 1.05 s no replay was started, so a stream with a healthy path waited for its gap at 1.5 s.
After 1.2 s the notice had expired, and the local repairs began. The streams that then ended came back as joins, with the client's backoff, which is the probable cause of the 5.3 s.

| change | how |
| --- | --- |
| The repair is planned during the pings. | It starts once two sites suspect a silent site whose pings are 0.1 s old. The epoch is proposed after the verdict. A wrong guess discards the engine, which costs as much as a new leader's start, and stops such guesses for 60 s. No second engine was needed. |
| A late replay is requested if the link's burst and spare rate hold it. | The fixed 0.5 s is the time for an epoch that grants rate, which such a replay does not need. |

A child can still adopt the epoch before its new parent. A new link waits for that epoch, but an existing one refuses, and the local repairs begin below it. With the capacity that
unfinished moves held, that refused 32 of about 1,200 requests. Links that are open in advance would save at most the 0.03 s between the median route and the median handshake, plus their round trips.

## The site's return

On real processes, Atlanta's edges answered over 2.3 s, in 17 steps. The planner alone was given such steps with all pairs:

| edges back in each epoch | most child branches of an edge | branches moved in other sites, with live VBR |
| --- | ---: | ---: |
| 3, 8, 26, 45, 61, 70, 76 | 10,908 | 47,600 |
| 39, 61, 76 | 1,474 | 0 |

The first edges became the relays of all popular channels. So the first edge of a site of 12 or more now waits up to 0.5 s until half of the site has answered.
A slower return still concentrates the relays; full plans undo about a quarter of that in a minute. It also [left the site unprotected](bugs/slow-site-return-leaves-no-spare.md).

## What was not built

- **A shorter timeout for the site's pings.** It would save 0.15 s. But one stall of 0.3 s on a machine that holds a whole site would then move a quarter of all pairs.
- **Repairs on existing links.** A channel keeps its gateway in each site, so a new trunk almost always needs a new link.
- **No notices to the leaves.** Then a child whose parent changes would start a move, which waits for the old path.
- **A gap instead of the replay.** Replayed frames count as late, about three for each repaired pair. With a quarter of all pairs that exceeds 0.1% of a 100 s run, but viewers lose nothing.
