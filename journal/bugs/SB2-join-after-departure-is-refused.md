# SB2: a join after a departure was refused on a full trunk

**Found by** an independent tester (a model), in [the delivery of epochs](../epoch-delivery.md). With over 128 nodes and a full trunk of 65 ms, a viewer left, and another requested a channel of the same rate.
13 of 72 requests got 503 `capacity`, against 3 of 48 at 58d72207. That breaks DELAY-5.

**Cause.** Such a join needs the departure's report, an epoch that lowers the limit, the sender's confirmation and an epoch with the raise. That takes about 1.1 s of the 1.65 s that a request waits, also in a small network.
A trace on virtual time showed that confirmations were prompt, and that two other steps had become slower.

1. A departure has no report of its own. The confirmation of the join's first epoch used to carry it. With deferred confirmations it waited for the periodic report, up to 1 s.
2. The primary frontend is a random one. One origin adopted an epoch after 284 ms, and the other after 154 ms. With two equal frontends, the shorter path had decided.

**Options**, on virtual time: 80 such joins, 8 nodes with the threshold at 0, one run each. The times are those of the served requests, to their first frame.

| variant | refusals | 90th percentile, s |
| --- | --- | --- |
| the rules of a small network | 2 | 1.42 |
| the bug | 9 | 1.44 |
| every node confirms while a raise waits or a pair is refused | 9 | 1.44 |
| no secondary frontend | 3 | 1.53 |
| every departure is reported at once | 0 | 1.32 |
| both of the last two | 0 | 1.14 |

So asking for reports once a pair is blocked did not help, and the report must precede the join. Choosing the nearest frontend as the primary one was not tried: it would unbalance the frontends.

**Fix.** Both changes, with bounds, and only in large networks.

- An edge reports the departure of a channel's last viewer at once, at most once a second. With only this, the tester's script still had 7 refusals in 72 requests.
- While an epoch names confirming nodes, and in the next epoch, a secondary frontend sends at once to the nodes that wait, if it has at most 16.

With both, the script had 1 refusal in 144 requests, in six runs on a busy machine. In two of them, a refusal ended the script's setup at two channels, so their trunk was not full. The other four had 1 in 96.

**Cost.** At most one more report a second from each edge, to its primary frontend, and 16 more updates an epoch from each frontend. With 1,216 nodes, that is up to 400 reports a second at a frontend,
or 0.05 to 0.1 core at the known cost of a report. It was not measured at that size.

**Still open.** The steps still take most of the timeout. An edge's second departure within a second waits as before, and so do the copies for over 16 nodes. No test shows the remaining refusals.

The script's setup, whose joins follow each other without any departure, ended in a refusal before the fifth channel in 7 of 17 runs with the fix, 6 of 20 without it, and 1 of 5 at 58d72207.
Most of those refusals were timeouts. They were not traced.

**Tests.** `test_edge_of_a_large_network_reports_one_departure_per_report_interval_at_once` in `tests/node/core/test_sparse_links.py`, and
`test_secondary_frontend_sends_the_epochs_of_an_awaited_release_at_once_to_few_nodes` in `tests/controller/test_epoch_delivery.py`.
