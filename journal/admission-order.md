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

My first attempt at keeping a tree gave it to the Steiner solver as its start. The solver drops subtrees that have no path to the root, so nothing changed. It now only connects their tops.

## Limits

- A new leader does not know the held capacity, and takes the pairs that the saved plan refuses for waiting ones. So a change of leader within the 2 s of a fault can still cost a stream its place.
- Nodes admit joins themselves. If one wins the race with a repair on a healed link, both pairs are admitted, and the link decides.
- A planned switchover preempts nothing. A drain is refused instead.
