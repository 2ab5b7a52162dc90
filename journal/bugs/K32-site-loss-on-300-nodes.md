# K32: the loss of a site on 300 nodes

- **Found by** `relaytree run curlew-300`.
- **Symptom.** About 1.5 s after nashville is isolated, a keyframe elsewhere is 17 to 35 ms late, or 5 to 8 reachable streams end. On a quiet host with
  32 vCPUs, 679ea37 failed one of three runs and 1e33c9f two of three. Isolating dallas and then columbus ended about 140 streams with either commit,
  in one run each beside other load.
- **Cause.** One is [DK1](DK1-replay-outlasts-its-stream.md), and the rest is untraced. The epoch that names the lost site is saved after 0.8 to 1.0 s. Around it, the nodes log up to 7,000 closed subscriptions a second
  on a host that is already 75 to 80% busy, which resembles K6.
- **Cost of the fixes up to 1e33c9f**, as medians of the three alternating runs: bill 388 to 456, p99 first frame 851 to 993 ms, node CPU per frame
  111 to 126 µs.
- **Open**, without a test.

## Without a fault

Three alternating runs of `benchmarks.full_load local --seed 4242 --duration 60 --video periodic` on 32 vCPUs, as late frames and mean bill in the last 30 s:

| commit | first run | second | third |
| --- | --- | --- | --- |
| 679ea37 | saturated | 0; 400 | 0; 394 |
| f0bbb0d | saturated | 173,539; 2,138 | 0; 2,158 |

The nodes of f0bbb0d take 17 cores instead of 15, beside the emulators and clients. In its second run, the host was saturated for tens of seconds, as in K6.
The high bill was not traced at this size. Two parts of it repeat on 24 edges with the same channels, in one run each:

- K17's growth headroom raises the bill from 240 to about 400 until 40 s after the initial joins.
- Four stalls of all publishers, of 0.6 s each, about double it for as long, at 679ea37 too.

## After the fixes of DE1 to DE3 and DK1

The same command saturated the host in the first two runs of both 679ea37 and 6590ed0. In the third, they had 0 and 6 late frames.
Its mean bills were 393 and 531. Runs of 0a7e309 with faults, one each, the first three beside other tests:

| run | steal | result |
| --- | ---: | --- |
| `run curlew-300`, periodic | 0.4% | Invalid: the site's isolation saturated the host, and ended 769 streams. |
| R12's case | 1% | Invalid: saturated from the warm-up on. |
| independent check, seed 9502, traces, `--load-share 0.5` | 7% | Invalid for one second at its start. At 33 s, four resumes were refused for lack of replay rate, and heals took up to 3.1 s (C1). |
| `run curlew-300`, traces | 2% | Passed, as did two runs of 9da5f78. |

## With admission by idle time

One run each, on 32 vCPUs. All four on real processes were invalid.

| run | result |
| --- | --- |
| virtual time: seed 61, a site's loss and then the planners', 20 s | passed |
| virtual time: random faults 702 and 703, 30% of the channels at 40% of the frame rate, 30 s | passed |
| two sites' losses, each followed by the planners', beside other load | Saturated during the joins. About 2,000 of 2,900 pairs were served, at 218 µs of node CPU time a frame. |
| the same on an otherwise idle host | Collapsed during the joins, which come at 500 a second. 70% of the requested time had no live video. The checker also counted 17 wrong answers, which were not read. |
| random faults 811, periodic | The same collapse; 63%. |
| random faults 812, VBR | The joins fit, at 147 µs a frame. A site's pause saturated the host; 9%. |

So the protocol repairs these faults, and the host lacks the CPU time for it. Whether periodic frames cost more than in the previous release was not measured.
