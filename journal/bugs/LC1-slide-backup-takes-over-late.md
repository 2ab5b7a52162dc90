# LC1: a backup origin with slides takes over late

Found by an independent tester (a model).

**Symptom.** The main encoder stopped, and the other origin's slate of one picture a second took over after 5.7 s.

**Cause.** The fix of [IG2](IG2-audio-displaces-pictures.md) reported a standby without motion video as having no pictures.

**Fix.** A slide within the last 5 s counts as a picture.

**Cost.** None. A standby with rarer slides still waits for up to 5 s.

**Test.** `test_inactive_origin_does_not_report_slides_as_missing_pictures` in `tests/node/ingest/test_television_takeover.py`
