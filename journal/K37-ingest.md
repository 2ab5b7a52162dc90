# K37: a publisher that closes at once loses its last frames

Found by the project's own runs. aiohttp cancels a handler when its connection closes, and discards the unread body.

**Fix.** For a publisher's request, the loss of the connection ends the body, and takes effect when the handler has finished.
**Cost.** This uses private attributes of aiohttp. A publisher that is killed inside a record is now logged as rejected.

**Open.** Open GOPs still give decode errors at a join, and the other programs of a multiplex start at the reference stream's keyframe.
Both need a filter for each viewer that changes the bytes; none was tried.

**Test.** `tests/node/ingest/test_publisher_close.py`.
