# RS1: a replay gets no tokens from a sender that flushes rarely

**Found by** an independent tester (a model).

**How it showed.** The only viewers of 20 MPEG-TS channels of 0.8 Mbit/s at one edge resumed together on trunks at 1% load.
About a fifth got 503 `capacity`, and some then a gap. Release 5a5796e does the same.

## Cause

Requested frames leave a reserve in the link's bucket for keyframes and jitter. On most links that reserve is the whole bucket
except for its top 15 ms and 8 KiB. Each flush charges its live frames first. If they exceed that top part, the replay gets nothing,
and the bucket is full again and discards tokens before the next flush. So the replay needed a flush about every 15 ms, but the
tick of a busy host is 25 ms, plus the wait for a CPU.

A trace of the origin's link, with all processes on one CPU: a flush every 60 ms, 200 kB of live frames in each, a top part of 87 kB,
and a bucket that was full at every check. The planner had granted 42 Mbit/s for 27 of live frames, and 460 kB of requested frames
stood for 1.5 s. The sender asked for no more, because its rate was sufficient. The refused fifth were the channels without another
viewer, whose replay crossed that link.

**Wrong guesses.** The viewers' budget: every request in the traces was granted in full. Variable frames or MPEG-TS: on idle cores,
VBR, CBR and MPEG-TS had no refusal on virtual time, nor had 140 resumes with real processes on five CPUs. Behind a descheduled origin, periodic frames fail too.

## Options

1. **A top part of 65 ms for all links.** Not built: a replay could then take a keyframe's tokens on every idle host too.
2. **Count the discarded tokens as load, and request more rate.** Not built: 15 ms of the rate must hold 60 ms of live frames,
   so it reserves four times the live rate, takes the viewers' budget, and requires a planner.
3. **The top part is the interval since the previous flush**, from 15 to 100 ms, if that flush left requested frames. Chosen.
   The replay takes the tokens that the next interval would discard. The bucket still limits every write, so no reservation is exceeded.

## Result

Virtual time, `tests/virtual_time/test_simultaneous_resumes.py`: one sender runs for 3 ms after each wait. Each run has 20 viewers that resume
three times, and a viewer stops at its first refusal. The fix was written before seeds 7 to 9 were run.

| sender, wait, seed | refused viewers: before, after | longest start after | running streams' delay, p99 and maximum: before | after |
| --- | --- | ---: | --- | --- |
| gateway, 30 ms, 7 | 20, 0 | 0.48 s | 51, 60 ms | 55, 60 ms |
| gateway, 50 ms, 8 | 18, 0 | 0.51 s | 74, 84 ms | 75, 92 ms |
| origin, 50 ms, 9 | 4, 0 | 0.35 s | 121, 135 ms | 121, 135 ms |

The runs before the fix carry fewer streams after their refusals, so the delays are not at equal load.

Real processes, the tester's load, all on one CPU, 40 resumes a run: one run before the fix had 21 refusals, counting retries, and 9 gaps.
Two runs after it had none. While the viewers first joined on that CPU, the run before the fix had 27 refusals with `capacity`, 3 of them for a
`start=keyframe` replay. The runs after it had 14, one of them for such a replay, and 0. Those are not analysed.

**Not examined.** A catch-up's queues take their spare tokens from the same top part of 15 ms (`Shaper.compute_spare_bytes`).
They also get their channel's mean rate, so a busy host should slow a catch-up without stopping it.
