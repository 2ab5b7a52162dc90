# P3: an origin with a `TRUSTED CERTIFICATE` did not start after the upgrade

**Finder.** An independent tester (a model).

**Symptom.** An origin that served such an https.pem under 679ea37 exited with status 2.

**Cause.** The fix of L10 rejects that file, and had no upgrade step.

**Fix.** CHANGELOG.md has the step.

**Cost.** The operator converts the file.

**Test.** tests/end_to_end/test_certificate_formats.py covers that file.
