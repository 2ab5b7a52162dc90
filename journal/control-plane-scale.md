# The control plane from 300 to 12,000 nodes

## Method

`benchmarks/control_plane.py` runs real planners and frontends against simulated nodes that use the real control client.
`docs/control-plane.md` has the figures for 304 and 1,216 nodes.

At 12,160 nodes the real planner is the bottleneck. The first epoch is planned before any demand is known, and the
incremental step that then takes in 6.4 million pairs had not returned after 150 s on 20 cores. To measure the rest, I
replaced the engine by a throwaway generator of plans of the right size: 98 MB of random routes, 182,000 links, 200
changed links per epoch, and 2% of the routes and most links per full plan. It is not in the repository.

| 12,160 nodes, generated plans, 6 frontends, 20 cores; one run each | first version, 10 s | after the changes below, 35 s |
| --- | ---: | ---: |
| start of all nodes | 97 s | 48 s |
| epochs per second; reports per second | 5.8; 11,875 | 5.2; 12,229 |
| proposal until 99% of the nodes hold an epoch: median; slowest epoch | 0.44 s; 0.68 s | 0.46 s; 1.55 s |
| pause of the leader and a frontend until 99% hold the next epoch | 0.64 s | 1.08 s |
| the same until the first epoch from the new leader's worker | 2.5 s | 3.1 s |
| leader: cores; memory | 0.56; 541 MiB | 0.70; 699 MiB |
| one frontend with 4,000 connections: cores; memory | 0.85; 3,192 MiB | 0.83; 1,665 MiB |
| mean epoch; log growth | 1.7 KiB; 10 KiB/s | 13 KiB; 70 KiB/s |

The columns are no clean comparison: the second run is long enough to include a full plan, its leader also keeps the
billing ledger, and the benchmark starts its nodes faster. Its slowest epoch misses the 1 s target. I did not identify that
epoch; the full plan is the likely one, because frontends at 0.83 cores have no reserve. More frontends were not tried.

With the same generator at 1,216 nodes the leader used 0.08 cores and 157 MiB. So 12.8 times the pairs cost it 7 times
the CPU and 3.4 times the memory (first version).

## Bottlenecks

**Frontend memory: OpenSSL's output buffer.** It keeps the size of the largest write, which was each node's snapshot.
With 500 connections and one 700 KB message on each:

| size of each write | KB per connection | CPU per message |
| --- | ---: | ---: |
| whole | 802 | 1.35 ms |
| 64 KiB | 116 | 0.94 ms |
| **16 KiB** | 72 | 1.15 ms |

An idle connection takes 51 KB. On a slow path the buffer can still grow, when the socket does not accept the slices.

**Frontend CPU: `np.unique`.** It was 9% of a frontend's profile at 1,216 nodes. On 20,000 keys its hash table takes
3.9 ms, and a sort 0.06 ms. The largest part, 37%, is the write to the socket: 22 µs per message. That is why nodes which
an epoch does not affect get it in a pass every 0.4 s, and not with each epoch.

**Handshakes: congestion collapse at a mass start.** With one connection per starting node, 12,160 nodes started in 47 s.
I then let a starting node open its second connection after 0.4 s (`control-connections.md`), and the start never
finished: it stopped at 4,404 connected nodes, with every frontend at 100% CPU and 83% of that in TLS handshakes. Each
handshake waited in the queue for longer than the node's 5 s timeout, and was repeated at once. A starting node now doubles
that timeout after a slow failure, and pauses its second connection.

The 12,160 nodes then started in 48 s. It is no general cure: with 1,216 nodes, the
planners and the frontends all on one vCPU, neither the old nor the new version started within 170 s (two runs each).

## With the real planner

The planning step that never returned is fixed; see `planning-speed.md`. The first attempts gave no result at 12,160 nodes.

| attempt | outcome |
| --- | --- |
| nodes start with their viewers; 6 cores | saturated at 9,000 nodes, with two changes of leader |
| the same on 22 cores, with 8 frontends and 6 node processes | 12,151 nodes connected. A start waits for a planned epoch, and steps took up to 30 s, so thousands of snapshots were released at once. The node processes saturated, connections timed out, and the run never recovered. |
| nodes start without viewers, 50 at a time per process; 6 cores | saturated at 3,900 nodes, by 4 epochs per second to all of them |

