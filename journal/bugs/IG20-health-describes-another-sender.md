# IG20: health describes another sender (also IG22, IG23)

Found by an independent tester (a model).

**Symptom.** A replaced sender's losses kept the cluster `impaired`. A rejected request was listed as the sender. An HTTP publisher hid
`failed_inputs`.

**Cause.** The listener, each request and the publisher all wrote one record.

**Fix.** A UDP sender's faults count only while it is a publisher, the sender is listed when it becomes one, and a failed URL has its own
field.

**Cost.** None.

**Test.** `tests/node/ingest/listeners/test_running_inputs.py`
