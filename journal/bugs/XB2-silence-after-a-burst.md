# XB2: a publisher's silence after a burst counts as the age of its next frames

- **Found by** an independent tester (a model), as a regression of [LM1's fix](LM1-unread-publishers.md).
- **Symptom.** After a backlog of 620 kB in small frames and 3 s of silence, viewers got a false `late` record of 2.9 s.
- **Cause.** The handler paused the connection at the read that emptied the socket. A paused socket counts as unread until its next read.
- **Fix.** A socket that is empty when it resumes counts as drained.
- **Cost.** One system call for each resumption.
- **Test.** `test_time_after_a_pause_of_an_empty_socket_is_no_wait`.
