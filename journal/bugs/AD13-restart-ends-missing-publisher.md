# AD13: a restart of the planners ends `no_publisher` early

Found by an independent tester (a model).

**Symptom.** The state was `healthy` 33 s after the last viewer, instead of 5 minutes.

**Cause.** A channel's last audience was only in memory.

**Fix.** The saved row has the time of the last viewer, and a restarted planner continues from it. Counting from the restart was rejected, because each further restart would extend the problem.

**Cost.** One epoch every 30 s while a channel without a publisher has viewers. After a restart, the problem can last 30 s longer.

**Test.** `tests/controller/test_timeline_selection.py`
