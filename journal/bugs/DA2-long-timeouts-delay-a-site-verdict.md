# DA2: the long timeouts of one node delay every verdict on its site

**Finder.** An independent tester (a model), on real processes.

**Symptom.** After six short pauses of one origin, its site was isolated. The site's other origin failed over after 1.9 s, so its streams ended.

**Cause.** Quick returns had raised the paused node's timeouts up to eightfold. A site had one investigation at a time, which awaited the pings of all its nodes.
The node could also be chosen for the second probe of a trunk, which delayed that verdict.

**Fix.** Nodes with more than twice the timeouts have their own investigation. The other one still pings them without waiting, and they are lost when that ping
expires. Probes prefer other nodes. A node that returns during an investigation is exempt from its verdict, because its results are outdated. The failover takes 0.8 s.

**Cost.** If such a node is the only other one in a site, both probes of a trunk use the same node there.

**Tests.** `test_long_*` in `tests/controller/test_verdict_deadlines.py`.
