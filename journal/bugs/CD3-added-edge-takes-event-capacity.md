# CD3: an edge that `apply` added to one event took the capacity of another

- **Found by** an independent tester (a model), on real processes. With an origin's egress for three copies, a new site's idle edge joined an earlier event,
  and the confirmed edge of a later one got only 503 `capacity`.
- **Cause.** A new edge counted as confirmed without an estimate, and among confirmed edges the earliest event is first.
- **Fix.** It joins as unconfirmed. `apply` then estimates all pending events, and confirms the edges that fit beside the confirmed ones.
- **Rejected.** Leaving every new edge unconfirmed: a later `event add` would ignore it, and could take its capacity.
- **Cost.** While events are pending, `apply` runs a third estimate process, and `apply` and `event add` wait for each other's estimates.
- **Tests.** `tests/controller/test_event_confirmations.py`, `test_added_edge_is_unconfirmed_without_an_estimate`.
