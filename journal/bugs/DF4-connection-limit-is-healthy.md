# DF4: `status` was healthy while an edge refused viewers with `connection_limit`

- **Found** during the fix of [CC4](CC4-full-edge-is-healthy.md), and shown on real processes with a low limit on open files.
- **Cause.** The listener refuses those connections, and an edge reported only the refusals of its admission.
- **Fix.** An edge at the limit reports that as its shortage. `status` shows `full_edges` after a refusal, and `explain` has the reason `connection_limit`.
- **Cost.** An optional field of the report. A refused probe of `/readyz` counts like a refused viewer.
- **Test.** `tests/end_to_end/test_connection_limit_status.py`.
