# A node or trunk that was still short after 30 s was used again

- **Found by** an independent reviewer (a model), by reading; reproduced on the planning engine.
- **Cause.** A lasting report is confirmed once, and the retention expired regardless of it.
- **Fix.** The retention is renewed while a node that is not lost still reports the shortage.
- **Test.** `tests/planning/test_lagging_links.py::test_resource_is_avoided_for_as_long_as_its_shortage_is_reported`.
