# YL1: a throttled origin was no longer replaced

- **Found by** rerunning the independent script of O12. It passed 4 of 4 runs at 9b0c0df9, and 1 of 12 at d0be4293.
- **Symptom.** An origin's links were throttled to 40%. All four streams ended, although the backup origin was healthy.
- **Cause.** A failover needs a report of shed streams. The gateway moved every channel to its standby, and so had no excess left to shed. The standby
  shed those repairs because they shared the full trunk, but did not report that. Virtual time did not show it in 80 runs, because its gateway always shed a channel too.
- **Wrong guess.** I first reported the source while a leaving channel was still on its link. The script passed, but a trace showed that those channels had already been closed there.
- **Fix.** A standby that sheds a repair for a shared trunk reports its source. The failover now comes after 1.0 s, and the script passed 8 of 8 runs.
- **Cost.** One more report when a standby sheds such a repair. The bill was not measured.
- **Test.** `test_standby_reports_the_origin_whose_full_trunk_has_made_it_shed_repairs`, which injects the gateway's notice.
