# G1: a wrong wall clock deleted a month of the bill

**Found by** an independent tester (a model), on real processes.

**Symptom.** In March, the leader's clock showed the year 2000 for one second. January was then gone from the saved ledger.

**Cause.** The ledger kept the three months that were charged last, and the wrong month counted as one.

**Fix.** A month also stays until the time charged to later months exceeds the length of the next two. That time is monotonic.

**Cost.** A wrong month in the future stays, up to 24 months in all. A clock that is wrong when all planners' machines reboot
still charges the whole difference.

**Test.** tests/controller/test_bill_retention.py.
