# D7: a join takes an event's reservation

Found by an independent tester (a model).

**Symptom.** One viewer of another channel used the idle reservation, and the event got no frame.

**Cause.** Links admit any channel, and the plan's refusal bound no edge.

**Fix.** While it has contact with a leader, an edge does not request a channel that the plan refuses for capacity, and ends a
running one after 2 s. That time lets the planner withdraw a refusal that only a late report caused.

**Cost.** The other viewer can be served for up to about 4 s and then gets `end`; the event's first viewer must retry if it comes
in that time. A refused pair waits for an epoch after capacity becomes free.

**Test.** `tests/node/forwarding/test_revocation.py::test_viewer_of_another_channel_does_not_keep_the_reservation_of_an_event`
