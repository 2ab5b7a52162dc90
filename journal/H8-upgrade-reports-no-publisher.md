# H8: the upgrade from 0.1.0 reported every channel as `no_publisher`

**Finder.** An independent tester (a model).

**Symptom.** Between the planners' and the nodes' restarts, `status` was impaired and the alert fired.

**Cause.** An absent `published_channels` decodes like an empty one.

**Fix.** The frontend recognizes such an origin by its hello, and marks its reports.

**Cost.** Until an origin of 0.1.0 is upgraded, a missing publisher there is not reported.

**Test.** `tests/controller/test_status_evidence.py`.
