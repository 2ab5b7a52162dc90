# G10: replacement of hung planner

- **Found by** an independent tester (a model).
- **Symptom.** After `replace` of a paused planner, the new replica was still `recovering` after 60 s (OPS-18). One run.
- **Cause.** `consensus/transport.py` reconnects only after a TCP error, and the kernel of a hung process still acknowledges.
- **Open**, without a test. In one trial, closing a silent connection whose address had changed corrected it.
