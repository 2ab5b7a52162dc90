# M7: the preview ignored a change of origin

Found by an independent tester (a model). It showed the same bill and no ended viewer, and then the streams ended.

**Cause.** The estimate had no reports of origins, so it never handed over.

**Fix.** The estimate assumes a publisher at the new origin, and completes the handover. It lists the channels that O2's check keeps in `blocked_channels`.

**Tests.** `tests/controller/test_origin_previews.py`, `tests/end_to_end/test_preview_of_origin_change.py`.
