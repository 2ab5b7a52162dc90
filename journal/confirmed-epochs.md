# A leader confirms the epoch before a 401 or 404

**Problem.** Clients do not retry these answers, but a node gave them from a stale epoch: in the first 1.2 s of an isolation and just after a heal (DD3),
and throughout a partition that included an origin. A pause detector, a probe of the node's sources and two timers guessed whether the epoch was current.
A heal also ended a publisher that had begun before its token's revocation (DH2), because epochs dropped the time of the revocation.

| option | result |
| --- | --- |
| Delete only the probe | Fixes the partition, but not the start of an isolation. |
| A lease from the leader | Not built: a rotation would have to wait for every lease to expire. |
| Reuse `StartRequest` | Not built: each request saves an epoch, so invalid tokens would fill the log. |
| **A read that a majority confirms** | Chosen. It needs no clock and saves nothing. |

A node has one request in flight, a frontend adds the requests to its next message, and the leader runs one read for each frontend at a time.
So a flood costs one message per node and round trip. Only the node retries; frontends and planners keep no unanswered request.

If the confirmed epoch is newer, the request is evaluated again instead of getting 503, because ffmpeg does not retry.

**Revocation times.** The latest eight ended `publish` and `key` credentials stay in the epoch with `has_ended`. A separate list would have needed its own merging,
signature and storage. The flag also binds a node whose clock is behind, and is omitted when unset, so earlier files and signatures are unchanged.

**Costs.** A 401 or 404 takes a round trip to the leader and one to its majority. In a planner outage a wrong token gets 503 after 1 s.

**Planners and frontends** use the same read. Without it, an isolated follower, former leader or frontend answered 20 of 20 requests with a new `admin`
token with 401, and so did a planner of a working cluster once, directly after a rotation.
