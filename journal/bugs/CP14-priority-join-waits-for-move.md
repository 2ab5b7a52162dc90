# CP14: a request of a higher priority was refused while its victim moved

Found by an independent tester (a model).

**Symptom.** The first request got `capacity` if the displaced channel had a detour of two trunks of 85 ms.

**Cause.** A trace on virtual time showed the victim's grant 0.76 s after the request. Its edge then watched the new path for another 0.93 s before it left the old one, and the request waits only 1.65 s.

**Fix.** For 2 s, the plan lists a rerouted victim among the transferred channels, whose moves omit that wait. It does so only while the new links have their rate, so nothing exceeds a limit.
Ending the victim instead would also serve the request, but a preempted channel is promised its other route.

**Cost.** The victim switches to a path that has not yet kept up, so TCP's slow start can make its first frames late. One more epoch follows each such preemption.

**Tests.** The last of `tests/virtual_time/test_preemption.py`, with 85 and 150 ms.
