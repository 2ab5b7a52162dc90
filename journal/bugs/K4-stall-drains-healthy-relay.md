# K4: one short stall of a wide link drained its sender for 30 s

- **Found by** the project's own runs on many machines. On the virtual clock, 0.4 s at 5% of a link's rate, or 0.5 s at 30%, drained its sender
  in 7 of 8 runs. A stall of 0.2 or 0.3 s did not.
- **Cause.** A child reported a link that it had left for 2 s after its queue, and the planner confirms a report after 0.3 s.
- **Fix.** A stall ends in a burst above the link's load, which a bottleneck cannot deliver. The child then withdraws its report at once.
  None of the 8 runs drains the sender now, and all 8 with a lasting throttle still do.
- **Not chosen.** A minimum queue duration: a child that leaves a throttled link also ends its queue.
- **Second fix.** A longer stall outlasted the confirmation, and the drain closed the link before its burst. Children that have moved do not
  wait for a drain, so an edge is now blamed after 1.5 s, or after 0.3 s if a child has shed streams. Stalls of 0.7 to 1.3 s drain nothing.
- **Cost.** The standby carries a throttled relay's channels for 1.2 s longer.
- **Remains.** A stall of 2 s counts as a shortage. The runs on many machines were not repeated.
- **Test.** `tests/planning/test_lagging_links.py::test_only_a_lasting_shortage_of_a_wide_link_drains_its_sender`.
