# CC4: `status` was healthy while a full edge refused viewers

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** `explain` showed a path for the refused channel too.
- **Cause.** An edge refuses for its own capacity before the request counts as demand, so no report showed it.
- **Fix.** A full edge reports the resource, its free rate, and whether it has refused a request in the last 5 s. The latter is the problem `full_edges`.
  `explain` names the resource for a pair without viewers whose rate does not fit.
- **Cost.** A new field in the report. The problem has no viewer count. [DF4](DF4-connection-limit-is-healthy.md) added refusals with `connection_limit`.
- **Test.** `tests/end_to_end/test_full_edge_status.py`.
