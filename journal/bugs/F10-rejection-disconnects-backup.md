# F10: rejecting a main publisher disconnects its backup

Found by an independent tester (a model). The conforming backup encoder got 503 `capacity` too.

**Cause.** Its retained GOP was charged to the peak bucket that the main publisher had emptied.

**Fix.** A new publisher has at least the tokens for its first frame and 3 s of the envelope. A full bucket for each would let a flood
continue by reconnecting. The rejected publisher's waiting frames are discarded. **Cost.** Each reconnection gains that allowance.

**Test.** `test_pacing.py::test_rejected_publisher_leaves_its_successor_no_debt`.
