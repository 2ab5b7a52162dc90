# DS4: a stall lasts as long as its alert

Found by an independent tester (a model).

**Symptom.** The path panel said "no video" for 10 s after a stall, and a stall of 3 s was recorded as 11 s.

**Cause.** An origin reported only the channels that had stalled in the last 10 s.

**Fix.** It also reports those that stall now. They give the explanation and the entry's end, and the others keep the problem listed. Stalls less than 10 s apart shared an entry until [XD4](XD4-timeline-merges-stalls-and-ends-drain.md).

**Cost.** One field in the report.

**Test.** `tests/controller/test_timeline_selection.py`
