# Relay placement

The prototype grouped channels into shards that use one relay in every site, and reached 1.30 to 1.39 times the bound.
I estimated its excess before writing code: about 6 points of the bound for relays that do not watch their channel, and
8 or more for failure spare, which is the largest relay's share of each link. Shards fix both badly: a shard's relay
watches a given channel only by chance, and small sites cannot host many shards.

Two facts suggested dropping shards. Each link has its own 64 KiB of burst, so a link with one small-keyframe channel
needs no burst headroom at all. And the standby plane pools the spare, so primary links may be as many as nodes can
afford. The planner therefore chooses a relay for each (channel, site), by marginal cost:

- minus one local branch if the relay watches, weighted by the chance that a viewer stays;
- the growth of the trunk link's reservation, which pools large keyframes and lets small ones go anywhere;
- the growth of the worst failure's load on each standby link that the relay exposes, as an increment of the 8-norm.

I did not build shards in this code, so the comparison with them is against the prototype's figures only.

## Each term's own gain

curlew at time 0; bill / bound is 1.185 with everything. Each row changes one thing.

| change | bill / bound | where it shows, in points of the bound |
| --- | ---: | --- |
| hashed relays, 32 or 12 per site | 1.314, 1.318 | burst +8.7, local traffic +3.1 |
| no protection term | 1.272 | spare +10.4: pooling puts an origin's channels on few relays |
| no preference for watching relays | 1.207 | local traffic +2.4 |
| no surcharge on transit through small sites; a double one | 1.187; 1.184 | spare |
| at most 12, 20 or 48 relays per site instead of 32 | 1.204, 1.188, 1.184 | 43,000, 47,000 or 66,000 links instead of 57,000 |
| no second and third pass over the relays | 1.183 | nothing; on curlew-300 the passes gain 2.6 points, so small plans keep them |
| 0, 1 or 8 starts of the tree search instead of 3 | 1.279, 1.240, 1.177 | trunk traffic; the default is 4 |
| a price on delay, to make the bound bind less | 1.183 to 1.190 | nothing, so I removed it |
| no failure protection | 1.121 | |

The number of starts mattered only after trees were limited in depth (see [aligned keyframes](aligned-keyframes.md)).
Without that limit, 0 starts give 1.193. curlew-10x can afford no start, and its bill was 841,000. Repeating a cold greedy
tree with a weight on delay made such trees up to 20% cheaper; with a looser depth limit too, the bill is 685,000. With
no margin per hop it was 894,000, because deep trees leave no time for queues.

Estimating a tight channel's own queue limit when choosing its link lowered the bill from 58,800 to 56,600 on curlew with
40% of the bounds at 80 or 150 ms.

I did not implement repricing of trunks for concentration. The prototype needed it because spare sat on every primary
trunk; here it sits on one spanning tree.

## Over time

Limits only rise between full plans, so a departed channel leaves paid room behind. With 60 s sessions the first
version cost 1.49, of which 30 points were join headroom. Three changes made together gave 1.28: the join horizon is at
most 2.5% of the session duration, new sites prefer links with paid room, and the preference for watching relays falls
with the session duration. That run also showed that a stream of blocked joins starved the full plan for ever; each
urgent epoch now includes one of its steps.

## Speed

CPU time for all 3,000 channels of curlew, on a loaded machine:

| version | read trees | admit | replan, same relays | choose relays |
| --- | ---: | ---: | ---: | ---: |
| first, with small kernels inlined (which gained little) | 63 ms | 114 | 286 | 744 |
| flags scanned by word, no link look-up for delays, protection costs in 32-bit vectors | 17 | 51 | 175 | 326 |

The machine's load differed between the rows, so part of that gain may be noise. Compilation took 51 s at first. Most of
it was the same kernel compiled for several integer widths and literals; `register_jitable` and explicit widening gave 33 s.

curlew-10x took 42 s at this point, 16 of them in placement. [Planning speed](planning-speed.md) continues from there.

## A bug worth knowing

In numba, `float(x)` of a 32-bit value stays 32 bits. The eighth power of an exposure overflowed above 65 Mbit/s, costs
became NaN, and curlew came out at 11.6 times the bound while both small scenarios looked right.

