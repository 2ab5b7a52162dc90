# DE3: the retries during a fault raised the join headroom for minutes

- **Found by** a developer (a model), in simulation, as a regression from [K17](K17-join-headroom-is-short.md).
- **Cause.** Each refused or ended request counts as a departure, and the session duration is a mean over 300 s. K17 raised the limit on the
  resulting headroom from 2.5 to 35% of the audience.
- **Fix.** If the departure rate of the last 30 s, plus four deviations, is under half of that mean, it replaces the mean.
- **Result.** In simulated curlew-300, 60% of the pairs retried three times from 15 s on. The bill at 120 s fell from 631 to 482; 679ea37 has 395.
- **Cost.** An audience that changes channels together, over 30 s apart, does not count as a recent rate.
- **Test.** `test_retries_during_a_fault_do_not_shorten_the_session_duration_for_minutes`.
