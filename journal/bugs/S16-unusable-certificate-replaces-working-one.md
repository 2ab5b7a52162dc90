# S16: an unusable certificate replaced a working one

**Finder.** An independent tester (a model).

**Symptom.** An RSA-PSS key broke every handshake of an edge. So did secp256k1 on any node.

**Cause.** A certificate was accepted as soon as the library loaded it.

**Fix.** Each TLS library must complete a handshake in memory with it.

**Cost.** One handshake for each change of the file.

**Test.** `tests/node/test_https_certificates.py`.
