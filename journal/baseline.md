# The baseline

Commit `aaf0b90`, tagged `baseline`, is the first on which the main job ran end to end. Later changes are compared with it.
The machine has 32 vCPUs (AMD EPYC) and was otherwise almost idle. Each column is one run with seed 1.

| | `run curlew-300 --no-faults` | `run curlew-24 --no-faults` | `demo` | `demo` on 2 cores |
| --- | --- | --- | --- | --- |
| cores | 32 | 8 | 8 | 2 |
| verdict | passed | passed | passed | passed |
| bill / lower bound | 326.74 / 225.59 = 1.448 | 14.69 / 9.85 = 1.491 | 1.560 | 1.656 |
| worst pair's p99 delay | 318 ms | 53 ms | 55 ms | 155 ms |
| the same, keyframes only | 386 ms | 44 ms | 144 ms | 154 ms |
| p99 time to the first frame | 349 ms | 207 ms | 224 ms | 350 ms |
| longest stall | 302 ms | 71 ms | 753 ms | 871 ms |
| node CPU per delivered frame | 85 µs | 272 µs | 290 µs | 180 µs |
| epochs, and the branches that they moved | 631, 183 | 13, 16 | 36, 41 | 36, 46 |
| refusals, frames in gaps | 0, 0 | 0, 0 | 7, 1,421 | 7, 1,424 |

On 2 cores the relay crash stalled the other edges for 163 ms and lost none of their frames; the demo's gaps are at the
killed edge itself.

Caveats:

- curlew-300 passed once, with 14 ms to spare. The run before it, with a smaller planning margin, had three keyframes of up
  to 416 ms. It used about 22 cores, and failed on 20 and beside other heavy work
  ([first-live-runs.md](first-live-runs.md)).
- Its initial viewers joined at 500 per second. At 2,000 per second the run was invalid and frames were late.
- CPU per frame is mostly the cost of waking up, so it falls as the load per node rises or the CPU gets scarce. Compare it
  only between runs of the same scenario on the same cores.
- The first-frame time includes the warm-up, in which nearly every request waits for an epoch.
