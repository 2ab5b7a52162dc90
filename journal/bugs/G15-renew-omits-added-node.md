# G15: `renew` omitted a node that `apply` had added

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** If only the directories of added nodes were absent, `renew` issued no certificate for them and exited with 0.
- **Cause.** It asked the leader only if a process of `init` was absent.
- **Fix.** It always asks. Without a leader it still works, as expired certificates require, and says which nodes it cannot know.
- **Cost.** Without a leader it takes 5 s longer.
- **Test.** `tests/end_to_end/test_renewal.py`.
