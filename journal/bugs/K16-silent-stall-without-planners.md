# K16: a silent stall when the origins could not reach each other

Found by the project's own runs. Without planners, viewers got keepalives although the backup had a publisher.

**Cause.** The origin forgot the other's publishers with its connection.

**Fix.** After a timeout it keeps the last known ones, and counts them while it reaches no leader. A refused or closed connection still clears them.

**Limit.** A publisher that starts or stops behind the partition cannot be known.

**Tests.** `tests/end_to_end/test_origin_faults.py::test_without_planners_streams_end_although_the_backup_origin_does_not_answer`.
