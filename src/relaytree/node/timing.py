"""The timeouts of forwarding and recovery, as shares of the promised recovery time, and their relations."""

from relaytree.model.sizing import REPLAY_DURATION_S

# Within this time of a fault, a heal or a request, a viewer has a live frame, an `end` record or a refusal.
RECOVERY_BOUND_S = 2.0
# Left to a busy machine and to the viewer's connection.
RESPONSE_MARGIN_S = 0.15 * RECOVERY_BOUND_S
CHECK_INTERVAL_S = RECOVERY_BOUND_S / 40

# Failure detection. See journal/silent-failures.md.

HEARTBEAT_INTERVAL_S = 2 * CHECK_INTERVAL_S
# An origin sends a keepalive on a channel that has had no frame for this long.
KEEPALIVE_INTERVAL_S = 5 * CHECK_INTERVAL_S
# The silence after which a node suspects a parent and starts repairs.
SUSPICION_TIMEOUT_S = 2 * HEARTBEAT_INTERVAL_S
# The suspicion timeout grows by the longest recent stall of the node itself, up to this much.
MAX_SUSPICION_EXTENSION_S = RECOVERY_BOUND_S / 4
# For the answer to `Subscribe`, and the silence after which a child closes the connection.
PARENT_TIMEOUT_S = RECOVERY_BOUND_S / 2
PING_INTERVAL_S = PARENT_TIMEOUT_S
# On a sparse link, pings and their answers would otherwise be a third of the messages. Its parent waits longer too.
SPARSE_PING_DELAY_S = 1.5 * PING_INTERVAL_S
# For the answer to `Prepare`, and the silence after which a parent closes the connection.
CHILD_TIMEOUT_S = PREPARE_TIMEOUT_S = 3 * PING_INTERVAL_S
# The same silence on a link with a limit of 0. A repair may wait for the release of its reservation.
UNPLANNED_CHILD_TIMEOUT_S = PING_INTERVAL_S + SUSPICION_TIMEOUT_S

# Recovery.

# A stream ends this long after the origin sent its last live data.
STALL_TIMEOUT_S = RECOVERY_BOUND_S - RESPONSE_MARGIN_S
# A path of over 400 ms or a sparse link delays a repair, so their streams end this long after a located failure.
SLOW_REPAIR_TIMEOUT_S = RECOVERY_BOUND_S - RESPONSE_MARGIN_S / 3
# A request is refused this long after it arrived. A gap marker is due this long after the start of an outage.
ADMISSION_TIMEOUT_S = OUTAGE_TIMEOUT_S = STALL_TIMEOUT_S - CHECK_INTERVAL_S
# A stream whose connection was closed by a pause of its edge ends this long after the pause, unless it has a parent.
PAUSE_RECOVERY_TIMEOUT_S = RECOVERY_BOUND_S / 5
# A stream waits for a missing frame for this long after the origin sent the last data before it.
GAP_TIMEOUT_S = STALL_TIMEOUT_S - SUSPICION_TIMEOUT_S
# The deadline of a request for those frames, from the detection of the loss.
REPAIR_DURATION_S = GAP_TIMEOUT_S - SUSPICION_TIMEOUT_S
# In this last part of that time, the epoch of a repair is overdue, and every link with capacity is asked.
PATH_SEARCH_DURATION_S = REPAIR_DURATION_S - RECOVERY_BOUND_S / 4
# How long repairs wait for the planner after a frontend's notice of a silent site. A local repair can still follow.
SITE_NOTICE_DURATION_S = RECOVERY_BOUND_S / 2
# How long a node keeps a working parent after the grant of another, and waits before it returns to its primary parent.
OVERLAP_DURATION_S = RECOVERY_BOUND_S / 4
# From its request, a resume waits this long for a failed origin's frames from nodes beside its edge's path.
FAILOVER_SEARCH_TIMEOUT_S = RECOVERY_BOUND_S / 4
# A channel stays watched this long after a refusal or an end, so that a retry continues the join or the repair.
RETRY_GRACE_S = RECOVERY_BOUND_S / 4
# The requests that one failure causes reach a link within this time. Only then may one displace a granted repair.
DISPLACEMENT_DURATION_S = SUSPICION_TIMEOUT_S
# A stream outlasts a refusal by the plan or a late path for this long, in which every node reports and a move ends.
REVOCATION_TIMEOUT_S = RECOVERY_BOUND_S
CYCLE_PROBE_INTERVAL_S = 3 * CHECK_INTERVAL_S
# A join that takes longer asks for its epoch at once. After refusals over a long path, no time would be left for one.
JOIN_REPORT_DELAY_S = CYCLE_PROBE_INTERVAL_S
MIN_RETRY_DELAY_S = 2 * CHECK_INTERVAL_S
MAX_RETRY_DELAY_S = RECOVERY_BOUND_S / 5

