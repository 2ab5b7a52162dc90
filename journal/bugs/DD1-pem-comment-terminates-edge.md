# DD1: a comment in `https.pem` terminated an edge

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A comment line with both PEM delimiters raised IndexError. A dangling link silently selected the generated certificate.
- **Cause.** The pattern for the expiry matched inside lines, unlike OpenSSL. `Path.exists` follows links.
- **Fix.** Delimiters must begin their lines, truncated DER is an invalid file, and so is a dangling link.
- **Tests.** The last two in `tests/node/test_https_certificates.py`.
