# PV1: a new origin can repeat a table's version (open)

Found by a review of the project's code and records.

**Cause.** Each origin process knows only the tables that it has sent itself. A restart, or `apply` of another `origin`, forgets them.

**Options.** None was built.

| option | why not |
| --- | --- |
| A version from a hash of the table, or from the origin's index | It changes the bytes of streams that need no change, and still collides. |
| Send the first table twice, with two versions | It is right whatever the receiver holds, but changes every publication's first keyframe. A takeover begins at a later one. |
| The same at the edge, only if the versions collide | It changes nothing else. But a switchover's frames pass the edge's shared output without any code that reads them. |
| Pass the versions on in the switchover | The new origin has already cut its frames, and a restart has no predecessor. |

**Test.** `tests/node/ingest/test_encoders.py`, expected to fail.
