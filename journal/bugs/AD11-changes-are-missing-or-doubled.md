# AD11: a moved event is missing, and a rotation appears twice (AD19)

Found by an independent tester (a model).

**Cause.** Events were compared by their description, which had no location. `token rotate` takes two epochs, and each raised the credential's version.

**Fix.** Events are compared by their definition. A rotation counts when its credential becomes the only one without an expiry.

**Cost.** None.

**Test.** `tests/controller/test_timeline_selection.py`
