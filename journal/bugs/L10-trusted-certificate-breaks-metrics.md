# L10: a `TRUSTED CERTIFICATE` made `/metrics` answer 500

**Finder.** An independent tester (a model).

**Symptom.** An origin and an edge answered 500 until https.pem was replaced.

**Cause.** `ssl` loads that block, but the parser of the expiry does not.

**Fix.** A file whose expiry does not parse is rejected, like those of S16.

**Cost.** An origin no longer serves such a file; convert it with `openssl x509`.

**Test.** `tests/end_to_end/test_certificate_formats.py`.
