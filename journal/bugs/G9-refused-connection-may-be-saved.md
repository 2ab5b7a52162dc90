# G9: a change that was never sent "may or may not be saved"

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** If the leader died between its status and the request, the command gave up with that message.
- **Cause.** A refused connection was treated as a lost answer.
- **Fix.** The command looks for the next leader, as it does for a read.
- **Test.** `tests/cli/test_refused_connection.py`. It was not shown on real processes.
