# LM5: a restarted origin accepted 60 to 80 publishers a second

**Found by** an independent tester (a model). Of 250 HTTPS publishers that reconnected to a restarted origin, the last returned 3.2 to 4.0 s after the first.

**Wrong guess.** The origin's [sleep](LM1-unread-publishers.md). Without it the last channel still took 2.6 s, and a profile showed handshakes at 21% of the time, which is their budget.

**Cause.** A client that authenticates gets its CPU time refunded. But its request waited in the same queue as all other handshakes, so no refund came until the last of them was done.
A refund also did not move the budget's timer.

| option | decision |
| --- | --- |
| A larger share for handshakes | No: floods would get it too. |
| Connections that have begun go first | Not built: a thousand held connections could then exclude new ones for many seconds. |
| They go first within one client address | Not built: 250 encoders have 250 addresses. |
| **A second queue for them, with up to half of the time, and a refund moves the timer** | Chosen. The last channel took 1.4 s, and 1.1 s with the cheaper frames. The two parts were not measured separately. |

**Cost.** Under a flood of incomplete requests, new connections keep half of the budget, whatever the number of addresses.

**Test.** `tests/runtime/test_cpu_budget.py`.
