# E11: an empty chunked body replaced the live publisher

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The live publisher got 409 `replaced`, although a request without a body replaces nobody.
- **Cause.** Every chunked request counted as having a body.
- **Fix.** A request whose body has ended before its first read replaces nobody. If the last chunk comes later, the request cannot be told from an
  encoder that is starting, which replaces at once as documented.
- **Test.** `test_empty_chunked_body_leaves_the_publisher` in `tests/node/ingest/test_publishing.py`.
