# M9: a paused leader blocked commands

**Found by** an independent tester (a model). `drain --timeout-s 5` waited for up to 600 s, and `apply` did not follow a new leader.

**Cause.** A call had one long timeout, and the time to find a leader counted from the start of the command.

**Fix.** The client polls the leader's status during a call. After 5 s of silence it repeats an idempotent call once at the new leader.
`drain` limits each call to its remaining time, but at least 10 s.

**Cost.** One request a second during a call.

**Tests.** tests/cli/test_silent_leader.py, tests/end_to_end/test_commands_with_paused_leader.py.
