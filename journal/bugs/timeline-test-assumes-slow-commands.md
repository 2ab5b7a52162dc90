# A timeline test assumed that three commands take over a second

- **Found by** the full test suite, on a quiet host.
- **Symptom.** The test waited for the line `drained: node:near-1`, and the page showed `drained: node:far-2, node:near-1`.
- **Cause.** Changes of one kind and second share a line, by design. Both drains had finished in the same second.
- **Fix.** The test waits a second between them. A looser pattern was rejected, because it would weaken the check that a filter omits the second drain.
- **Test.** `test_past_outage_drain_and_failover_are_found_after_all_planners_restart`.
