# DS1: a search inside a drain finds nothing (also AD10)

Found by an independent tester (a model).

**Symptom.** A period inside a drain showed "None". The removal of a drained edge showed as "back in service".

**Cause.** A drain was stored as two instants, and any drain that left the plan counted as `undrain`.

**Fix.** A search pairs each drain with the entry that ends it: an `undrain`, a removal, or the drain of the node's site.
Storing the period instead was rejected, because the drains of earlier releases would have remained instants.

**Cost.** A planner's first search decodes every block, and keeps their drains. [A search of all blocks](../timeline.md#cost) takes 0.55 s.

**Test.** `tests/controller/test_timeline_selection.py`, and in a browser `tests/end_to_end/test_timeline.py`
