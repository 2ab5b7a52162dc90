# The growth of a planner's memory

## Problem

Planner replicas grew by 7 MiB an hour in a soak of 35 minutes. Does that end?

## Measurement

Three planners and four nodes, with one publisher and a viewer that changed its edge each second. A loop drained and undrained
a node, which gave 6 to 9 epochs a second. The values are the range of `RssAnon` over the replicas, in MiB, from one run each.

| epochs | as released | with the history of epoch hashes cut to 60 s |
| ---: | --- | --- |
| 0 | 117 to 118 | 117 |
| about 3,000 | 124 to 126 | 124 to 125 |
| about 5,000 | 126 to 127 | 125 to 126 |
| about 6,400 | 127 to 128 | 126 |
| about 8,000 | 128 to 130 | 126 |
| about 15,000 | 133 to 135 | 127 |
| 22,500 | 136 to 140 | |

The first guess was cyclic garbage, because collections are rare. A forced full collection found none. `tracemalloc` showed growth only in the
timeline's uncompressed entries, which end at 2,000, and in the history of epoch hashes.

## Conclusion

With the short history, the growth after 6,000 epochs is a sixth as large, and this load also adds a timeline entry in each epoch. So most of it follows that history, which `GET /v1/epochs` needs. A row has 32 bytes, but
the process grows by about 0.6 kB an epoch, probably because each snapshot copies the whole history into slightly larger buffers.
The history ends at 25 hours or 100,000 epochs, whichever is more. By extrapolation, that is 60 MiB at one epoch a second. No run has lasted that long.
