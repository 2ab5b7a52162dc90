# Floors that do not fit

**Problem.** Floors were tested on networks with free capacity. On curlew, 280 relays send 50 to 85% of their egress by the
sizing rule, and aligned keyframes need 2.1 to 3 times that. Only nine trunks are over half full, so I was wrong to suspect them.

Three causes showed in a trace of the links with the longest waits:

- A link got a floor only after its own late burst. Every move opened a link without one, and copies of a feed reached a
  new peak on some link every few seconds.
- Moves to further relays ran as a surge, 15% of the branches every 1.5 s, and the floors held the egress that their feeds
  required. Such channels left their lane and opened thin links.
- Each late link requested 2.5 times its mean rate, so the budget for temporary rate was spread too thinly to help any.

## Design

| part | method |
| --- | --- |
| common floor | Every link gets the floor share (floor minus rule, over the mean rate) that links with 30% of the traffic report, or half of what 30% of the origins' traffic reports. |
| copies | A sender also estimates the copy count of all its channels. An origin sees 4 copies among 187 channels, where its links' 1.6 is within the noise. |
| capacity | Floors up to 1.25 times the mean count in the capacity check and precede the headroom. The rest gets what remains, and counts only where a link stays late. |
| displacement | Every 0.5 s, overfull lanes get further relays and all their channels move. Floors hold no capacity during these rounds. |
| local trees | A link keeps its sender if that fits, and added relays feed each other, so a full gateway sends one more feed. |

## What each step gains

Curlew with the six traces, single deterministic runs. Late deliveries of the third aligned keyframe, 4 s after the onset:

| step, each added to the previous one | late |
| --- | ---: |
| before | 47,888 |
| common floor, stable local trees, and one immediate round of moves | 629 |
| copy counts also from clipped bins (the bill falls from 197,000 to 164,000) | 822 |
| site costs that include the floors | 32,237 |
| repeated rounds, without held floors | 5 |
| shallow trees for displaced channels | 12 |
| a congested live channel is rebuilt with the margin per hop first, and [earlier releases](#releases) | 0 |

The last 5 and 12 were on one channel each, whose path had 20 hops. A new viewer had found a full relay during the moves, and
congestion control had rebuilt its tree with the whole delay bound. That also cut the queues of those links to 11 ms.

| streams | before | common floor | and the origins' copy counts |
| --- | --- | --- | --- |
| 20% above their declaration: end of mass lateness, from the streams' start | 8 s | 3 s | 3 s |
| feeds of 4: late deliveries from 4 s after the onset | 37,442 in 28 s | 42,900 in 56 s | 0 in 86 s |
| their bill over that of independent streams | 1.03 | 1.03 | 1.09 |

The first version passed with an onset at 4 s and failed for good at 60 s, with 300,000 late deliveries per keyframe. A full plan
during the moves took their overlaps and the held floors for CPU load, so the lanes found no further relays. Displaced trees
are now also solved first, so that the relays are sized for their trunks; that change alone did not help.

## Releases

A reservation fell only when the sender had acknowledged the latest fall of its limit. On a full relay some limit falls in every
epoch, and epochs can follow each other faster than acknowledgements, so a raise waited for four epochs. It is now released
down to the highest limit since the sender's epoch. Floors, deputies and leases also leave 1% of each resource free.
The simulator found this once its count of overloaded links had lost its allowance of 2 s.

## What failed, or was not built

- A pause of 5 s after any round that moved nothing. The first floors arrive alone, so the round that mattered came 5 s late.
  The pause now applies only to the resources of that round.
- Requesting rate for a backlog's expected growth over the next 0.3 s. In 130 s of independent streams it made 1,312
  requests instead of 227, and 18 pairs had a late frame instead of 12.
- Relays at 55% of their egress would need no move. I estimated 1.4% of every bill for their feeds, and did not try it.

## What remains

The first one or two aligned keyframes are late everywhere. One late keyframe is over 1% for a pair that is watched for less
than 200 s, so such pairs count as late.
