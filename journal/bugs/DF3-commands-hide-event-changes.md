# DF3: `event list` hid unconfirmed edges, and `apply` dropped events silently

- **Found** during the fix of [CE1](CE1-apply-takes-event-capacity.md), and shown on real processes.
- **Symptom.** An event without capacity looked like a confirmed one. The differences of a removed channel omitted its events.
- **Cause.** Neither answer was derived from that part of the directives.
- **Fix.** Events have `unconfirmed_edge_count`, and `apply` lists each removed event, also with `--dry-run`.
- **Not changed.** `apply` exits 0 after a change that unconfirms an edge, as after one that ends viewers. Its status 1 means that the change failed or is pending.
- **Test.** `test_commands_show_unconfirmed_edges_*` in `tests/end_to_end/test_event_capacity.py`.
