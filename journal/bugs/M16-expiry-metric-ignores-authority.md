# M16: the expiry metric ignored ca.pem

**Finder.** An independent tester (a model).

**Symptom.** With an authority that ended in a day, the metric showed 823 days.

**Cause.** It read only the process's own certificates.

**Fix.** It has the label `use="authority"` too.

**Cost.** None.

**Test.** `tests/end_to_end/test_authority_expiry_metric.py`.
