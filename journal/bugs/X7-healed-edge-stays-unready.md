# X7: a healed edge stayed unready, and `/v1/watch` was refused beside it

- **Found by** an independent tester (a model), as a regression of [E6](E6-steering-to-throttled-edge.md): for 7.5 to 10 s after a heal.
- **Cause.** A starved edge failed `/readyz` and offered no capacity, so no load returned to show the heal.
- **Fix.** `/readyz` fails only for a present overload. An overloaded edge answers probes with the lowest positive share, which makes it the last choice.
- **On real processes,** one of two throttled edges was still unready 5 s after its heal before the fix, and none after it (one run each).
- **Test.** `tests/node/viewers/test_overloaded_edge.py`.
