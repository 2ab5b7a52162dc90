# D11: a removed edge kept serving

**Found by** an independent tester (a model). `apply` exited 1, and the removed trunk stayed billed.

**Cause.** The frontend closed the node's connection before it sent the epoch, and then ignored the node.

**Fix.** A removed node gets the current epoch when it reconnects. It ends its streams, and relays until its children have moved.

**Cost.** None.

**Tests.** tests/end_to_end/test_confirmed_changes.py.
