# P2: an outage of the name server made working trunks lost

**Finder.** An independent tester (a model).

**Symptom.** With host names as addresses and failing lookups, `status` showed lost trunks in 17 of 20 samples, some with refused pairs.

**Cause.** The periodic trunk checks probe random peers, whose names a node may never have resolved. A failed lookup counted as a failed probe.

**Fix.** A probe has no result while no name server has answered for its address. A name that does not exist still fails it.

**Cost.** During such an outage, only a node that has resolved a failed peer before can testify against it.

**Test.** `test_probe_without_a_name_server_has_no_result` in tests/node/forwarding/test_transport.py.
