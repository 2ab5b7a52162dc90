"""The timeouts of the epoch log, as multiples of its heartbeat interval, and their relations."""

TICK_INTERVAL_S = 0.05  # The leader sends a heartbeat in each tick.

ELECTION_TIMEOUT_S = 8 * TICK_INTERVAL_S
MAX_ELECTION_JITTER_S = KEEPALIVE_INTERVAL_S = 1.5 * TICK_INTERVAL_S
# A replica whose application is not ready stands this much later, so that a ready one wins.
UNREADY_ELECTION_DELAY_S = 4 * MAX_ELECTION_JITTER_S
# A replica whose application has not been ready since its start keeps leading for this long.
APPLICATION_START_TIMEOUT_S = 25 * ELECTION_TIMEOUT_S
# A leader that hears from no majority for this long resigns.
QUORUM_TIMEOUT_S = 2.5 * ELECTION_TIMEOUT_S
MAX_RETRY_DELAY_S = QUORUM_TIMEOUT_S / 4
# A disk is stalled once a write has taken the first time. An idle replica tests its disk at the second interval.
DISK_STALL_TIMEOUT_S = 2 * QUORUM_TIMEOUT_S
DISK_TEST_INTERVAL_S = 5 * QUORUM_TIMEOUT_S

# A transfer, a log fetch or a tunnel is tried again after this time, and a ballot after the next. Both then double.
FIRST_RETRANSMISSION_TIMEOUT_S = QUORUM_TIMEOUT_S / 2
FIRST_PREPARE_TIMEOUT_S = 1.5 * ELECTION_TIMEOUT_S
MAX_BACKOFF_S = 16 * FIRST_RETRANSMISSION_TIMEOUT_S

RECONNECT_DELAY_S = 2 * TICK_INTERVAL_S
CONNECT_TIMEOUT_S = 2 * QUORUM_TIMEOUT_S
# After a long partition TCP's retransmission backoff would delay the heal, so a silent peer gets a new connection.
SILENCE_TIMEOUT_S = round(CONNECT_TIMEOUT_S + QUORUM_TIMEOUT_S)
# A route is avoided once another one's last keepalive is this much newer.
MAX_ROUTE_LAG_S = 2 * KEEPALIVE_INTERVAL_S
# Entries outlive their snapshot by this long, so that a follower that reconnects needs no snapshot.
COMPACTION_DELAY_S = CONNECT_TIMEOUT_S

# A cut trunk moves the heartbeats to a tunnel before it causes an election.
assert MAX_ROUTE_LAG_S + KEEPALIVE_INTERVAL_S + TICK_INTERVAL_S < ELECTION_TIMEOUT_S
