# Video in the test bed

**Problem.** Periodic frames hid the cost of real video, and the recorded traces may not be shipped. Live publishers and
the simulator must play the same frames for one seed, or their bills cannot be compared.

## One mechanism

Every channel loops a *clip* from a random offset. A clip is a trace, one keyframe interval of periodic frames, or one of
16 generated clips of 600 s. A generator for each channel was rejected on paper: curlew-10x would hold 700 million sizes.

## Frame rate

The traces have 25 fps, and 85% of curlew's channels declare 30, 50 or 60.

| option | verdict |
| --- | --- |
| One row for each frame | The first version. At 60 fps a keyframe has 42% of its recorded size, so the bill is too low. |
| Play at the trace's rate | Rejected on paper: the origin's meter counts stream time in declared frames. |
| **Resample** | Keyframes keep their times and sizes, and the other frames of each interval share the rest. |

## Generators

A frame's size is a product of log-normal factors: one for each frame or keyframe, and one or two autoregressive ones for
the scene's complexity. `cbr` then removes 70% of each keyframe interval's rate error. The constants were fitted by eye
to the standard deviations of the traces' rate, as a share of the mean:

| content | keyframe ratio | over 0.64 s | over 2 s | over 10 s |
| --- | --- | --- | --- | --- |
| six VBR traces | 7.7 to 23.5 | 0.33 to 0.54 | 0.15 to 0.30 | 0.09 to 0.22 |
| x264 CBR | 9.0 | 0.29 | 0.08 | 0.02 |

Bills of the first plan, which were not used for the fit:

| scenario | `vbr` | VBR traces | `cbr` | x264 CBR |
| --- | ---: | ---: | ---: | ---: |
| curlew | 55,164 | 55,295 | 49,652 | 49,805 |
| curlew-300 | 608 | 632 | 486 | 500 |
