# CB3: after a pause, an edge answered a valid token with 401

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The token was rotated, or the channel added, during the pause. Every waiting `follow_channel` raised.
- **Cause.** [L7's check](L7-isolated-edge-rejects-new-token.md) took a reachable source for a current epoch, but the control connection recovers later.
- **Fix.** For 2 s after a pause of over 1 to 1.5 s, an unknown token or channel gets 503 `unreachable`.
- **Cost.** A wrong token gets 503 in that time too. Each node has one more timer, every 0.5 s.
- **Test.** `test_edge_gives_no_final_answer_to_an_unknown_token_just_after_a_pause` in `tests/end_to_end/test_clients_of_isolated_edge.py`.
