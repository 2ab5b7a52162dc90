# DS5: the dashboard's player, filters and links (also DS6, AD20)

Found by an independent tester (a model).

**Symptom.** The player had no label, kept the former selection, and was silent when its edge died. A bad filter or a removed channel removed most panels, and "now" was invalid.
One *Play* without a publisher made the cluster `impaired`. Links led to a replaced planner.

**Cause.** The page read its selection and the planners' addresses once, and one handler caught the errors of all filters. An HLS request counts as a viewer.

**Fix.** The player asks the planner for the edge's URL, which it refuses without a publisher. It restarts at a change of the selection, and watches its own progress.
Each filter is checked alone. Each update has the addresses of the present `config.json`.

**Cost.** One read of `config.json` for each update of a page.

**Test.** `tests/end_to_end/test_timeline.py`, `tests/end_to_end/test_hls.py`
