# DM1: an expired cross-certificate made every edge unready

**Finder.** An independent tester (a model), on real processes. The fix of DB1 caused it.

**Symptom.** `https.pem` ended with an expired cross-certificate of its root, which verifying clients ignored. All edges failed `/readyz`, and a drained one found no target for `/v1/watch`.

**Cause.** Readiness used the earliest expiry in the file.

**Fix.** It uses that of the leaf certificate. `status` and the metric still report the earliest.

**Cost.** An edge stays ready if only an intermediate certificate has expired, because it cannot know which ones its clients need.

**Test.** `test_expired_cross_certificate_is_reported_but_leaves_https_valid` in `tests/node/test_https_certificates.py`.
