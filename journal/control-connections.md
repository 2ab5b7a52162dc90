# Two frontends per node, and reports to every replica

## Problem

After the loss of a site that holds the leader and a frontend, every reachable edge must be live within 2 s, and edges
give up at 1.8 s. In the first design a node has one frontend, and frontends report to the leader only. These steps then
follow each other (estimates): the node notices the silent frontend (0.5 s), opens a TLS connection to another (0.1 s, or
seconds when 4,000 nodes do so together), the frontends resend 6.4 million pairs to the new leader, and only then can the
leader probe (0.4 s), plan and distribute.

## Options

Only the last was built; the others were rejected by arithmetic, with the measured 22 µs per message sent.

| option | cost | why not |
| --- | --- | --- |
| one connection, heartbeats every 100 ms | 120,000 messages/s each way at 12,000 nodes: over 5 cores in the frontends | too expensive, and a handshake storm follows |
| one connection, a timeout on urgent reports only | none | the *new parent* needs the repair epoch too, and has nothing to report |
| a standby connection that the leader activates | small | misses a cut between the node and its frontend |
| **two active connections** | every report and update twice | |

Two active connections need no timeout on the critical path at all. Two properties make the duplicates harmless:

- An update *sets* every key that changed after its base epoch, so it is valid for any later epoch that the node holds.
- Reports are numbered by (first adopted epoch, sequence). Each frontend's stream starts with a snapshot and has no
  hole, so a replica takes each number from the stream that is first. The random incarnation could not order two
  processes of one node; their first epochs do, because each start waits for a new epoch.

Frontends send reports to all replicas for the same reason. A follower pays for decoding them, and a new leader has
nothing to collect. It first saves an epoch that changes nothing, without its worker: 0.10 s after a SIGKILL of the
leader and 0.43 to 0.61 s after its isolation (curlew-24).

A majority-confirmed read would also do for a node's start. A new epoch was chosen because origins need one anyway and
because it orders the reports. Ungrouped, the start of 1,216 nodes saved 595 epochs; frontends now group their
requests for 0.15 s.

## What went wrong

**Two different sites are not enough.** A node in Houston had frontends in Houston and Dallas, and the leader was in
Dallas. One cut of Dallas/Houston broke both paths: node to frontend on one, frontend to leader on the other. Four healthy
nodes were declared lost three times in 1.2 s. If both frontends are outside the node's own site, the two paths share no
trunk wherever the leader is. A node that had to fall back to its own site tries the others again after 5 s.

**Fixed short timeouts collapse under overload.** With a 0.6 s response timeout, an overloaded curlew-300 run turned into
a reconnection storm: nodes spent 15% of their time in TLS handshakes. I had expected that keeping long timeouts on one of
the two connections would prevent it. It guarantees progress, but does not limit the load. The timeout now grows by four
times the recent response time. A partition yields no responses, so it keeps the short timeout. My first version measured
the silence between messages; a test showed that this stays small while pipelined requests wait for a second. It now
measures each request.

**Demand must precede blocked channels.** The worker gave the engine a report first and its viewer counts afterwards. The
engine ignores a blocked channel without demand, so the join waited for the next demand epoch, up to 1 s. No promise
broke, which is why no test failed; the benchmark found it by counting no epoch with the cause `blocked`.

**A starting node had one connection**, to save a second snapshot. In 2 of 30 random fault schedules that frontend was
paused or cut off, and the node waited 5 s although a majority was reachable. It now opens the second after 0.4 s. A node
that restarted together with all planners also waited 2.5 s for the leader's worker; the main process now saves start
epochs itself until a worker is ready.

**Epoch storms.** After the loss of a 114-edge site on many machines, requests for replay rate caused 25 epochs a second
for 4 s, while the nodes were busiest. The leader now saves one per 0.15 s after a burst of four, except to repair a new
loss. `many-machines.md` has the later runs.

**The planner's main process imported numba**, through the worker's module. On 2 busy cores a restarted replica needed
2.7 s before it could vote, and a trunk cut in that time left no majority. Only the worker imports it now.
