# K29, R11: a paused edge whose path was cut stayed silent for over 0.5 s

- **Found by** the project's own runs: after a pause of 1.08 s, `end` came 0.59 s after the resumption.
- **Cause.** A pause of over 1 s discards the frames in the sockets, and the stall timeout of 1.7 s counts from before the pause.
- **Fix.** A stream that has no parent 0.4 s after such a pause gets `end`.
- **Cost.** After a pause of 1 to 1.3 s, a repair has up to 0.3 s less. Over a trunk of more than about 65 ms, the viewer must resume.
- **Remains.** A pause between the clock check and `writev` still emits one stale write; no check in user space can exclude that.
- **Test.** `tests/planning/test_shortages.py::test_paused_edge_writes_a_record_within_half_a_second`.
