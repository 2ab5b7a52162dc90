# U26: packets of unlisted PIDs are dropped before the first keyframe

Found by the independent promise check (a model), with seed 5303.

**Cause.** For the first second, any unlisted PID was taken for video whose PMT was still due, even after all tables had arrived. Audio before the first PMT was dropped too.

**Fix.** The first packets wait for the tables, for at most that second, and then only video is removed.

**Cost.** None for a stream that begins with its tables.

**Test.** `tests/node/ingest/test_divided_pictures.py`
