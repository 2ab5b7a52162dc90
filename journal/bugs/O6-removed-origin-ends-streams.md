# O6: replacing an origin in one `apply` ended its streams

Found by an independent tester (a model). The preview named no viewer.

**Cause.** A removed origin counted as lost, and its successor can start only after that `apply`.

**Fix.** The plan keeps a removed origin as `is_retiring` until it has no channel or is lost. `export` and `apply` already omit it. Naming the viewers
in the preview would have been simpler, but the manual promises a handover.

**Cost.** One more change of the topology. Removed trunks do not wait, and neither does an origin whose address another node takes.

**Tests.** `tests/planning/test_origin_selection.py::test_removed_origin_serves_until_its_handover_or_its_loss`.
