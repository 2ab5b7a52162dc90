# XE5: retries of refused viewers end admitted streams (open)

**Found by** an independent tester (a model), on real processes. A trunk into a site of 3 edges carried 7.5 Mbit/s, less than declared, and 6 channels of 1 Mbit/s. Viewers of 4 more channels joined and retried.
10 to 47 s later, 2 to 12 of the 12 admitted streams ended, in 6 of 8 runs. With only the join that fits, none did. Unlike in K2, the first joins harm nobody.

**Cause.** Not confirmed. The `end` records name links to other edges across the same trunk, so the plan probably blames the gateway and moves streams.

No fix was tried, and no deterministic test exists yet.
