"""The timeouts of planners and frontends, derived from the intervals of their protocols, and their relations."""

from relaytree.consensus.timing import ELECTION_TIMEOUT_S, MAX_ELECTION_JITTER_S, QUORUM_TIMEOUT_S
from relaytree.model.control_messages import PLANNER_HEARTBEAT_INTERVAL_S, REPORT_INTERVAL_S

TICK_INTERVAL_S = PLANNER_HEARTBEAT_INTERVAL_S / 4
# A longer time between two readings of a `StallAwareClock` is a stall.
MAX_CLOCK_STEP_S = 2.4 * TICK_INTERVAL_S
# The messages of one event, which come from several nodes or frontends, share a batch or a planning step this long.
BATCH_DELAY_S = TICK_INTERVAL_S / 6

# A replica whose planning worker has made no progress for the first time cannot lead. After the second it replaces it.
WORKER_STALL_TIMEOUT_S = ELECTION_TIMEOUT_S
WORKER_KILL_TIMEOUT_S = 10 * WORKER_STALL_TIMEOUT_S
# It also replaces one whose call exceeds this CPU time, plus the second value for each (channel, node) route. That is
# over ten times the longest measured step, and doubles with each such replacement.
WORKER_CPU_LIMIT_S, WORKER_CPU_LIMIT_PER_ROUTE_S = 30.0, 50e-6

# Between a frontend and a planner.

# No probe waits for a frontend that has been silent for this long.
FRONTEND_SILENCE_TIMEOUT_S = 4 * PLANNER_HEARTBEAT_INTERVAL_S
LEADER_SILENCE_TIMEOUT_S = ELECTION_TIMEOUT_S + PLANNER_HEARTBEAT_INTERVAL_S
PLANNER_CONNECT_TIMEOUT_S = 3 * LEADER_SILENCE_TIMEOUT_S
PLANNER_SILENCE_TIMEOUT_S = PLANNER_CONNECT_TIMEOUT_S + LEADER_SILENCE_TIMEOUT_S
# While many nodes start, this many seconds of one frontend's requests share an epoch.
START_GRANT_INTERVAL_S = 1.5 * PLANNER_HEARTBEAT_INTERVAL_S
# A start that waits this long for a planning step gets the latest saved epoch instead, confirmed by a majority.
START_PLANNING_TIMEOUT_S = LEADER_SILENCE_TIMEOUT_S
# A frontend that has missed a heartbeat of the leader takes the saved epochs from the followers.
FOLLOWER_FALLBACK_TIMEOUT_S = 1.5 * PLANNER_HEARTBEAT_INTERVAL_S

# Failure detection. See journal/failure-detection.md.

# A busy node answers within this time, plus the round trips. It also bounds the round trip that a frontend adds.
PING_TIMEOUT_S = 0.3
DATA_PROBE_TIMEOUT_S = PING_TIMEOUT_S + 2 * TICK_INTERVAL_S
SITE_PING_DELAY_S = PING_TIMEOUT_S / 4  # The time for a suspect's answer before the rest of its site is pinged.
# After this time, a probe round with enough failed probes awaits no others. Later, a failover would end its streams.
SLOW_PROBER_TIMEOUT_S = 1.5 * DATA_PROBE_TIMEOUT_S
# The interval of return probes. A probe round that lasts longer will probably end in a verdict.
SCAN_INTERVAL_S = 4 * TICK_INTERVAL_S
PROBE_ROUND_INTERVAL_S = 2.5 * SCAN_INTERVAL_S  # Between the starts of two probe rounds of one site.
DISPROVED_SUSPICION_INTERVAL_S = (
    4 * PROBE_ROUND_INTERVAL_S
)  # From a successful probe of a lasting suspicion to the next.
RETURN_HOLD_S = 2 * SCAN_INTERVAL_S  # Probes that start this soon after a trunk's return cannot make it lost again.
SITE_RETURN_TIMEOUT_S = 2 * PROBE_ROUND_INTERVAL_S  # The first edge of a large lost site awaits the others this long.
QUICK_RETURN_DURATION_S = 3 * PROBE_ROUND_INTERVAL_S  # A return within this time of its verdict means overload.
TIMEOUT_SCALE_HALF_LIFE_S = 40 * PROBE_ROUND_INTERVAL_S
# No child reports the cut of an idle trunk, so each trunk is probed at this interval.
TRUNK_CHECK_INTERVAL_S = REPORT_INTERVAL_S
# No stream waits for that probe, and a trunk whose queue still lets live frames pass must not fail it.
TRUNK_CHECK_TIMEOUT_S = 3 * DATA_PROBE_TIMEOUT_S
CRASH_CHECK_INTERVAL_S = 2 * REPORT_INTERVAL_S  # Between the probes of a lost node that has no control connection.
# A node without a control connection for this long is probed even if no child suspects it.
DISCONNECTION_TIMEOUT_S = 1.5 * REPORT_INTERVAL_S
# The same for a node that never connected. It is long so that a starting cluster is planned as a whole.
FIRST_CONNECTION_TIMEOUT_S = 60.0
# A follower probes while its leader has been silent for a time in this range.
MIN_LEADER_SILENCE_S, MAX_LEADER_SILENCE_S = ELECTION_TIMEOUT_S / 2, QUORUM_TIMEOUT_S
# A frontend is cut off from the leader if a follower still hears that one, this long after the frontend last did.
CUT_OFF_TIMEOUT_S = MIN_LEADER_SILENCE_S + 1.5 * PLANNER_HEARTBEAT_INTERVAL_S

# An ordinary election ends before nodes are told that there is no leader, which would make them reconnect.
assert ELECTION_TIMEOUT_S + MAX_ELECTION_JITTER_S < LEADER_SILENCE_TIMEOUT_S
# A follower's probe round completes within its range.
assert MIN_LEADER_SILENCE_S + SITE_PING_DELAY_S + 2 * PING_TIMEOUT_S < MAX_LEADER_SILENCE_S
