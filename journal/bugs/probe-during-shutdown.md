# A probe during a node's shutdown raised an error

- **Found** once, in the output of a node.
- **Symptom.** SIGTERM gave the traceback "TaskGroup is shutting down" in `ControlClient._answer_probe`.
- **Cause.** The session pool was a task of the group to which its sessions add tasks. A cancellation closed the group before it reached the sessions.
- **Fix.** The pool runs in the group's body, so it ends first. That also covers the tasks of `_open_tunnel`.
- **Test.** `test_probe_that_arrives_during_cancellation_raises_no_error` in `tests/controller/test_shared_probes.py`.
