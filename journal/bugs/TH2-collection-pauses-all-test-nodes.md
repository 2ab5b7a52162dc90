# TH2: a garbage collection pauses all nodes of a socket test

**Finder.** `test_every_tree_changes_in_every_epoch_without_a_lost_frame`, once on an overloaded machine. A few frames were lost, and the nodes had one repair each.

**Wrong guesses.** The update queue, the rule of evidence, and the request of the frames before a late grant. On the simulated network, no frame was lost in 300 schedules
of changing trees, with stops of one or all nodes of up to 0.45 s and with updates postponed by up to 0.15 s.

**Cause.** A copy of the test with a message trace ran 40 times beside busy loops or with random SIGSTOPs, and lost frames three times. Each loss followed a stop of the whole process
of 1.07 to 1.22 s. A node that was stopped for over 1 s discards its connections and does not request the missed frames, as promised for a paused edge and as in 9b0c0df9.
The six nodes share one process, whose heap was not frozen as a node's is. Its full collection takes 60 ms of CPU time, and took 0.80 to 0.84 s beside 13 busy loops for each CPU,
in 9b0c0df9 and 58d72207 alike. The original failure left no trace, so only its counters connect it with this cause.

**Fix.** The tests of `tests/node/core/test_transport.py` freeze the heap. No collection then took over 0.5 s under the same load. The product is unchanged.
