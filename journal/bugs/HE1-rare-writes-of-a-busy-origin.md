# HE1: a busy origin wrote to its links too rarely

**Found by** `python -m benchmarks.headend --watched 190`. In 2 of 9 runs the edge measured about 475 Mbit/s on a loopback link of 760, and shed viewers.

**Wrong guesses.** The edge's page faults, and the cause of [the full edge's collapse](../full-edge-bursts.md). The edge was three quarters idle, and never left input unread.

**Cause.** An origin writes only in a poll. At 0.9 core, ingest filled three iterations of its event loop between two polls, which came every 30 to 60 ms.
The socket took about 2.8 MB at once, which is 30 ms of that link, and the token bucket holds 50 ms. So the link carried less than its channels, and its backlog grew to 48 MB.
Each check also rebuilt that backlog to remove the frames of shed channels, which took up to 41 ms of each 290.

| option | decision |
| --- | --- |
| A larger limit of unsent bytes. | Not built: the kernel's default maximum is 4 MB, and the bucket's limit would remain. |
| Slices of ingest. | Not built: HTTP, UDP and SRT would each need them. |
| **Flush the links from `publish_frame`, every 8 ms while the poll is overdue.** | Chosen. An origin whose polls are on time writes no more often. |
| **Rebuild a backlog only if it has a frame to remove.** | Chosen. Its gain was not measured alone. |

| run | without the flush | with it |
| --- | --- | --- |
| as it is, on 8 CPUs of a busy machine | two runs: a backlog of 22 MB at 0.89 core; streams ended | four runs at 0.61 to 0.79 core: backlogs of 2 to 3 MB, and once 12; no stream ended |
| with a busy loop of 30 µs for each frame; one run each, back to back | streams ended, with 256 of 453 Mbit/s measured | 0.97 core; every frame verified |

The first row's runs did not alternate, and the machine's load differed.

**The "unmatched frame"** of `benchmarks.ingest` was probably its verifier, which did not expect the origin to repeat the PAT and the PMT after a segment timeout.
It now compares the streams without them.
Five `busiest` clusters at once on 30 vCPUs then all passed, in one run, at 0.71 to 0.84 core and without a late record. Before, 9 of 12 had failed.

**Test.** `test_origin_writes_to_its_links_while_publishers_keep_its_event_loop_busy` in `tests/node/core/test_transport.py`.
