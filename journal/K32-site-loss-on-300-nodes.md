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
