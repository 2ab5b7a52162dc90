# Errors of the core were swallowed, and tasks had no supervisor

**Finder.** An independent reviewer (a model), from the code. No input that triggers it is known.

**Symptom.** After an exception in `publish_frame` or `add_viewer`, only that connection closed. An exception in a task such as the invitations' ended it silently.
Without link TLS, the first signed token blocked the forwarding loop for 137 to 169 ms.

**Cause.** `except Exception` around request handlers, `create_task` without an owner, and an import on first use.

**Fix.** The [failure policy](../failure-policy.md). The token library loads at the start.

**Cost.** A node without TLS needs 8 MiB more memory, and starts about 0.15 s later.

**Test.** `tests/node/test_failure_policy.py`.
