# G10: replacement of hung planner

- **Found by** an independent tester (a model).
- **Symptom.** After `replace` of a paused planner, the new replica was still `recovering` after 60 s. One run.
- **Cause.** `consensus/transport.py` reconnects only after a TCP error, and the kernel of a hung process still acknowledges.
- **Fix.** A replica closes a silent connection once the address of its peer, or of the frontend that relays it, has changed.
- **Test.** `test_replacement_of_a_hung_planner_recovers` in `tests/end_to_end/test_replaced_machines.py`.
