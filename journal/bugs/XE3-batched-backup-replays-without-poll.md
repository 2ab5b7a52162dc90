# XE3: a backup encoder that writes in batches replayed without a poll

**Found by** an independent tester (a model), on real processes. With batches of 0.2 s, a reset of the main encoders ended 4 of 8 streams behind a busy trunk, as in FA6.

**Cause.** The replay did not wait for the paths' spare rates if frames were over 0.1 s apart.

**Fix.** That limit is 0.6 s. The wait begins and ends at a frame, so it then lasts for at most 1.5 s. The script ends no stream.

**Cost.** After a disconnection, such a publisher's replay starts 0.3 to 0.9 s later.

**Test.** `test_takeover_by_a_publisher_that_writes_in_batches_*` in `tests/node/core/test_pacing.py`.
