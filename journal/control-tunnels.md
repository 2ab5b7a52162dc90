# Control connections through a neighbor

## Problem

Cuts of the trunks to the frontends' sites left a site without epochs, although another trunk had capacity. Its streams ended,
which promise 1 forbids, and the checker had been given an excuse for it.

## Options

| option | outcome |
| --- | --- |
| A standing tunnel for every node | Not built. It adds half again to the frontends' connections, and can fail with the same cut. |
| A tunnel as soon as one of the two connections fails | Not built. The loss of one frontend would make two thirds of the nodes shake hands at once. |
| Neighbors pass on epochs and reports | Not built. Epochs would need signatures, and nodes each other's parts. |
| The neighbor's HTTP port as a proxy | Not built. It may be public, and the test bed's partitions do not apply to it. |
| **A tunnel on demand, through the neighbor's data address** | TLS is between the node and the frontend. The request names no address. |

A neighbor offers a tunnel only after a frontend has answered its own heartbeat. An overloaded frontend answers the asking
node first, which then withdraws. So the request can start after 0.1 s of silence, where a reconnection waits 0.5 s.

The emulator recognizes a management connection by its first four bytes, and does not count it as an overlay link.

## What each step gained

The small test scenario (21 processes, 3 cores). "Two cuts" separates Houston from both other frontends at once. "Seed 1" is the
random schedule in which a third cut breaks the tunnels 0.6 s after they open.

| version | two cuts: longest stall | seed 1 |
| --- | --- | --- |
| one tunnel, replaced after a timeout of 0.5 s; the leader probes each trunk when it is suspected | 1.48 s: the first repair used the second cut trunk | |
| the node starts its probes while it waits for the tunnel | at most 0.1 s less, because the second pair's probe starts later; removed | |
| a tunnel makes the leader probe all trunks to frontends' sites | 1.46 s, and `end` in both runs whose leader was in Houston | 1 of 3 passed |
| the three changes below | 0.83 to 1.02 s, also with the leader in Houston | 3 of 3 passed |

- The node itself pings its neighbors in the frontends' sites. A site where both they and the frontend are silent is reported as
  cut, and the leader believes that at once. A slow frontend alone must not suffice, or its site would lose all its trunks.
- Another tunnel opens when the first has been silent for 0.1 s. A frontend in the node's own site no longer cancels a tunnel,
  because it reports a deposed leader for up to 1 s.
- In seed 1 the origin and then a whole site were declared lost: their pings and their one witness were behind cuts. A silent
  suspect now gets three more witnesses, for which nothing waits. Origins send heartbeats at 10 Hz, because no suspicion
  makes them test their connections.

With two such clusters on the 3 cores the stalls were 0.90 to 1.57 s, and 1 run of 8, whose nodes waited for a CPU for 39% of
the time, ended 6 streams.

A node that restarts behind the cuts uses the neighbors that `init` or `apply` wrote to its `process.json`. Its tunnel opened
0.6 s after its start.

## A request storm

The first version asked for a tunnel whenever no frontend had a leader and one of the two connections was not open. In an outage
of all planners every node tries its third frontend, and so asked 18 neighbors again and again. On 300 nodes their CPU rose from 8.5
to 22 cores, which made three runs invalid. No test on 21 processes had shown it. A request now needs a failed or silent
connection, and a node that one frontend still answers asks one neighbor only.
