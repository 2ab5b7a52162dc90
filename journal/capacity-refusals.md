# The plan's capacity refusal binds only new requests

**Problem.** Nodes admit a join into headroom, and the planner learns of it later. If it refused that pair meanwhile, the edge ended the stream after 2 s, unless the
planner had withdrawn the refusal (DP1, Z3). Growing demand must only ever be refused.

| option | result |
| --- | --- |
| renew the meter's timeout while a backlog drains | It removes DP1's trigger only, and hides a rising frame rate. |
| **no timer: a stream that has a receiver stays** | DP1's test on real processes passes; it had failed 5 of 6 runs. No other test of planning, forwarding or the bill model changed its result. |

The planner already adopts the real routes of such a pair, and the link's reservation cannot fall below what its sender reports. A stream still ends for capacity
after `apply`, if its own channel outgrows its path, or if a lost path leaves none with capacity. Z3 was never reproduced; the timer that ended its stream no longer exists.
