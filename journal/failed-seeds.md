# The causes of failed seeds

**Problem.** About a quarter of the seeds of `relaytree search` failed, and most were not analysed.

**Method.** Each failed seed was played with a log of every subscription message, changed report and epoch, and a model named its cause from that log.
All features were drawn, for 30 s. A seed's number gives the same run only at the same commit.

## Result

The share of failed seeds did not fall measurably. The goal of 1% is missed by far, and there are gaps outside their windows and ends while a path remains.
No seed showed a wrong frame or answer, silent lateness, an epoch conflict, an excess over a reservation or a loop.

| seeds | commit | failed | `gap` | `interruption` | `stall` | `delay` or `keyframe_delay` | `feasible_refusal` | `slow_heal` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 96 new ones | 2dd5a6e2 | 20 | 6 | 6 | 1 | 7 | 6 | 0 |
| 96 new ones | ff639169 | 20 | 6 | 6 | 1 | 7 | 5 | 1 |
| 141 others, from 90001 | bd7aa89b | 35 | 4 | 12 | 2 | 18 | 8 | 3 |

The first two rows have the same seeds, from 80001 and 80251, and no change before ff639169 was developed with them. That commit has other changes too.
Seeds 80047 and 80295 now pass, and 80036 and 80292 now fail. The fixes were developed with 104 seeds from 70001, of which 18 failed.
Most failures of the third row were not analysed. One is a `viewer_failover` behind full, long trunks (90132). In 90036, an origin is killed
during a switchover's pause, and `end` comes 2.1 s after the last frame.

## Fixed

| cause | seeds | fix | its own effect |
| --- | --- | --- | --- |
| The backup origin was tried only for viewers without any path, not for those without capacity (VT2). | 70017, 70054, 70067 | A channel without streams changes its origin at once. One with streams does so after a refusal, if no viewer loses it. A stream that outgrows its path is treated as after a fault. | All three and the stored scenario pass. |
| A report of shedding at the successor was 2 s old, and canceled a switchover whose predecessor had just stopped. That gave a gap. | 70043 | No switchover begins during such a report. | It passes. |
| A backup reports its publisher only 1.2 s after a stall, so a lost origin was not replaced during a stall of both encoders. | 80268 | The planner remembers that both origins reported the stall. | Its five ends are gone. |
| `has_takeover` stayed set after its catch-up, so every later repair or join continued as a catch-up. | 70020 | A new loss clears it. | The seed still misses its heal, by the cause below. |
| The deadline of a slowdown that the streams had left ended them 0.6 s after another fault. | 70072 | A new loss on a timely path clears it. | Not measured; it has no test of its own. |

**Cost of the first fix.** The first viewer now decides the origin. In seed 80036, one edge is served from the backup origin, and four later ones are refused; before, two were (VT9).
A change for growth makes the channel's other viewers late, as SW2 does.

**Failed attempt.** The rule for a shared stall first applied to a cut too. That change is a switchover, and the successor's stale report of the stall then cancels or reverses it.
It needed [a report](bugs/VT6-cut-during-shared-stall.md) that tells a resumed publisher from a stalled one.

## The checker's errors

- `viewer_failover` required a live frame while the publisher stalled (70039). Corrected.
- `numbering` rejected two switchovers within a second, if a cut had kept the second origin's frames from every viewer (70090). Corrected.
- `gap` rejects the marker of a failover if the successor of a switchover is killed before its first grant (80268). Not corrected.
- `feasible_refusal` accepts a path from either origin as proof, although the channel's other viewers may require the active one (80036). Not corrected.

## Open

These are the first causes of the other failed seeds from 70001, 80001 and 80251.

| known issue | cause | seeds |
| --- | --- | --- |
| VT7, SW1 | TCP's slow start on long trunks. It was inferred from the conditions, and confirmed only in the stored scenario. | 70011, 70074, 70077, 80008, 80253, 80290 |
| SW3 | A resume from just before a switchover, at a restarted edge | 70019, 70075, 80039, 80040 |
| C1 | A resume after a heal, whose replay waits for a full trunk, or for 1.3 s of a shed repair and then an admission probe | 70007, 70020, 80292, 80296 |
| VT1 | The meter's first estimate does not fit a trunk of up to 3.5 times the mean rate. | 70072, 80033, 80282 |
| VT3, SW2 | A fault forces a switchover, which replays the successor's GOP to all viewers. | 80024, 80028, 80044 |
| VT8 | A node counts the 2 s from the queue that it sees, which begins after a slight throttle, or after the publisher's stall. | 70094, 80252, 80298 |
| VT4 | Faults overlap on long trunks, where a verdict takes 0.7 to 1.4 s. | 70044, 70048 |
| D5 | A throttled relay is taken for a slow trunk; a drain moves a stream onto a throttled trunk. | 80257, 70014 |
| VT9 | One active origin for all viewers; a join that waits for the successor's keyframe | 80036, 80258 |
| VT6 | A cut just after a shared stall | 80013 |
| K23 | A resume is admitted behind a backlog just before that is abandoned. | 80276 |

## Not tried

- **Continuous trunk sessions.** No analysed seed failed because a cut idle trunk was noticed late (DA4, B15, B16, CJ2), so they would not lower this share.
- **Padding against slow start.** It would take the tokens that the first keyframe needs, and cannot help a keyframe in a link's first three round trips.
- **Stored scenarios for VT8 and VT9.** Their seeds depend on tens of milliseconds, so a strict expected failure would flip with unrelated changes.
  The tests of VT8 and C1 therefore play several seeds, and pass only if all of them do.

## Changes of origin

The first 30 seeds from 55101 with a backup origin, at 71e9c119 and after the fixes of NB2, VT6, SW4, FA9, FA6 and VT3:

| commit | failed | `gap` | `interruption` | `delay` or `keyframe_delay` | `feasible_refusal` |
| --- | --- | --- | --- | --- | --- |
| 71e9c119 | 9 | 1 | 3 | 1 | 4 |
| with NB2, VT6 and SW4 | 10 | 1 | 3 | 2 | 4 |
| with all | 10 | 1 | 3 | 2 | 4 |

These fixes help none of those seeds. The same nine fail, and 55140 now has three frames that are 52 ms too late, just after the heal of a cut. Its changes of origin are the same as before, within 25 ms.
The gap of 55125 is [SW3](bugs/SW3-resume-across-switchover.md)'s, as far as its log shows: a relay died while a switchover waited, and only the former origin had the frames.

## Seeds 9001 to 9200

34 failed at d0be4293, and 23 at 516e944b. The fixes between them were tried on these seeds, so new ones may fail more often. 9082, 9103 and 9176 are new failures, and were not traced.

| violation | seeds before | after |
| --- | ---: | ---: |
| `feasible_refusal` | 21 | 8 |
| `keyframe_delay`; `delay` | 11; 5 | 6; 7 |
| `interruption` | 7 | 6 |
| `gap` | 3 | 5 |
| `slow_heal`; `stall`; `slow_answer`; `numbering` | 3; 1; 0; 1 | 3; 2; 1; 0 |

Two are errors of the checker, and were left in it. In 9155, the first frame after a heal was late because the publisher was stalled. In 9180, the checker finds capacity for a resume without counting its replay.
