# Steering compares redirects with arrivals

**Problem.** An edge behind a dead proxy answers probes at its data address, so it kept attracting viewers (DB1), and `status` was healthy.

| option | result |
| --- | --- |
| Probe `http_url` | Not built: edges need not be able to reach or verify their public URLs. |
| Compare the counts in the planner | Not built: steering must work without planners. |
| Each redirecting edge compares | Not built: with 100 edges in a metro, each would lose its own five viewers, and again at each retry. |
| **The target compares** | Chosen. It sums the notices of its metro, and its probe answer already excludes it everywhere. |

An arrival is a request with `waited_ms`. `via` does not suffice, because `follow_channel` adds it when it uses an edge's other address.

**Costs.** One short connection per second for each pair of edges with redirects; the probes take four. Every 15 s, the viewers that are redirected until
the next notice fail. If no client at all follows its redirect, a reachable edge is avoided too, until the first one does.
