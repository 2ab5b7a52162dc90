# DS2: the timeline's viewers and edges ignore the selection (also DS3)

Found by an independent tester (a model).

**Symptom.** Houston's outage showed 181 viewers for 11. Chicago's delay read "406 ms at houston-002", with 180 viewers where that edge had 3.

**Cause.** An entry had one count, the largest, beside one detail, the last.

**Fix.** A channel's entry keeps its largest count for each of up to 256 sites and 16 edges, and each such edge's delay. A search takes the narrowest. A count that exceeds the
selection moves into the message with its extent, also in entries of earlier releases. Without a filter, the detail is that of the largest count.
All edges were rejected by calculation: an overload would store 500,000 counts with each save.
A drain still has no count. Its entry derives from two plans, which have no viewers, and edges report no number of refused requests.

**Cost.** With all 500,000 pairs late and every count changing, in three alternating runs on a busy machine: a sample takes 306 to 363 ms in its thread instead of 239 to 288,
and 36 to 41 ms in the event loop instead of 18 to 24. The saved rows have 272 kB instead of 106. Pairs of site and count took 66 to 90 ms in the event loop, so the sites are an array.

**Test.** `tests/controller/test_timeline_selection.py`, and in a browser `tests/end_to_end/test_timeline.py`
