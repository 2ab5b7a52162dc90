# YL2: a node that `apply` added again after a restore crashed

- **Found by** the full test suite, in `test_each_viewer_gets_only_its_channel_through_changes_and_restores`.
- **Symptom.** The node exited with `IndexError` when it adopted its first epoch after the `apply`.
- **Cause.** A node records a channel's former parents at a change of origin. My earlier correction bounded the channel's index by the routes instead of the directory.
  A node that a restore has removed keeps its old routes beside a shorter directory.
- **Fix.** The index must be within both.
- **Cost.** None.
- **Test.** `test_node_whose_routes_outlast_a_lost_channel_adopts_its_new_assignment`.
