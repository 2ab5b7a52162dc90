# K36: origin times are too early after a pause of the origin

Found by the project's own runs ([seed 209](../random-faults.md)). The origin assumed that a publisher which connected during its pause had started with the pause.

**Fix.** `TCP_INFO` tells when the kernel accepted the connection, and no frame is backdated beyond that. **Cost.** One system call for each publication.
A publisher that connects and sends only later in the same pause still gets times that are too early.

**Tests.** `test_origin_pause.py::test_frames_are_not_backdated_beyond_the_connection_of_their_publisher`, `test_publisher_close.py`.
