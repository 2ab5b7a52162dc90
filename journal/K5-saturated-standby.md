# K5: a repair saturates the standby (open)

- **Found by** the project's own runs on many machines.
- **Why no fix was made.** Sizing standbys by the CPU model would change nothing there: the model allows 22 Gbit/s, and an edge's egress is 10. Those machines were 3 to 5
  times slower than the model. With a planner, a standby that is limited to 2 Mbit/s ends no stream on the virtual clock. Without one, six edges need
  6.07 Mbit/s from it, and their other links have under 0.1 Mbit/s free for a channel of 1.01. Only a second standby's reservations would help.
- **Test.** `test_repair_that_saturates_the_standby_ends_no_stream`.
