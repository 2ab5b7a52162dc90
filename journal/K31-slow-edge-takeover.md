# K31: the viewers of a destroyed machine resumed late (partly fixed)

**Found by:** the project's own runs.

**Symptom:** The median was 3.1 s, of which 2.5 s were the client's silence timeout.

**Cause:** A shorter timeout would close streams that are about to be repaired.

**Fix:** After 1 s of silence, `follow_channel` asks the next edge and keeps the silent stream open. Whichever delivers first
continues. One client of a paused edge was live again after 1.77 s, without loss. Other clients still depend on their own timeout.
The collapse of a full edge under a burst of resumes was not tried again.

**Cost:** A repair upstream that takes over 1 s causes one more request from each such client.

**Test:** `tests/end_to_end/test_silent_edge.py`
