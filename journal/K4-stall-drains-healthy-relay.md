# K4: one short stall of a wide link drained its sender for 30 s

- **Found by** the project's own runs on many machines. On the virtual clock, 0.4 s at 5% of a link's rate, or 0.5 s at 30%, drained its sender
  in 7 of 8 runs. A stall of 0.2 or 0.3 s did not.
- **Cause.** A child reported a link that it had left for 2 s after its queue, and the planner confirms a report after 0.3 s.
- **Fix.** A stall ends in a burst above the link's load, which a bottleneck cannot deliver. The child then withdraws its report at once.
  None of the 8 runs drains the sender now, and all 8 with a lasting throttle still do.
- **Not chosen.** A minimum queue duration: a child that leaves a throttled link also ends its queue.
- **Longer stalls.** If the children have moved and shed nothing, the planner waits 1.5 s before it drains an edge. A real drain then comes 1.2 s later.
- **Remains.** The runs on many machines were not repeated.
- **Test.** `tests/planning/test_lagging_links.py::test_only_a_lasting_shortage_of_a_wide_link_drains_its_sender`.
