# M13: an added edge ended the drain of its site

**Found by** an independent tester (a model). Transit traffic returned to a site that was safe to stop.

**Cause.** The drain was saved as the edges of that time.

**Fix.** The site is saved too, and `apply` drains what it adds to it, or to a drained trunk. Inferring the site from its drained nodes
would also drain the replacement of a single edge.

**Cost.** Directives have the optional field `drained_sites`.

**Tests.** tests/end_to_end/test_drained_site_with_added_edge.py.
