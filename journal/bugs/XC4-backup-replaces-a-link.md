# XC4: `backup` replaces a symbolic link or a pipe

- **Found by** an independent tester (a model).
- **Symptom.** `backup` exited 0, and the link's target on another disk kept the old backup.
- **Cause.** The atomic write renamed over whatever the path named. Configuration files and keys had the same fault.
- **Fix.** It writes the link's target, and refuses a file that is not regular.
- **Cost.** None.
- **Tests.** `tests/runtime/test_private_files.py`.
