# H9: the metro bound counted refused viewers

**Finder.** An independent tester (a model).

**Symptom.** `simulate --steering` reported a bill of 0.59 times its lower bound.

**Cause.** The bound came from the scenario's demand.

**Fix.** The simulator computes it in each sample, from the served viewers, as it does `lower_bound`. In `run`, both bounds
omit each viewer from a refused request until its next one.

**Cost.** A second bound for each sample.

**Test.** `tests/simulation/test_report_figures.py`, `tests/testbed/checker/test_report.py`.