## A second pass over the parameters

curlew at time 0, after [the join limit](join-limit.md); 1.199 without a change. Single deterministic runs.

| change alone | bill / bound |
| --- | ---: |
| the origin's link gets 1, 0.75 or 0.5 times a trunk's queue delay, instead of 2 | **1.195**, 1.196, 1.198 |
| local links get half of a trunk's queue delay | 1.201 |
| half or twice the surcharge on transit through small sites | 1.202, 1.200 |
| 8 or 16 starts of the tree search instead of 4 | 1.197, 1.194 |
| 64, 18, 12 or 8 relays per site instead of 32 | 1.209, 1.209, 1.222, 1.262 |
| one standby per 100 edges | 1.202 |

So splitting the delay budget by price loses: an origin's links are full and need little burst headroom, and the thin
trunks below them need the time. An equal split also gained 0.2 to 0.4 points on curlew-300 and two backbones, lost 0.3
with an egress price of 2, and removed the weights from the code. More starts multiply the time of a first plan, so I
left them. The goal of 1.15 is out of this design's reach: traffic is 105.5 points, the spare for one relay in about 20 is
8, and bursts and joins are 6. I did not try a Lagrangian pass over the reservations.

With 60 s sessions, a least join horizon of 3 or 5 s instead of 2 cost 0.7 and 1.8 points of join headroom, and did not
lower the number of blocked joins.

## A third pass

curlew at time 0 is 1.1965. In points of the bound: trees 2.4, relays without viewers 3.1, burst 3.4, spare 8.1, joins 2.8.
Two thirds of the trunks' burst is on trunks with at most 100 channels. Sites with 32 relays hold spare for a fifteenth of
their traffic, probably because of relays in small sites upstream. Nearly every change moves cost from one part to another:

| change alone | curlew | cost266 | effect on curlew, in points |
| --- | ---: | ---: | --- |
| none | 1.1965 | 1.2057 | |
| **trunk spare at half its price**; at twice | 1.1951; 1.2015 | 1.2045; 1.2079 | local traffic -0.2 |
| local spare at half or twice its price | 1.1974, 1.1983 | 1.2056, 1.2063 | |
| a new link's queue estimated at 25 or 40 ms instead of 15 | 1.1971, 1.1977 | 1.2047, 1.2056 | |
| any watching edge may relay in a leaf site | 1.1965 | 1.2046 | 2,300 more links |
| a surcharge of up to 30% on thin trunks | 1.1953 | 1.2036 | burst -0.8, traffic +0.3, spare +0.5 |
| each tree starts from its origin's best spanning tree | 1.1940 | | traffic -0.3, burst -0.4, spare +0.5 |
| 48 starts, in nine times the time | 1.1910 | | |
| one standby per 64 edges | 1.1951 | 1.2038 | not kept: standbys lack egress on curlew-10x |

## Deep backbones

Bellcanada cost 1.35, of which 8.8 points were burst. A channel whose fastest path did not fit with 20 ms per hop got no margin
at all. Its tree then became so deep that it forced queues of a few ms on every link that it shared. Bill / bound at time 0,
then the worst delay with random phases and on a busy machine, in ms:

| rule | bellcanada | uunet | cost266 |
| --- | --- | --- | --- |
| before | 1.352, 386, 1,101 | 1.252, 284, 533 | 1.205, 281, 524 |
| a detour of 70 ms instead of 15, and the margin from 150 ms of slack | 1.307, 390, 1,104 | 1.209, 260, 559 | 1.170, 265, 563 |
| 10 ms per hop and a detour of 40 ms for all | 1.228, 298, 687 | 1.214, 326, 552 | 1.169, 277, 566 |
| **the same, only if the whole margin takes 88% of the bound** | 1.270, 324, 695 | | |

Deeper trees for all would gain 4 points on uunet and cost266. I did not take them, because three to four times as many pairs
are then late on a busy machine, and shorter queues did not offset that. A threshold of 75% doubled that count on surfnet.
On a second seed of bellcanada, the chosen rule gave 1.223, 311, 703 against 1.249, 290, 837.
