# A busy relay keeps forwarding

## Problem

With about 2,200 channels at each edge, one pause of 1 s ended over 40,000 streams, and the edges stayed full. No link was throttled.
Counters for each 0.25 s, on 8 edges with one CPU each, showed the chain:

1. About 790 channels of each edge were repaired at one standby. It ran all due updates in one poll, so its polls were 190, 330, 480 and then 700 ms apart.
2. That poll lag counted as a full ingress. The standby shed channels, and announced every path as slow, which turned each gap into an `end`.
3. Under that state, each request scanned all channels for lower priorities (16% of the standby's time).
4. A pending repair was updated 16 times, mostly by timers and by the 15 epochs a second. Three updates are required.
5. The ended viewers returned, and kept every edge full.

## Design

Frames and heartbeats run in every poll. Channel updates wait in a queue and get a slice of each poll: completions, repairs, joins, then moves.
A node whose repairs and joins have waited for 0.5 s refuses new ones. It sheds only while forwarding alone fills its CPU time and frames are late.
Its own work counts neither as a stall, nor as a link's lag or delay. [Evidence](shortage-evidence.md) has the rule for bandwidth.

## Versions

`dense_edges.py` with 8 edges and 16,900 pairs, and a pause of 1 s. One run each, with counters that cost about a tenth. The host's speed varied by a third, so only large differences count.
The rows are cumulative.

| version | ends | longest poll interval | what happened |
| --- | ---: | ---: | --- |
| before, twice | 13,923; 12,322 | 706 ms | No recovery. |
| slices of 15 ms; evidence before shedding; no scans | 172 | 101 ms | The standby completes only 800 repairs a second. |
| a repair that waits at a busy standby asks its new primary parent | 11 | 118 ms | One of two edges had missed the notice. |
| a busy node sends that notice at once; on a slower host, twice | 3,625; 4,668 | 288 ms | A link's measured delay rose, which took all channels off the compiled path. Their frames then left the updates 15% of the time. |
| waiting channels stay on that path; the slice grows with the messages' time, up to 50 ms | 3,448 | 205 ms | **Wrong guess.** The answers to a slice cost four times the slice, and arrive together. Late frames cost three times as much, so the edges stayed late. |
| slices of 5 ms, which only completions extend; no garbage collection during a backlog (kept) | 280 | 61 ms | No refusal. 263 ends are the standby's own viewers. |

With 18 edges and 42,000 pairs, on a quiet host with 32 vCPUs, in alternating runs of three new seeds:

| | ends | refusals | frames live, from 14 s after the pause |
| --- | --- | --- | --- |
| 9b0c0df9 | 42,249; 40,307; 43,417 | 149,000 to 339,000 | 24 to 34% |
| 468b53ae | 1,547; 1,305; 476 | 228 to 730 | 100% |

The release also collapsed during the first seed's joins, before the pause. The remaining ends are repairs that miss 1.7 s. A profile of the standby is flat:
about 1.3 ms for a channel with two children, of which two fifths are replays. So they need a cheaper repair, or a second standby, and no other threshold.

A first version kept a poll's lag until the next check, which an idle node does not run. So one slow step made its core count as full, and the full test suite
saw three joins refused. A node that is behind now checks again at once.

## Options that were not kept

| option | reason |
| --- | --- |
| Urgency also orders a few updates. | One seed of `test_cut_of_an_irregular_ring_ends_no_stream` then ended two streams. The first channel to ask gets a link's last capacity, so up to 32 updates go by rank alone. |
| Replays wait until all repairs are granted. | Not built. It would save a sixth of the standby's time, and give every repaired stream a gap. |
| Low urgencies gain with age. | Not built. Moves would then run in the middle of the repairs' deadline. |

## A limited host (U2)

The join rate of a limited host multiplied only above 20% idle time. It now multiplies at any share above the reserve, which deletes that threshold.
`whole_network.py local` with 1,216 nodes, in the same alternating runs. The candidate's host lost up to 3% to other tenants, and the release's up to 1%.

| pair share | 9b0c0df9 | 468b53ae |
| --- | --- | --- |
| 0.01, once | 436 refusals, 41 of them after time 0; the slowest first frames took 51 s | 484 refusals, none after time 0; 21 s |
| 0.05, twice | 6,421 and 6,683 pairs live; 2 and 1 ends | 5,811 and 6,219; 34 and 6 |

So joins no longer wait beside lasting room, but a burst is still refused at 12 to 18% idle time. The overloaded host does not collapse, and carries 7 to 9% fewer pairs.
Settled nodes have since stopped reading their CPU clock for each heartbeat; that was not measured again.

With 30 frames a second on 8 edges, the origins' ingest alone fills their cores. A fifth of the pairs were live, and 3,571 streams ended in 50 s. Joins that wait for a
refusing origin still take the edges' spare time. A load of twice the edges' own capacity has not been played.

## Guard

Virtual time charged nothing for an update, so no scenario could collapse. `--message-cpu-time-us` charges messages and updates. The stored scenario
`pause-of-busy-relay` has 200 pairs, and these violations:

| µs | 9b0c0df9 | now |
| ---: | ---: | ---: |
| 1,500 | 47 | 0 |
| 2,000 (stored) | 359 | 0 |
| 2,500 | 603 | 1 |
| 3,200 | 773 | 2 |
