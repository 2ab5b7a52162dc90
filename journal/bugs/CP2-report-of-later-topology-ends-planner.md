# CP2: a report of a later topology ended a planner at every start

**Finder.** An independent tester (a model).

**Symptom.** After a restart of all planners 4 s apart, each exited with `IndexError` about 1 s after its start, so no majority ever formed.

**Cause.** A recovering replica holds its snapshot's topology, while the frontends validate reports against the latest one. The health check looked
up a node that a later `apply` had added. Any exception of that check ended the process. A follower with a full disk was in the same position.

**Fix.** A frontend names the epoch of the topology against which it validated its reports. A replica that has not saved that epoch keeps the
reports, but shows them neither to its health checks nor to its worker. A follower's engine gets no report together with a new topology, and the failure
detector drops its probes when a lost topology is replaced. Range checks at each use were the earlier approach; one was missing. Deferring the reports would
have released 12,000 of them in one step of the event loop, just at an election.

Tasks that only observe (health, dashboard, demand samples, the timeline's compression, the worker's monitor) now log an exception and start again.
An exception in the log, the planning loop or the detector still ends the process. 27,000 random reports with extreme values that pass the frontend's
validation raised nothing in the engine or the health checks.

**Cost.** One field in the protocol between frontends and planners. A replica that is behind an `apply` lists no problem that rests on reports.

**Test.** `tests/controller/test_reports_of_later_topology.py`.
