# DC5: a cut-off follower kept `RelaytreeRefusedPairs` firing

- **Found by** an independent tester (a model), on real processes.
- **Cause.** Three rules took the maximum over all planners, including one with an outdated epoch.
- **Fix.** They use only the leader's figures.
- **Cost.** Without a leader, only `RelaytreeNoLeader` fires in their place.
- **Test.** The case "outdated plan of a follower" in `tests/end_to_end/test_alert_rules.py`.
