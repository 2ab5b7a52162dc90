# K32: the loss of a site on 300 nodes

- **Found by** `relaytree run curlew-300`.
- **Symptom.** About 1.5 s after nashville is isolated, a keyframe elsewhere is 17 to 35 ms late, or 5 to 8 reachable streams end. On a quiet host with
  32 vCPUs, 679ea37 failed one of three runs and 1e33c9f two of three. Isolating dallas and then columbus ended about 140 streams with either commit,
  in one run each beside other load.
- **Cause.** Untraced. The epoch that names the lost site is saved after 0.8 to 1.0 s. Around it, the nodes log up to 7,000 closed subscriptions a second
  on a host that is already 75 to 80% busy, which resembles K6.
- **Cost of the fixes up to 1e33c9f**, as medians of the three alternating runs: bill 388 to 456, p99 first frame 851 to 993 ms, node CPU per frame
  111 to 126 µs.
- **Open**, without a test. No fix was attempted.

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
