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

## A blocked join

At first every join that was blocked for 0.5 s redirected. While an origin is down that is every retry, and the next edge asks the same
gateway. Now only a full link into an edge that is no ingress, or the edge's own overload, does. With two paused origins on curlew-24, 0 of
228 redirected requests are redirected again; four earlier runs with origin faults had 33 to 64%.

## The first keyframe

`benchmarks/first_keyframe.py` on two metros of curlew-300, with three joins at a time: a metro that has the channel answers in 19 ms
(median). One that lacks it takes 552 ms, and 1,273 ms at p99, against 119 ms for a start at the next live frame. The difference is the
replay of up to 2 s of video: a request for rate, an epoch, and 0.3 s of sending. I did not trace the tail; the planner limits
such rate to 4% of the bill. Without any background demand the figures were about the same: 468 and 1,295 ms.

I did not build either way to reach 500 ms. A standing reservation for replays raises the bill. Sending the keyframe before the rest has
arrived shows a still picture sooner, but turns a starved replay from a refusal into a gap without a fault.

In a flash crowd on 70 edges, 26 of 27 new edges had their grant within 107 ms, before any epoch. The first frame follows after the
path's delay and one frame interval, so propagation limits it there.
