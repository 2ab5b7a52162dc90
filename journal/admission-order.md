# Admitted pairs come first

**Problem.** Independent testers (models) showed twelve ways in which a running stream ended without a shortage of its own: the
[bug entries](README.md#bugs) FA10 to FA12, FA14, CP3 to CP8, CP10 and CP13. Every stage of the planner routes whole channels by audience. Only
the stages that keep a channel's branches protected its streams, so any stage that deleted a tree let refused viewers take its place.

## Options

| option | result |
| --- | --- |
| Order the pairs in each stage | Not built. There are about ten such stages, and the first random sequences found one that nobody had listed: the sizing of the headroom serves pairs too. |
| Hide waiting pairs during every repair | Not built. Each repair would plan the channels with new viewers twice, also on an ample network. |
| **Chosen:** one flag, and one step that corrects the result | `WAITING` marks a pair without a stream. `Precedence.enforce_order` returns at once unless an admitted pair lacks capacity. |
| Hold an interrupted stream's capacity as overlaps | Not built. They would block other repairs, and the viewers of a crashed edge who resume at its neighbour. |
| **Chosen:** for 2 s after a fault, waiting pairs get only what was free before it | It needs one number for each nearly full resource, and no old routes. |
| Refuse every request for a channel without a publisher | Not built. Its start would then need an epoch, and so a planner majority. |
| **Chosen:** such pairs stay waiting, and any live channel may take their capacity | Their edge gets the refusal `no_publisher`, which ends its subscription. |

Preemption ranked whole channels by their audience in the whole network. It now ranks branches by the viewers behind them. It repeats a trial, up to four times, without the
most valuable victim of the last one, which finds a dearer path with fewer viewers.

## What the random sequences found

`tests/support/admission_sequences.py` plays changes and faults of 1 s on full trunks. All four seeds of the test fail at 9b0c0df9. After the twelve scripts passed, it still found these:

| failing sequences | cause | change |
| --- | --- | --- |
| 9 of 120 | A new leader took viewers who wait for a publisher for open streams. The plan cannot tell them apart. | Edges report `streamless_channels`. |
| 2 of 120 | An event's idle edges, and the sizing of the headroom, took held capacity. | Both come after the hold. |
| 11 of 100, with second paths and `apply` during a cut | New trees did not fit where the old ones had, so a drain was refused and a failover ended streams. `apply` forgot the hold. | A channel on a nearly full trunk keeps its site tree, and the new planner copies the state. |
| 3 of 150 | The same at a heal. A preemption of an open stream without a publisher was undone for an event. | The trees of interrupted channels are kept for 2 s. |
| 2 of 200 | A waiting pair preempted before an interrupted one of its priority. A failover after a cut had lost the former tree. | |
| 4 of over 150 | A relief moved an admitted channel onto held capacity. A trial that had to withdraw waiting pairs forgot the former trees. | Both are fixed, except one sequence under Limits. |

My first attempt at keeping a tree gave it to the Steiner solver as its start. The solver drops subtrees that have no path to the root, so nothing changed. It now only connects their tops.

My second always kept the old tree. That raised curlew's bill after the loss of an origin by up to 5.7%, so new trees are now tried first.

Seeds 40000 to 40399 then kept the invariants. All these searches had a 67th of the packer's step budget, which otherwise takes over half of their time.

## Cost

| on curlew, one vCPU | 9b0c0df9 | after |
| --- | --- | --- |
| bill / bound with live VBR, `outage/seed-202`, 600 s | 1.580 (60,046) | 1.580 (60,046) |
| first plan; full plan, three repeats | 3.16 to 3.25 s; 0.49 to 0.50 s | 3.12 to 3.32 s; 0.50 s |
| epoch for 24 s of demand | 53 to 57 ms | 56 to 58 ms |
| repair of the busiest relay; of the largest site | 78 to 82 ms; 0.24 to 0.25 s | 81 to 94 ms; 0.25 s |
| failover of each origin site | 0.18 to 0.28 s, three runs | 0.21 to 0.25 s, one run |

These runs precede the last corrections of the hold and the failover. Ten times the size was not measured.

## True protection, and the offline commands

The sequences now also check after each step that `unprotected_pair_count` covers every stream without a backup path. That found [AS1](bugs/AS1-late-pair-lacks-spare.md), and the same seeds showed
[AS2](bugs/AS2-returned-origin-keeps-idle-pairs.md). After the fix of AS1, 578 of 580 new sequences kept the invariants, with the short step budget. In seeds 73084 and 73366, a cut of 1 s ends a stream.
Both fail before these changes too: [AS3](bugs/AS3-heal-finds-no-capacity.md).

With the fixes of AD1, CP11, CP14, OF2, OF4, OF7, OF10 and OF13, curlew's bill with live VBR for 70 s stayed at 1.582 times its bound (59,597), in one run without an overloaded link.
`benchmarks.planning_times curlew` ran four times beside the earlier code, on a busy host:

| | before | after |
| --- | --- | --- |
| first plan | 4.21 to 4.56 s | 4.17 to 4.57 s |
| full plan | 0.68 to 0.73 s | 0.69 to 0.79 s |
| epoch for 24 s of demand | 77 to 93 ms | 75 to 85 ms |
| repair of the busiest relay | 84 to 128 ms | 113 to 129 ms |
| repair of the largest site | 0.38 to 0.42 s | 0.35 to 0.40 s |

## Limits

- Repairs can fill the path of a stream that found no detour. At the heal it then waits for their moves, and can end (seed 20092).
- A new leader does not know the held capacity, and takes the pairs that the saved plan refuses for waiting ones. So a change of leader within the 2 s of a fault can still cost a stream its place.
- Nodes admit joins themselves. If one wins the race with a repair on a healed link, both pairs are admitted, and the link decides.
- A planned switchover preempts nothing. A drain is refused instead.
