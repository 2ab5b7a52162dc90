# XA3: streams end after a pause of their origin, if the encoder filled its window and then stalled

- **Found by** an independent tester (a model), as the remainder of SA1.
- **Symptom.** After a pause of 1 s, all three streams of 6 Mbit/s ended with `unreachable`, 0.7 s after the origin had resumed.
- **Cause.** SA1's fix kept the longer wait for idle keepalives if the window had been full.
- **Fix.** That exception is deleted. A publisher that holds a backlog sends it as soon as the window opens, and each of its frames postpones the keepalive anyway.
- **Cost.** None measured.
- **Test.** `test_keepalives_follow_a_pause_in_which_the_publisher_filled_the_window_and_became_silent`.
