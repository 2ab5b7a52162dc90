# FS4: the leader acted on old reports

**Finder.** The run with all pairs on 163 machines.

**Symptom.** Frontends queued 268 MB for the leader until `peer_too_slow` closed the connection. Running nodes were listed as lost for up to 116 s.

**Cause.** A frontend wrote every report to every planner, without flow control. Probe results use the same connection, so the ping that would have
returned a node waited behind them. A node also wrote every report to a frontend that was behind. And a node whose event loop ran 0.3 s late missed every probe.

**Fix.** A planner acknowledges reports, and a frontend keeps at most 512 KiB unacknowledged. Beyond that, each node has one waiting report, into which its next one
is merged. Origins get every second turn. A node does the same while a frontend's answer is over 1 s overdue. The worker's queue already merged.
The socket's own backlog was rejected as the signal, because the two kernels buffer several megabytes first. Sending snapshots instead of merged changes would need
no `merged_count`, but costs the overloaded planner 400 rows for each report.

A node also reports the lesser of the last two delays of its periodic timer, from 60 ms on. Its probes then wait for five such delays.
Measuring that at the frontend misses origins, whose heartbeats are not periodic.

**Cost.** Both control protocols are now version 3. A frontend sends a planner at most one window per round trip, 5 MB/s at 100 ms. The pause or isolation of a
node that was already late gets its verdict up to eight times later; a crash does not, because its connections close. The run on 163 machines was not repeated.

**Test.** `test_planner_that_is_behind_gets_one_window_of_reports_and_then_the_latest_state` and `test_node_reports_the_lag_of_its_event_loop` in
`tests/controller/test_frontend.py`, `test_reports_for_a_frontend_that_is_behind_are_merged` in `test_control_sessions.py`, and
`test_busy_nodes_that_report_their_lag_lose_nothing` in `test_saturated_nodes.py`.
