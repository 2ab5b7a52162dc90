# AD9: the timeline's filters omit upstream causes (also AD8)

Found by an independent tester (a model).

**Symptom.** A search for an edge omitted its lost origin and the missing publisher. One for a metro omitted the `apply` of an upstream node. The dashboard's edge did not select the timeline.

**Cause.** An entry with nodes matched only those nodes, and a changed node had only its own site.

**Fix.** Only effects, such as delay and refusals, are limited to their nodes. Any other entry matches each edge of its sites. A changed node has the sites behind it, and an origin all.

**Cost.** A search for an edge also shows the loss or drain of its neighbours, which may have been its relays. Changes that an earlier release has stored keep their scope.

**Test.** `tests/controller/test_timeline_selection.py`
