# S14: a token changed another channel's subscription

**Finder.** An independent tester (a model).

**Symptom.** PATCH accepted any view token with the subscription's ID.

**Cause.** The claim was compared only with a channel in the path.

**Fix.** The handler compares it with the subscription's channel.

**Cost.** None.

**Test.** `tests/end_to_end/test_credential_recovery.py`, `test_token_changes_only_the_subscriptions_of_its_channel`.
