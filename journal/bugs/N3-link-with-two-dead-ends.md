# N3: a link between two dead edges kept its trunk full

**Found by** an independent tester (a model).

**How it showed.** After both ends of a trunk link crashed together, the site behind the trunk got no frame.

**Cause.** A reservation fell only on the word of its sender or its receiver. The sender also had no child left to suspect it.

**Fix.** If both ends are lost while the trunk and both sites work, and a raise waits, the link is released after 0.5 s and its
bucket's refill time. A node that was only paused has then stalled for over 1 s, and closes its incoming links when it resumes.
Links of a lost site stay reserved, because its nodes may still reach each other. After a verdict, every node whose control
connections have closed is investigated at once.

**Cost.** This release rests on two verdicts instead of a confirmation. Two nodes that fail their pings and probes but still reach
each other could exceed it.

**Test.** `tests/end_to_end/test_link_with_two_dead_ends.py` and `tests/planning/test_abandoned_links.py`.

## With a lost origin

`U6-released-link-still-carries-traffic.md` kept the link if a lost origin might supply it, so the backup origin found the trunk full. A
probe's result now says whether the peer's host refused or closed the connection, and the leader probes each lost, disconnected node every
2 s until it does. Such a node supplies nothing. The same two test files cover it.

A firewall that rejects connections instead of dropping them looks like a crash. If every node of the path is silent, no fix exists: a
partition gives the leader the same evidence, its streams continue, and two copies of 4 Mbit/s exceed the test's trunk of 7.
`test_link_of_a_silent_path_yields_to_the_channel_of_another_origin` shows that case, and is expected to fail.
