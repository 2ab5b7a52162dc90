# CC2: the restart of an event's edge gave its reservation away

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A refused viewer was admitted while the edge was down. The event's viewers then got 503 `capacity`.
- **Cause.** A lost edge has no branch, and an event never ends a viewer.
- **Fix.** While all of a site's confirmed edges are lost, the event also has a branch to one working edge there, which keeps the trunks. The repairs of that loss precede that branch. It precedes waiting requests and, like any branch of an event, the repairs of later faults.
- **Cost.** The event stays billed during the loss.
- **Whole sites.** A site without a working edge or a path gets that branch in the nearest site of its last route. The plan saves those steps in
  `event_source_sites`. An edge that returns is served before waiting requests.
- **Test.** The last three in `tests/planning/test_event_priority.py`.
