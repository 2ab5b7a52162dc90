# YB5: GStreamer's publisher ends with its token's overlap (fixed)

**Found by:** an independent tester (a model), with real processes.

**Symptom:** When the overlap of a rotated publish token ended, `souphttpclientsink` got 401, while ffmpeg continued. The expiry of a signed token had the same effect.

**Cause:** That sink sends one stream as many requests with `Content-Range`, and each was authorized anew. The manual calls them one body, and lets open streams outlast an expiry, so the code was wrong.

**Fix:** A request with the URL, the token and the next offset of an open upload has that upload's permission. It can start no other upload. A revocation ends the upload, so its next request gets 401.

**Cost:** None. These requests still count against the rate limit, and no longer verify a signature each.

**Test:** `test_ranges_outlast_the_overlap_of_their_token_but_not_its_revocation` in `tests/node/ingest/test_transport_stream_publishers.py`.
