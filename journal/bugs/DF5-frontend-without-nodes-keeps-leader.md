# DF5: a leader stayed although its only frontend reached no node

- **Found** during the fix of [CA3](CA3-leader-without-frontend.md), and shown on real processes with three and five replicas.
- **Cause.** Any frontend counted as contact.
- **Fix.** A frontend reports whether it has heard a node in the last 1.5 s, and counts only then.
- **Failed.** Counting the connections that the planner knows. A restarted frontend that reaches only followers has no epoch, so it reports none.
- **Cost.** An optional field of `FrontendState`. If the nodes go silent without closing, the election starts up to 2.6 s after the fault.
- **Test.** `tests/end_to_end/test_frontend_without_nodes.py`.
