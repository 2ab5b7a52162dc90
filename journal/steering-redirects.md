# Redirects without a planner

## Problem

An edge must send a viewer to the right neighbour, and must not send it to a dead, full or drained one. The dead case has to work
within 2 s with all planners down, and redirects must not loop when edges hold different epochs.

## How an edge learns its neighbours' state

These were compared by reasoning; only the last was built.

| option | result |
| --- | --- |
| From the plan | Wrong for as long as the planners are down, and a full edge would cost an epoch. |
| The target redirects onward | A dead target cannot. The prototype's plain rendezvous order redirected 33% of the arrivals again. |
| Gossip inside the site | 112 edges give 12,432 standing connections, also when nobody zaps. |
| `GET /readyz` at `http_url` | That URL may be behind a proxy or have a certificate that edges do not trust. It also works while the edge is isolated from the overlay. |
| The failure detector's probe, on demand | Chosen. It is authenticated, and its one-byte answer now carries the free viewer capacity. |

An answer is reused for 0.25 s, so an edge probes each neighbour at most four times a second, and an idle one sends nothing. A viewer
that arrives within that time of a crash gets one useless redirect and retries. Candidates are probed eight at a time, because an
isolated edge would otherwise wait for each in turn.

## Loops

Redirecting to `/v1/channels/...` cannot loop, but then an edge that has just filled, or whose join is blocked, can only refuse. A hop
counter bounds a loop but wastes its hops on it. So the query lists the visited edges. An edge that gets a redirected request serves
it if it can, whatever its own epoch says, so differing epochs cost no second redirect.

Without `waited_ms`, three blocked edges would each take their own 1.65 s to refuse.

## Not built

Inviting viewers to move. The prototype gained 2.2 points of the metro bound from moves, and 5.3 after half an hour, but only
clients of the frames API can resume without a visible cut.
