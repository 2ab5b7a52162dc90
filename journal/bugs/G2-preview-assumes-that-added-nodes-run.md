# G2: the preview assumed that added nodes run

**Found by** an independent tester (a model), on real processes.

**Symptom.** One `apply` replaced a trunk by a path through a new site, and another renamed an origin at its address. Both previews
named no viewer, and every stream ended.

**Cause.** The estimate used the added nodes at once. They start only after the `apply`, which issues their certificates.

**Fix.** A second estimate has the added nodes lost, and its refusals count as ended too. The bill is still that with all nodes.

**Cost.** One more short estimate if nodes are added. It can name a stream that survives: behind a removed relay that still runs, or
behind a node that is added again while it runs.

**Test.** tests/controller/test_ended_pairs.py.
