# C1: too few epochs across leader changes on a busy host

**Found by** CI, and traced by an independent tester (a model). `test_leader_is_paused_isolated_and_killed_while_it_saves_epochs` saved 33 epochs
instead of over 50. The other failures of that CI run are not covered here.

**Causes.**

- J1: An operator's change called a function of the HTTP module in the worker. Each leader's first change made its worker import 387 modules, in 0.47 s
  of CPU time, and no epoch or repair was planned meanwhile.
- J2, from the second fix of S2: Each replica wrote `highest-epoch.json` in a thread after every epoch, just as the leader's other threads answered the change.

**Fix.** The worker's calls are methods of `WorkerState`. The file is written each second, and at once when it lags by over 25 epochs. A skip exceeds
it by at least 100.

| four such tests at once, which saturate four CPUs | epochs | longest interval | failed |
| --- | ---: | ---: | ---: |
| before | 37 to 52 | 2.16 s | 7 of 8 |
| without the import | 43 to 76 | 1.14 s | 13 of 28 |
| and with batched writes | 52 to 72 | 1.08 s | 0 of 12 |
| and without any write | 63 to 81 | 1.31 s | 0 of 28 |

**Cost.** If that file is the only witness, `lost_epochs` can omit the last second.

**Tests.** `test_operator_change_does_not_make_the_worker_import_the_http_server` and `test_highest_epoch_is_written_in_batches_*`.