The last version was not run on 22 cores, because the machine was not free. Real nodes share no process, but the frontends
were at 97% of a core in that burst too. Granting an edge's start without waiting for a planning step would remove the
burst; I did not build it.

The parts, measured in one process on the epochs of curlew-10x, on a busy machine:

| for one epoch | time |
| --- | ---: |
| a replica decodes and applies it | 0.02 to 0.16 s |
| its ledger charges the previous one | 0.12 to 0.36 s |
| a frontend applies it, and encodes 3,000 nodes' updates | 0.03 to 0.14 s |
| a snapshot: 24 MB, of which one step holds the interpreter's lock for 0.18 s | 1.4 s |

The largest of these epochs changed 149,000 links. Full plans and surges change up to all 1.1 million, in 6 to 23 MB, and
were not timed. From 304 to 1,216 nodes the pairs grow 170 times, the leader's CPU 1.6 times, its memory 1.8 times, an
epoch 27 times and the log 25 times.

## The first results at 12,160 nodes

One run each. All three measure from 3 s after the first plan of all pairs, so they include the surge epochs that follow it.
The first ran on 10 saturated cores with 6 frontends for 35 s, the others on 32 idle cores with 9 frontends for 90 s.

| | before | faster epochs, changes 1 and 2 | and changes 3 to 5 |
| --- | ---: | ---: | ---: |
| first viewer until an epoch has all pairs | 60 s | 22 s | 27 s |
| epochs per second | 0.08 | 0.61 | 0.72 |
| proposal until 99% hold an epoch: median; slowest | | 0.54 s; 5.0 s | 0.40 s; 3.2 s |
| blocked join: median; slowest | | 1.3 s; 8.2 s | 0.87 s; 6.5 s |
| fault until 99% hold the next epoch; until the first planned one | no result | 0.72 s; 15 s | 0.69 s; 10 s |

I did not run the benchmark for each change alone. The evidence is from profiles, from timestamps in the processes, and from a
thread that measures how long another one holds the interpreter's lock.

| | evidence | change |
| --- | --- | --- |
| 1 | The log delivered no epoch during a snapshot's 1.4 s. | The snapshot captures the state at once, and is encoded beside later epochs. |
| 2 | A proposal returned only after the ledger's charge, 0.12 to 0.36 s. | The charge runs during the next planning step. |
| 3 | Pickling 12,000 reports held the leader's lock for 0.14 s in each step, and unpickling them was about 40% of the worker's time. | MessagePack inside the pickle; rare garbage collection in the worker; a switch interval of 0.5 ms. |
| 4 | A snapshot's MessagePack held the lock for 0.10 s. | One call per site. |
| 5 | A frontend took 0.45 s to prepare an epoch that changes all links. | It copies a node's rows only when it sends them. |
| 6 | A full plan that changed the standby plane changed 57 MB of routes, and each node receives its site's part twice. I took this for the slowest epoch's cause. | Large site updates are compressed once per site: 6.8 times smaller, at 1 ms each. |
| 7 | On saturated cores, collections of the youngest generation paused the leader for up to 0.41 s, and elections followed. | Reports are untracked, and share their empty lists. |

A fourth run had all seven changes, and measured 70 s after a pause of 60 s; `docs/control-plane.md` has its figures. Its
slowest epoch still took 2.9 s, so **change 6 did not remove that delay**, and I do not know where the time goes. The other
65 epochs took at most 0.86 s. Its median blocked join, 1.3 s, is worse than the third run's. The run includes the 20 or so large
epochs after the first full plan, which I take to be the reason.

I also let a frontend keep its directory across a snapshot with an equal topology, and took that back: a node may hold
another topology from an epoch that the snapshot skipped.

