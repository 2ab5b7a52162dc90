# U22: a revocation ended no stream or publisher

**Finder.** An independent tester (a model), from the manual.

**Symptom.** After `token rotate publish --overlap-s 0`, a standby encoder with the old token stayed connected and could take over later. Viewers continued too.

**Cause.** A token was checked only when a request began.

**Fix.** Epochs carry the [latest revocation](../revocation.md) of each kind. When its credentials change, a node ends the matching streams with
`unauthorized`, and the matching HTTP and SRT publishers with 401.

**Cost.** Stored credentials have a further optional field, so earlier files open unchanged. A publisher's token is verified once more.
A node without a connection to a frontend learns of the revocation only when it has one again.

**Test.** `tests/node/test_revocations.py`, `test_revocation_disconnects_a_caller` and `tests/end_to_end/test_rotation_with_isolated_origin.py`.
The two earlier tests in that file now use an overlap of 1 s, for which their behaviour still holds.
