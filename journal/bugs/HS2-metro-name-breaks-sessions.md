# HS2, HS17, HS21: valid sessions get errors

Found by an independent tester (a model).

| ID | symptom | cause | fix |
| --- | --- | --- | --- |
| HS2 | With one DNS name for a metro, 6 of 12 ffmpeg players got 403. | An edge that served a steered request itself gave relative URIs, so the next connection could reach any edge. | Steered sessions get the edge's `http_url` if the site has several edges. |
| HS17 | After an edge's pause of 22 s, its sessions got 403. One expired after 19.3 s. | The timeout counted the pause, and ran from the start of the latest lease. | It excludes a late check's delay, and runs from the lease's end. |
| HS21 | `Content-Length: 0` gave 405. | The worker passed on every request with that header. | It passes on only those with a body. |

Letting every edge accept the session was rejected: each would join the channel and count the viewer.

**Cost.** A steered viewer must reach `http_url` even without a redirect. An idle session counts for 2 s longer.

**Test.** `test_steered_session_names_its_edge_also_without_a_redirect` and `test_pause_of_an_edge_expires_no_session` in
`tests/virtual_time/test_hls.py`, and `tests/node/output/hls/test_requests.py::test_head_requests_and_empty_bodies_cost_no_session`.
