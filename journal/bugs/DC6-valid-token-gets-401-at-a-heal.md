# DC6, DD3: an edge answered a new token with 401 at both ends of its isolation (partly open)

- **Found by** two independent testers (models), on real processes.
- **Cause.** After a heal, a source answers before the epoch arrives. At the start, the leader contact lasts until a heartbeat is overdue.
- **Fix.** The answer stays 503 for 2 s after the last probe that reached no source.
- **Cost.** A wrong token gets 503 for that long too.
- **Open (DD3).** The first 1.2 s, and a heal without such a request in the 2 s before it. Asking a frontend before each 401 would cover the former, and was not attempted.
- **Tests.** The last two in `tests/end_to_end/test_clients_of_isolated_edge.py`.
