# D2: a site with an active origin was safe to stop

**Found by** an independent tester (a model). Stopping the site ended the streams of all other sites.

**Cause.** The target of a site with edges had only its edges.

**Fix.** The target has all nodes of the site. Its origins hand over, and it is unsafe while one of their channels has a publisher or a
viewer elsewhere. An origin that is receiving a handover is unsafe too.

**Cost.** Draining such a site now changes the origin of its channels.

**Tests.** tests/controller/test_drain_safety.py.
