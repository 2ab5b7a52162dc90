# IG13: adding `source` loses pictures

Found by an independent tester (a model).

**Symptom.** `apply` that named the present sender lost up to 27 pictures over UDP, and 164 over SRT.

**Cause.** Any change of the URL's text closed the listener.

**Fix.** If only `source` or `interface` changes, the listener replaces its socket filter. UDP opens a new socket only if its sender or its
membership is excluded.

**Cost.** One more descriptor for each SRT input.

**Test.** `tests/node/ingest/listeners/test_running_inputs.py`
