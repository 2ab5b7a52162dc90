# CB2: an `https.pem` that linked into a private directory stopped the node

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Each edge exited at its next connection, and the origin answered none.
- **Cause.** `Path.exists` raises `PermissionError` there, outside the handler for invalid files.
- **Fix.** Such a link is an invalid file: the node logs it once and keeps its certificate.
- **Cost.** None.
- **Test.** `test_link_to_an_unreadable_certificate_keeps_the_previous_one` in `tests/node/test_https_certificates.py`.
