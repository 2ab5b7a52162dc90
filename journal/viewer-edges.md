# The edges of steered viewers

**Problem.** One home edge cannot serve a large audience. The prototype's router chose further edges by itself, so the
planner could either reserve every channel at every edge (1.41 times the metro bound) or leave 14,058 viewers without
their channel in a planner outage during the kick-off (1.26).

## Design

- The plan lists edges only for a channel that outgrows its home edge. Each home edge keeps its smallest audiences, up to
  85% of its viewer capacity.
- A list has free capacity for 40 s of the channel's growth, extrapolated exponentially from the last 6 s and limited to a
  factor of 10. Trends had cost too much for unsteered joins ([forecast](forecast.md)), where a forecast reserves a channel
  at every edge. Here it reserves one branch for each further edge's worth of viewers.
- Each listed edge, and the site's standby, gets join headroom for the channel, by the code that reserves for a heal.
- Forecast arrivals are multiplied by the site's share of direct viewers.

| rejected on paper | reason |
| --- | --- |
| Active branches to the listed edges, as for an audience event | An empty branch could take the capacity of a real request, and failure simulation would count it as a healthy copy. |
| Deriving the list from the routes | An edge without viewers has the same primary parent as one with viewers. |

## Steps

Curlew, bill over the metro bound.

| step | periodic | traces | effect |
| --- | ---: | ---: | --- |
| lists and direct share; 220 s, no frames, no lanes | 1.193 | | 369 viewers waited in the outage; no second redirect in 893,410 arrivals |
| lanes, with the simulator's first plan dealing them anew | | 1.72 | Viewers sat on the previous gateways, and pairs grew from 74,000 to 104,000. |
| the first plan keeps the saved lanes; 65 s, no frames | | 1.59 | 76,000 pairs |
| a site's first viewers reserved for 20 s instead of 4 s | +0.016 | +0.009 (generated VBR) | joins admitted in a 20 s outage: from 48% to 96%, and from 63% to 96% |

The second row is an artifact of the simulator's start, but it shows what a new lane count costs a running cluster:
few viewers are invited to move, so most stay on their old edge until they leave.

The simulation also found that an edge with a free share below one viewer's bitrate kept attracting viewers. Three such
edges used up a viewer's redirects although others had capacity. The router now counts such an edge as full.

## Result

With the deputy's spare, which came later, 600 s cost 1.322 with periodic frames and 1.809 with the traces; the targets are
1.30 and 1.75. That spare raised the protection from about 2,200 to 3,800, and from 6,800 to 9,700. Before it, minutes 30 to 40
cost 1.243. At most 43 viewers wait in the outage.

Periodic pairs drift from 74,300 to 79,500 in 600 s. Part of it is the simulator's start: the first plan has 6,800 pairs off
their home edge, and placing the viewers again twice leaves 3,000, for 1% less. I did not adopt that, because it would tune the
initial condition to the target. Edges now invite such viewers to move, but the simulator does not model that.
