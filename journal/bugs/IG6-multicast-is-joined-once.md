# IG6: a group is joined once, and can be on the wrong interface (also IG18)

Found by an independent tester (a model).

**Symptom.** An input stayed `absent` after its interface was created again, or appeared late. If the route to the source preferred an
address on `lo`, the group was joined there.

**Cause.** The join ran only at the opening, on the interface that had the route's local address.

**Fix.** The kernel is asked for the route's interface. Each second, a silent input looks up its interface again, and opens a new socket if
that has changed. Without one it reports `failed_inputs` and keeps its socket, so a link that comes back up loses nothing more. A receiving
input is never moved.

**Cost.** One netlink request a second for each silent multicast input.

**Test.** `tests/node/ingest/listeners/test_multicast.py`
