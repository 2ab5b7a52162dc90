# The first stream of an idle edge ended as if the edge had been paused

**Found by** a developer (a model), in a run of eight edges: each ended exactly one stream during the cold start, with "the edge was paused for over 1.5 s". It was in no release.

**Cause.** A worker takes a long interval between two readings of its clock for a pause, and ends the streams whose output is older. Without connections it reads no clock.
The command that passed it a new socket used to end that interval. Once the local worker took its sockets by a call, the first reading followed the first stream's cached frames.

**Fix.** A worker reads the clock when it adopts a connection. **Cost.** One call for each connection.

**Test.** `tests/node/workers/test_idle_worker.py`
