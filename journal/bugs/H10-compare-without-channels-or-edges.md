# H10: `compare` ended in a traceback

**Finder.** An independent tester (a model).

**Symptom.** It did so for a scenario without channels or without edges.

**Cause.** The baselines select hubs among the edges, by the channels' traffic.

**Fix.** Such a scenario has nothing to compare, and the command says so with status 2.

**Cost.** None.

**Test.** `tests/simulation/test_report_figures.py`.
