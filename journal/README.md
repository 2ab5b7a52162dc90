# Journal

Each file records one design decision: the problem, the options that were tried with their numbers, and the choice. It describes the code
at that time, so a later entry can replace its mechanism or its figures. The [manual](../README.md#documentation) describes the present.

## Trees and the bill

- [Tree search](tree-search.md)
- [Lanes](lanes.md)
- [Relay placement](relay-placement.md)
- [Spreading relay and standby work](relay-cpu-spread.md)
- [Tight networks](congestion.md)
- [A first plan on a tight backbone](tight-backbones.md)
- [Priority in the planner](priority-in-the-planner.md)
- [Admitted pairs come first](admission-order.md)
- [Lowering the bill of real video](bill-levers.md)
- [The bill of a running cluster](bill-drift.md)
- [Minimum descriptors](minimum-descriptors.md)
- [Leases](leases.md)
- [Baselines that are hard to beat](baselines.md)
- [Planning at ten times the size](planning-speed.md)
- [The plan format, and switching to a standby plane](plan-format-and-recovery-mode.md)
- [Counting viewers, ingest and TLS in the planner](node-cpu-model.md)

## Reservations and headroom

- [Link sizing](link-sizing.md)
- [Envelopes for real streams](envelopes.md)
- [Metering and policing publishers](publisher-policing.md)
- [A descriptor rises after its reservations](descriptor-raises.md)
- [Floors for correlated channels](link-floors.md)
- [Floors that do not fit](measured-loads.md)
- [Delay with aligned keyframes, and on busy hosts](aligned-keyframes.md)
- [Classes of link rate](rate-classes.md)
- [The standby plane and headroom](standby-plane.md)
- [The price of join headroom](join-headroom.md)
- [Joins and the failure spare](join-limit.md)
- [Which forecast earns its place](forecast.md)
- [A site that heals without planners](heal-routes.md)
- [Repairs after a planner outage](repairs-after-an-outage.md)
- [Link rate for replays, on demand](replay-rate-on-demand.md)
- [A running stream's backlog gets free capacity](backlog-rate.md)

## Forwarding and repair

- [The forwarding protocol: one reconciliation function, and what the simulation found](forwarding-protocol.md)
- [Layers, and one owner for each part of a channel's state](state-owners.md)
- [Moves end by acknowledgement](moves-by-acknowledgement.md)
- [Cold links: padding against TCP's slow start](cold-links.md)
- [Detecting a paused or isolated parent](silent-failures.md)
- [Which missing frames a node waits for](missing-frames.md)
- [Repairs after the loss of a relay or a site](repair-order.md)
- [Fragments that relays forward at once](fragments.md)
- [One frame age](frame-age.md)
- [When a viewer gets a gap, an end or a refusal](viewer-deadlines.md)
- [A backlog on a link without spare](standing-backlog.md)
- [Backup origins and encoders](origin-failover.md)
- [A change of origin without an epoch in its pause](origin-switchover.md)

## Overload

- [Overload removes work](overload.md)
- [One shortage rule](shortage-rule.md)
- [Only a bottleneck ends streams](shortage-evidence.md)
- [A busy relay keeps forwarding](update-queue.md)
- [What a join, a repair and a move cost between nodes](subscription-costs.md)
- [Admission by declared capacity and lasting evidence](admission-by-lasting-evidence.md)
- [The plan's capacity refusal binds only new requests](capacity-refusals.md)
- [Admission on a host that is short of CPU time](cpu-admission.md)
- [Refusing viewers that an edge cannot serve](viewer-capacity.md)
- [A full edge under a burst of resumes](full-edge-bursts.md)

## CPU time

- [The node's hot path](node-hot-path.md)
- [Compiling the steady path](compiled-forwarding.md)
- [Link state in compiled code, and what was left of the prototype's factor](compiled-link-state.md)
- [Output without a copy, and pacing](zero-copy-output.md)
- [The cost of TLS](tls-records.md)
- [When a node wakes up](tick-batching.md)
- [What a lightly loaded node costs](idle-nodes.md)
- [The whole network on one host](whole-network-cpu.md)
- [The steady CPU time of an edge](steady-polls.md)
- [Repairs after the loss of a large site](site-loss-repair.md)
- [The CPU time of ingest](ingest-cpu.md)
- [The viewers' hot path](viewer-hot-path.md)
- [Writing to 2,100 viewers without delaying overlay children](viewer-output.md)
- [Viewer workers](viewer-workers.md)
- [A burst of requests beside forwarding](viewer-requests.md)
- [What a join costs its edge](join-costs.md)

## Planners and epochs

- [The epoch log](epoch-log.md)
- [One schedule for epochs](epoch-schedule.md)
- [The time from a report to its epoch](epoch-latency.md)
- [Epochs and confirmations only where something waits](epoch-delivery.md)
- [A leader confirms the epoch before a 401 or 404](confirmed-epochs.md)
- [Deciding what is lost](failure-detection.md)
- [Verdicts on a contended host, and beside a second fault](overlapping-verdicts.md)
- [Two frontends per node, and reports to every replica](control-connections.md)
- [Control connections through a neighbor](control-tunnels.md)
- [The control plane from 300 to 12,000 nodes](control-plane-scale.md)
- [The growth of a planner's memory](planner-memory.md)

## Ingest, HLS and steering

- [Cutting MPEG-TS into frames](mpeg-ts-ingest.md)
- [UDP and RTP ingest](datagram-ingest.md)
- [The SRT library](srt-library.md)
- [Channel health](channel-health.md)
- [Ordinary players and encoders](ordinary-players-and-encoders.md)
- [Who numbers HLS segments, and how the numbers travel](hls-numbering.md)
- [How an edge answers HLS requests](hls-serving.md)
- [The history of a cold edge](hls-cold-start.md)
- [Latency and failover in hls.js](hls-failover.md)
- [Fragmented MP4 at the edge](hls-fmp4.md)
- [Redirects without a planner](steering-redirects.md)
- [The edges of steered viewers](viewer-edges.md)
- [Steering compares redirects with arrivals](unreachable-edges.md)

## Operation and security

- [Operator calls](operator-calls.md)
- [Operator answers that were wrong](operator-truth.md)
- [The overall state follows one saved table of problems](problem-table.md)
- [The timeline](timeline.md)
- [Dashboard and reports: panels rendered on the server](dashboard.md)
- [Signed tokens and rotation](credentials.md)
- [A revocation is a version, not a list](revocation.md)
- [Budgets for unauthenticated input](input-limits.md)
- [Floods of connections](connection-floods.md)
- [Which exceptions stop a node](failure-policy.md)
- [Probes and requests between nodes are sealed](peer-encryption.md)
- [What the code assumes about its platform](platform-assumptions.md)
- [A new user's trial, and the code's assumptions about its platform](new-user-trial.md)

## Testing and measurement

- [Decisions measured before the first commit](00-inherited-measurements.md)
- [The baseline](baseline.md)
- [The promise checker and the load that feeds it](promise-checker.md)
- [Excuses that hid broken promises](strict-checker.md)
- [Independent check of the promises](independent-check.md)
- [The final check of the promises](final-promise-check.md)
- [The whole system on virtual time](virtual-time.md)
- [The causes of failed seeds](failed-seeds.md)
- [The simulator](simulator.md)
- [The local cluster: supervisor, link emulator and CPU sharing](local-cluster.md)
- [The test bed with 1,216 nodes](testbed-at-scale.md)
- [Video in the test bed](video-generators.md)
- [Random faults on real processes](random-faults.md)
- [What the first live runs of curlew-300 found](first-live-runs.md)
- [The cluster on many machines](many-machines.md)
- [The whole network on many machines](whole-network-on-many-machines.md)
- [Where the time goes at full size](where-the-time-goes.md), and [after the last fixes](last-full-size-run.md)

## Bugs

[bugs/](bugs/) has one file for each analysed bug, with its cause, the fixes that were tried and their cost. Most names begin with the bug's ID,
which the [known issues](../docs/known-issues.md) and the tests' `xfail` reasons use too.
