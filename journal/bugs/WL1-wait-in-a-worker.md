# WL1: a frame's wait in a viewer worker was silent

**Found by** an independent tester (a model). A worker that was stopped for 0.65 s of every 0.7 s delivered frames 0.5 to 1 s old for
12 s, without `late` or `end`.

**Cause.** The feed judged a frame's age when it reached the relay process. The worker only ended streams after one pause of over 1.5 s,
and shed them only if it was busy and its *shortest* lag stayed high.

| option | decision |
| --- | --- |
| End a stream at the first frame that a worker writes late. | Not built: one stall of 0.4 s would end every stream of the worker. |
| Report the wait, and add it to the feed's age. | Not built: the record would follow the late frames, and the feed's state is shared with the streams of healthy workers. |
| Take the age from the record's origin time. | Not built: that is a wall clock. |
| **Pass each frame's ingest time and bound to the worker, which applies the feed's table to each stream.** | Chosen. |

The bound travels with the frame because `apply` can change it under a running stream. Batching now uses the same two values, so it no
longer depends on a wall clock either.

A wait for the viewer's own socket is left out. Otherwise one viewer with a poor network would make its edge refuse the channel to all.
A stream whose socket is full when a pause begins therefore gets no record for that pause.

**Cost.** Two more integers for each frame in a command, and one comparison for each compiled write. A late stream leaves the compiled
path until it has been timely for 0.5 s.

**Test.** `tests/node/workers/test_lateness.py`
