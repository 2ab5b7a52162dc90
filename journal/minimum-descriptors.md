# Minimum descriptors

A new variable stream gets a guessed descriptor, so that its links are ready for its first busy scene. On a full link that guess ended admitted
streams: at their start ([VT1](bugs/VT1-first-estimate-ends-stream.md)), and at every reconnection ([FA3](bugs/FA3-reconnection-ends-unchanged-streams.md)).

Each publisher now has two instances of the same meter. The first has a prior, and sizes the links wherever they can grow. The *minimum meter* starts
from what is known, the declaration or the plan's measurement, and rises only by measurement. The planner uses it only to avoid ending a served pair,
also one that a fault has moved to a thinner path.

| option | why not |
| --- | --- |
| No prior for the burst | It passes the stored scenario, but every new stream loses its protection, and seed 70072 then failed in another way. |
| Keep the old descriptor while the stream is young | The origin would police a stream that exceeds its declaration to that declaration. Not tried. |
| One meter, which counts the plan's descriptor as a long history | The plan does not say whether its descriptor has settled. A backup encoder that connects in the first minute would keep the guess for ten. Not tried. |
| Only a decaying prior from the plan | At its first refresh, the sampling noise of a steady stream raised its rate by 6% in 1 of 9 runs. That ends a stream on a full trunk. |
| Admit new viewers with a measured minimum | They would be admitted, and then ended by the first busy scene. They still need the guess, or a stream that conforms. |

Where links can grow, a first stream gets the same descriptors as before, so `simulate` and its bills are unchanged. It models the minimum only for [leases with a term](bugs/OF6-cold-start-raises-leases.md).
