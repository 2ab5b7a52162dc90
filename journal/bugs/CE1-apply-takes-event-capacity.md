# CE1: `apply` took a confirmed event's capacity and reported no loss

- **Found** from a lead of an independent tester (a model), and shown on real processes. A trunk was lowered to one copy, which a viewer used. The preview had
  no refused pair, and the event's viewers later got 503 `capacity`.
- **Cause.** Only a pair with a viewer is refused, and the estimate gave events no viewers.
- **Fix.** No plan serves both, and an event never ends a viewer, so the error was the answer and the remaining confirmation. `apply` now estimates the
  pending events with viewers, and names each confirmed edge that the change refuses. That edge becomes unconfirmed, so that it cannot later
  displace an event that the preview did not name.
- **Cost.** That of [CD3](CD3-added-edge-takes-event-capacity.md). If a confirmed edge is refused, a further estimate shows whether the change is the cause.
- **Tests.** `test_apply_names_the_confirmed_edge_that_no_longer_fits_beside_a_viewer`, `tests/controller/test_event_confirmations.py`.
