# X4: standing join headroom tripled a small network's bill

- **Found by** an independent tester (a model): with one site at 150 ms and 4 of 60 channels watched, the bill rose from 10.6 to 30.7.
- **Cause.** [R3](R3-distant-joins-are-refused.md)'s standing headroom began at 140 ms, although ten crossings of up to 165 ms fit its 1.65 s.
- **Fix.** It begins above 160 ms. Without any, local clusters with `--data-tls` served 12 of 12 joins at 155, 170 and 185 ms, one run each.
- **Remains.** A site beyond 160 ms still pays for it.
- **Test.** `test_site_whose_joins_can_wait_for_an_epoch_has_no_standing_headroom` in `tests/planning/test_long_paths.py`.
