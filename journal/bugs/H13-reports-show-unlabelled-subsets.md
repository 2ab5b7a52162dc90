# H13: reports showed subsets as totals

**Finder.** An independent tester (a model).

**Symptom.** A fault's row said "lost frames 0" for 3,244, and the `simulate` page said "Late pairs 0" without a delay check.

**Cause.** The row omitted the pairs that the fault cut off, and two different stalls had one label.

**Fix.** The row has all lost frames, each stall's label says what it covers, and what was not measured has no number. The page
also shows overloaded links.

**Cost.** None.

**Test.** `tests/simulation/test_report_figures.py`.