# Lateness without a fault. See journal/frame-age.md.

# No stream is late for longer, and a sender abandons a backlog that has been late for this long.
MAX_LATE_DURATION_S = 5 * RECOVERY_BOUND_S
LATE_STREAM_TIMEOUT_S = MAX_LATE_DURATION_S - RESPONSE_MARGIN_S
# A period of lateness ends once every frame has been timely for this long.
STABLE_DELAY_DURATION_S = RECOVERY_BOUND_S / 4
# Requests wait for the end of a period of lateness until it has lasted this long, and are then refused.
LATE_REFUSAL_DELAY_S = RECOVERY_BOUND_S / 2

# Changes of the publisher or the origin.

# A takeover waits for a keyframe that is due within this time. A replay from the previous one would take as long.
MAX_KEYFRAME_WAIT_S = RECOVERY_BOUND_S / 4
# An origin adds a longer wait in a publisher's socket to a frame's age. The estimate is uncertain by as much.
MAX_UNREAD_DURATION_S = CHECK_INTERVAL_S

# Overload. See journal/overload.md.

# A poll updates channels for this long, and leaves the others to the next poll. See journal/update-queue.md.
UPDATE_SLICE_S = 0.1 * CHECK_INTERVAL_S
# The answers to a slice's requests cost several times as much as it. Completing those repairs may take this long.
MAX_COMPLETION_SLICE_S = 0.5 * CHECK_INTERVAL_S

# A link or a process that lags by more than this takes no new load.
MAX_ADMISSION_LAG_S = CHECK_INTERVAL_S
# Above this lag, load is removed.
MAX_LAG_S = 0.06 * RECOVERY_BOUND_S
# A lag shows a queue once a second heartbeat has confirmed it.
MIN_QUEUE_DURATION_S = 1.25 * HEARTBEAT_INTERVAL_S
MIN_QUEUE_LAG_S = 0.3 * MAX_ADMISSION_LAG_S
# A queue lowers the capacity for admission once it has grown for this long.
EVIDENCE_DURATION_S = RECOVERY_BOUND_S / 5
# Load above a measured capacity must cause no queue for this long before a stream depends on it. A subscription that
# is added to such load, or is only doubtful, needs the second duration.
ADMISSION_PROBE_DURATION_S = 0.4 * RECOVERY_BOUND_S
MIN_ADMISSION_PROBE_DURATION_S = ADMISSION_PROBE_DURATION_S / 2
# A doubtful join is admitted this long after its request, unless there is evidence against it.
ADMISSION_PROBE_TIMEOUT_S = ADMISSION_TIMEOUT_S - SUSPICION_TIMEOUT_S
# From the detection of a slowdown to the repair on the route of the next epoch.
REROUTING_DURATION_S = 0.4 * RECOVERY_BOUND_S
# How long a node avoids a link that it has left, and applies a measured capacity to joins.
AVOIDANCE_DURATION_S = 5 * RECOVERY_BOUND_S

# A stalled node suspects a parent before it closes the connection.
assert SUSPICION_TIMEOUT_S + MAX_SUSPICION_EXTENSION_S < PARENT_TIMEOUT_S
# A repair can ask the second parent, and still get the frames, if the first does not answer.
assert PARENT_TIMEOUT_S < REPAIR_DURATION_S < GAP_TIMEOUT_S < STALL_TIMEOUT_S < REPLAY_DURATION_S
# A move can request what its previous parent did not deliver.
assert OVERLAP_DURATION_S <= ADMISSION_PROBE_DURATION_S < REPAIR_DURATION_S
# After a heal, a connection attempt that is under way times out and the next one succeeds.
assert PARENT_TIMEOUT_S + MAX_RETRY_DELAY_S < STALL_TIMEOUT_S
# After an overload, a request waits for one retry and for its admission probe.
assert MAX_RETRY_DELAY_S + ADMISSION_PROBE_DURATION_S < ADMISSION_TIMEOUT_S
# A lagging link is left before it seems silent.
assert MAX_ADMISSION_LAG_S < MAX_LAG_S < SUSPICION_TIMEOUT_S
