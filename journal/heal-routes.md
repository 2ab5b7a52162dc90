# A site that heals without planners

## Problem

A lost site's edges got default routes through its standbys, with headroom for their last channels. A curlew site needs more than its
standbys' egress. After a heal without an epoch, sites of 112, 22 and 8 edges got 15%, 33% and 88% of their pairs.

## Options

`python -m benchmarks.heal_bills curlew [--frame-traces DIRECTORY]` replays the joins on the plan 9 s after the loss.

| routes of a lost site | 22 edges, traces | 112 edges, traces | periodic, both | bill during the loss |
| --- | ---: | ---: | ---: | ---: |
| its last primary routes | 99.56% | 99.99% | 100% | +4% to +9% |

That run limited the headroom to 90% of a resource; the limit is now 95%. I first retained the routes of every site. In small networks
that replaced one shared standby link by several thin ones without idle rate for a resume, so only a site with more than 40% of one
edge's egress keeps them. Two attempts to help such a resume changed nothing in the tests and were removed: three times the rate on thin
links, and refusing a replay that had delivered less than half of its frames after 1 s.

With lanes, the failure spare nearly fills the standbys, and curlew's busiest edge alone got only 60% of its pairs through them. A lost
edge's headroom therefore follows its lanes.

## The planner's estimates of temporary rate

The resume headroom and the doubled rate after a repair are deleted, because nodes request that rate. Two seconds after the loss of
curlew's largest site, the bill was 56% higher with them, and is 4% higher without (periodic frames).

The extra rate on the path of a blocked or detoured pair stays. It covers subscriptions that race with an epoch, and a node cannot
request it: it does not know whether the plan contains the pair that it refuses, and growing demand must not raise a reservation.

## The resume headroom is back

A node cannot request rate without a planner. Without the headroom, 77 of 80 resumes after a partition of 2 s were refused; with it,
all get every frame. It covers a whole replay buffer for 3 s after the loss, and then a start at a keyframe. On curlew-24 the bill of
those 3 s peaks at a median of 1.2 times for a lost relay, and 1.7 to 2.4 times for one of its four sites (worst 5.1).