**Not fixed.** A new leader fills 2.4 GB of tables and admits every saved route, which takes 10 s. Followers would have to
run the engine too. In one saturated run the node processes delivered their demand unevenly, and one step took 64 s; an earlier
profile of such a step was mostly the rerouting of congested channels one by one.

## The first planned epoch at 1,216 nodes

`docs/control-plane.md` has the parts. A failover takes 0.7 to 0.9 s, of which the engine's start is 0.2 s, so I left it. No
kernel is loaded after `compile_kernels`, which I had suspected. A restart of all replicas is mostly imports: 1 s in the
planner, and then 2 s of CPU time in its worker. These runs had no bytecode cache for the project's own modules.

| option | result |
| --- | --- |
| **Chosen:** rare garbage collection before the worker imports numba | CPU time of the start in six alternating pairs: 2.28 and 2.16 s, 2.04 and 1.83, 1.98 and 1.67, 1.83 and 1.72, 2.04 and 1.80, 1.96 and 2.21. Memory is equal, or 37 MiB more after a compilation. The whole restart varies too much to show the gain: 4.8 and 6.1 s before, 4.2 to 5.6 s in six runs after. |
| Start the worker before the planner's imports | Not built. It gains at most 1 s with idle cores. On busy ones it delays the election, for which restarted nodes wait. |
| Replay the log faster | Not built. About 80 entries took 1.7 and 2.2 s on saturated cores, beside the worker's start. That delays the starts of nodes, and a longer log could delay the first plan. |
| Run the engine on followers | Not built. It gains at most 0.3 s at this size, and nothing after a restart. |

Three other runs had no valid total, because the benchmark's first version let the old leader save an epoch after the
fault's time. Where the leader came after 4 s, the simulated nodes logged 88 to 367 uvloop errors for TLS reads on closed
transports. I take them for replaced connections on the saturated cores, and did not trace them.

## Followers keep an engine

All figures are of curlew-10x with periodic frames, in one process on 3 busy vCPUs; no live run of that size was made.
A new engine took 13.9 s to its first encoded epoch: 3.9 s for the tables, 5.7 s to admit the saved routes, and 1.1 s to
encode the result. Admission is sequential, so tuning cannot reach 2 s. Followers cannot repeat the leader's searches either,
because those depend on its timing. They repeat its results instead (`planning/follower.py`).

| on a follower | time |
| --- | ---: |
| an epoch with 1 s of demand | 0.6 to 1.0 s |
| the same, if it also decodes the routes of channels that only gained or lost viewers | 0.9 to 1.1 s |
| an epoch that changes lanes and standby trees | 3.1 s |
| **its first encoded epoch as the leader** | **1.2 s** |

The election and the rest of a running update add to the last row. After a change of the topology, the lost set, the
directives or a standby, a follower builds a new engine 3 s later, which takes 9 to 15 s. A failover within that time is as slow
as before. The one full plan that I replayed caused such a rebuild.

**Epoch size, not fixed.** Over 65 s of demand the mean epoch is 12.9 KiB on curlew and 267 KiB on curlew-10x: 21 times, for
12.8 times the pairs. About 80% of it is link rows, and the links grow 22 times. A denser encoding would shrink both sizes and
leave the ratio.

## A new leader, live

`benchmarks.leader_failover` runs three real planners and replaces frontends and nodes by one process. From the leader's pause to the
next planned epoch:

| scenario | vCPUs | times |
| --- | ---: | --- |
| curlew | 3 | 0.51, 0.51 and 0.53 s |
| curlew-10x, demand at a quarter of its speed | 3 | 15 and 22 s, with two elections that no fault caused |
| the same | 8 | 2.1, 3.6, 1.8 and 11.4 s. The last came 15 s after such an election, and the deposed leader won. |

The target of 2 s is missed. A deposed leader discards its engine, and an election does not prefer a replica that has one; that
probably explains the 11.4 s. The other times were not traced.

The timeouts of `controller/` and `consensus/` now derive from their heartbeat intervals, in one `timing.py` each. Definitions
with a literal value fell from 62 to 18. Only the maximum backoffs (4, 8 and 10 s, now 8 s) and the batch delays (3 and 5 ms, now 4) changed.
