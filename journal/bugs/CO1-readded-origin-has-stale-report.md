# CO1: an idle channel failed over to a stopped origin that `apply` had added again

- **Found by** a reading of the code, and then reproduced on real processes.
- **Symptom.** A backup origin was killed while it had a publisher, removed, and added again before its restart. A channel without a publisher
  failed over to it, and its open stream got `end`.
- **Cause.** A node keeps its index, and a removed node is not lost. So its last report counted again, on every replica.
- **Fix.** Each replica deletes the publishers from a node's report when it saves the removal, and from reports that arrive afterwards.
- **Cost.** None.
- **Test.** `tests/end_to_end/test_readded_origin.py`.
