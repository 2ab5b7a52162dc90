# CH2: a standby kept a steered request whose channel it could not receive

- **Found by** an independent tester (a model), on real processes. It was a regression of the fix for V3.
- **Symptom.** The home edge of a site with two edges was 92% full, and the trunk and that edge's egress were scarce. `/v1/watch` at the standby got 503 `capacity`
  for 5 of 12 channels, although the home edge could serve them.
- **Cause.** The standby kept the request because the home edge was nearly full. An ingress node redirects no blocked join, and at the refusal no time was left for a redirect.
- **Fix.** A request that was kept for that reason is redirected if its join still lacks capacity after 0.5 s.
- **Cost.** Such a viewer starts 0.5 s later than after an immediate redirect.
- **Test.** `tests/end_to_end/test_steering_at_blocked_standby.py`.
