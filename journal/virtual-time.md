# The whole system on virtual time

**Problem.** Only 4 of 288 end-to-end cases played random faults, on two fixed seeds. The partial simulator of the tests replaced the failure
detector by three constants, and had no frontends, epoch log or checker.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Where to cut | At the standard library: clocks, sockets, epoll and threads. Four product names are replaced too: the planning worker, two readers of `/proc`, and the event log's clock. | Sans-I/O rewrites of the control plane, which a virtual event loop makes unnecessary. |
| Isolation | A new interpreter for each run, with a fixed hash seed. It costs about 3 s. | A fork, which inherits the hash seed and references to the real clocks. |
| CPU time | A charge for each iteration, callback, socket call and byte. | Measured time, which is not repeatable. Bytes of TLS connections are free, because signatures vary in length. |
| Operator actions | Their own file, `operations.csv`. | Rows of `faults.csv`, where every rule of the checker would excuse them. |
| Fixed seeds in CI | Safety rules for seeds with faults; all promises for operations on ample trunks. | An expected verdict for each seed. Any added callback changes the timing, so marginal seeds would flip. |

## Fidelity

One run each, on a busy machine. Seed 210 without faults has 8 edges and lasts 8 s.

| | real processes | virtual time |
| --- | --- | --- |
| first violation | `interruption` at 1.07 s | the same, at 1.19 s |
| bill; worst p99 delay | 62.1; 208 ms | 57.1; 192 ms |
| CPU time of edges, origins, planners | 1.56, 0.68, 2.76 s | 0.72, 0.32, 1.26 s |

The reduction of seed 22, an origin's SIGTERM, took 5 minutes on 3 cores, and gave the same gap on real processes. The 39 cases of bypasses, repairs and
publishers' stalls that moved from the partial simulator passed at once. Those of bypasses take up to 19 s each, and those of curlew-24 up to 41 s, so the others have not moved yet.

## The checker's own errors

- `numbering` rejected an origin that became active again without a gap (4 of the first 30 seeds).
- `gap` rejected a failover's marker where faults of edges or trunks had left the former origin no path. That correction was wider than
  promise 1. It now applies only if cuts separate the two origins; the counts below are from the wider rule.
- A drained origin counted as the source of a path. With the previous correction, that lowered the failures below from 74 to 69.

## Failed seeds

All features, 30 s each, from seed 100001. No change of the product was developed with these seeds.

On 5a5796e, 69 of 200 fail: `gap` 32, `feasible_refusal` 19, `delay` 18, `keyframe_delay` 14, `interruption` 14, `slow_heal` 5, `numbering` 4 and `stall` 2.
The seeds that passed there were not checked again for the later rules on `late` records.

After the redesigns of frame age, moves, admission and the origin switchover (5a3c1c3), the search was stopped when 46 seeds had finished. Of those, 11 fail,
against 20 on 5a5796e: `feasible_refusal` 8, `interruption` 3, `keyframe_delay` 3, `delay` 2 and `gap` 2. None breaks a safety rule or a rule on `late` records.
