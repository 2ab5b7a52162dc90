# LM3: one lost proxy ended other viewers (fixed)

**Found by:** an independent tester (a model).

**Symptom:** A proxy with 22% of an edge's 890 streams lost its network. Other viewers got 97 ends, 234 refusals and 97 gaps.

**Cause:** Three faults, each of which is enough in some case.

1. Each worker sampled 16 sockets, and the samples were added without weights. The proxy's burst had filled three small workers, so 22% read as 60%.
2. Sixteen samples are too few. In one worker with 28% of its streams congested, the smoothed share reached 39%.
3. The edge ended its newest streams, congested or not.

**Fix:** A worker that finds over 2 of its 16 samples congested reads all of its sockets, and reports their ids and its stream count. So the share is
exact or too low, and a worker with 35% is missed in one report of 22. The share is also at most that among the streams of all but the most congested client address,
if 32 such streams exist. A proxy of any size then affects only itself. Only streams that are congested or still starting are ended, and HLS sessions, which have no socket of their own.
The same case now has no end, no refusal and no gap.

Weights alone were rejected, because they leave the second fault. Reading every socket in every report would cost each edge CPU time without any congestion.

**Cost:** One system call for each stream and report while over an eighth of a worker's streams are congested. A worker with under 32 streams now reads up to 16 sockets too.
If one proxy's own network is too slow, the edge keeps admitting that proxy's requests, unless the proxy is nearly its only client. Several addresses that together have over 30% still cause refusals.

**Test:** `tests/node/output/test_lost_proxy.py`
