# F4: ffmpeg over HTTPS lost its last pictures

**Finder.** An independent tester (a model).

**Symptom.** 12 to 16 of 16 publications lacked their end, with no gap marker.

**Cause.** ffmpeg never reads the origin's TLS 1.3 session tickets, so its close was a reset, which discarded the unread end of
the body.

**Fix.** The listeners of origins, planners and frontends send no ticket.

**Cost.** They resume no TLS 1.3 session, like edges.

**Test.** `tests/node/test_https_certificates.py`.
