# Dashboard and reports: panels rendered on the server

## Problem

The dashboard and three reports need plots, must work without a network, and must keep hostile names as text. The
dashboard runs inside a planner, whose event loop also sends the epoch log's heartbeats.

## Options

These were weighed, and only the last was built.

| option | why not |
| --- | --- |
| a JavaScript chart library | It would be vendored into the package and into every report, and escaping would be split between two languages. |
| matplotlib | A large dependency, and drawing holds the planner's GIL. |
| **SVG from Jinja templates** | One set of panels serves all four pages, Jinja escapes every value, and reports need no script. The dashboard's script only polls and replaces the panels. |

## Measurements

With 1,216 simulated nodes and `curlew` demand (`benchmarks/control_plane.py`), one poll is 51 KB and took 8 to 10 ms
with the traffic table cached. That table needs all 500,000 pairs, so it is recomputed in a thread, for at most 5% of the
time.

The lower bound takes 0.2 s and needs numba. The planner's main process must not load numba, and the planning worker
must stay free for repairs, so the bound gets its own process, which exists only while a browser polls.

## Left out

"Trunk use" is the envelope rate of the routed channels. Measured bytes would have to travel in node reports, and an
idle node would then report all the time.
