# Refusing viewers that an edge cannot serve

## Problem

An edge admitted every viewer, and all became late. A storm arrives faster than CPU use can be measured, so admission needs a prediction.

## CPU

Each worker reports the share of time that live output takes, every 0.1 s. Divided by its load, that is the cost of a viewer, which starts
from a default. A request holds its load from the moment it is accepted. Each of these versions failed under 2,100 retrying clients:

| fault | result | correction |
| --- | --- | --- |
| Streams that still waited for their cached frames counted as load, and cost nothing. | 101 of 800 earlier viewers were ended; p99 904 ms | Count live streams only, and refuse while starts wait: none ended; p99 177 ms |
| In a single process, handling refusals counted as relay load. | 404 viewers admitted | Measure relay load only while requests are rare: over 1,400 |
| Waiting clients were admitted at each low point of the noise, and responses had no CPU budget. | 329 to 650 of 2,000 ended | The cost falls slowly near the limit, and other work gets an eighth: none ended |
| A burst was admitted at the cost measured on a half-idle machine. | 9,913 ended in load steps on virtual machines, where requests also starved forwarding | Load that no report covers yet counts twice, and its requests wait for the measurement: none ended at twice the capacity, locally. Not measured by itself. |
| The reports that queued during one stall counted as a lasting lag. | viewers ended after a 370 ms stall | Only a lag that does not shrink counts, in a worker that is over 40% busy. |
| A fixed limit of 50% for a single process hid that relay load was never measured during a ramp. | with a limit of 80% in all, 417 of 1,800 ended | Subtract the time of requests instead, and keep 75% in all: none ended, and 1,142 to 1,571 served |
| A refusal closed the connection, so that the retry would reach another worker. | up to 719 more handshakes | Close only if 30% of the edge is free. |

A refusal waits 0.4 s, and 1.4 s in a long queue, which limits the rate of retries. No design answers 2,100 new HTTPS
clients in 2 s on one or two cores, because their handshakes take 3 s: there the last answer came after 4 to 4.5 s.

## Network

`viewer_egress_mbps` is exact, and counts a connection once, so that `viewers=N` cannot fill an edge. Without it, workers sample `TCP_INFO`:
unsent data with an open receive window is congestion, and with a closed one a slow reader.

With viewer traffic limited to 1 Gbit/s by HTB, 150 viewers and then 200 more at once, the earlier ones had a p99 of 1.7 s for 2 s, then
349 ms, and none was ended. So this is a fallback and keeps no promise. It also ended all 200, although 90 fit, because queues drain
slowly. The limit therefore returns along a cubic curve to 90% of the rate that failed; I did not measure that recovery.
