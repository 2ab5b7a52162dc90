# DB1: steering redirected to an edge that no viewer could reach

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After the home edge's `https.pem` expired or its proxy died, healthy edges kept redirecting there. `follow_channel` yielded nothing.
- **Cause.** Probes use the data address, and the free share ignored the certificate. The client never asked an edge not to redirect.
- **Fix.** An edge that serves an expired certificate reports no free share, and is not ready. After two redirects to the same target have ended in a network or
  proxy error, the client sends `via` to each address once, so that an edge serves it if it can. One failure does not suffice: after a crash, the standby is the better edge.
- **Cost.** If the certificates of all edges expire together, none is ready, also for a load balancer that does not verify them.
- **Open.** Other clients are still redirected to a dead proxy. No probe of `http_url` was built: edges need not be able to reach or verify their public URLs,
  and a failed probe would then turn off steering in a working site.
- **Tests.** `test_edge_attracts_no_viewers_while_its_served_certificate_is_expired` in `tests/node/test_https_certificates.py`, and
  `test_repeated_redirect_to_an_unreachable_edge_is_avoided_until_a_stream_opens` in `tests/test_client_resumption.py`. The open part is in `tests/node/viewers/test_edge_limits.py`.
