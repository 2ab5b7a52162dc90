# M1: an origin undid an applied bitrate

**Found by** an independent tester (a model). A 200 kbit/s stream was refused on an idle 2 Mbit/s trunk.

**Cause.** An origin without a publisher kept the old declaration, and reported it as a measurement.

**Fix.** A new declaration replaces the descriptor of an idle input at once. The planner drops a saved descriptor that only repeats the old
one.

**Cost.** None.

**Tests.** tests/node/ingest/test_new_declaration.py, tests/planning/test_applied_changes.py, tests/end_to_end/test_applied_bitrate.py.
