# U17: a stopping edge never exited

**Finder.** An independent tester (a model), from the code.

**Symptom.** After SIGTERM without a leading planner or another path, an edge ran until systemd killed it after 90 s.

**Cause.** The fix of J3 deleted a fixed timeout of 10 s, which had cut off slow moves.

**Fix.** The edge exits after 20 s in which the number of its child subscriptions reaches no new minimum. A move takes about 0.5 s, and an election
a few seconds. Counting every decrease would never end while viewers change channels. The unit no longer has systemd's limit, which cut off over about 180 sequential moves.

**Cost.** Children that cannot move lose their parent after 20 s instead of 90 s.

**Test.** `tests/node/test_stop_timeout.py`. It replaces a test that required the unbounded wait.
