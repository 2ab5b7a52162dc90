# CC2: the restart of an event's edge gave its reservation away (partly fixed)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A refused viewer was admitted while the edge was down. The event's viewers then got 503 `capacity`.
- **Cause.** A lost edge has no branch, and an event never ends a viewer.
- **Fix.** While all of a site's confirmed edges are lost, the event also has a branch to one working edge there, which keeps the trunks. The repairs of that loss precede that branch. It precedes waiting requests and, like any branch of an event, the repairs of later faults.
- **Cost.** The event stays billed during the loss.
- **Open.** A site without a working, undrained edge, or without a path, still releases the trunks before it. Holding those requires the lost path in the saved plan, which was not attempted.
- **Test.** `test_event_has_its_capacity_after_a_restart_of_its_edge` in `tests/planning/test_event_priority.py`.
