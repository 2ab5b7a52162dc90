# LM1 and LM9: an origin left a publisher unread, hid that, and then policed it

**Found by** an independent tester (a model). Beside 190 HTTPS publishers, a declared channel of 400 Mbit/s became 6 to 12.6 s late, without a `late` record (LM1).
When an origin's other load ended, it read such a backlog at once and disconnected the publisher with 503 `capacity` (LM9).

**Causes.**

1. A busy origin slept through each tick, so its event loop had about three iterations a tick, and each read 64 KiB of a socket. [The CPU time of ingest](../ingest-cpu.md#reads-in-the-poll) has the new reader.
2. A frame's age began when the origin read it. Only a stall of the whole process was subtracted.
3. The peak bucket overflowed while the origin did not read, so the publisher lost the tokens for bytes that it had sent in time.

**The age.** Each reader tells the core when it last found the socket empty: the HTTP poller, the UDP kernel and the SRT listener. A partial upload gives its request's arrival, from `TCP_INFO`.
If that is over 50 ms ago, the frame is assumed to follow its predecessor at the stream's own interval, but not before that time. The estimate for stalls is the same compiled function.

| option | decision |
| --- | --- |
| The kernel's receive timestamps | Not built. Behind a full window the frames wait at the publisher, so a buffer of 6 MB would show 0.12 s of LM1's 6 s. |
| The time of the previous poll as the lower bound | Not enough: an idle origin has no polls, so a publisher's own pause would count. A check every 25 ms supplies the bound. |
| An empty socket ends the backlog | Not enough: the publisher may still hold seconds. After a late read of a full buffer, the backlog lasts while the estimated wait keeps falling. |
| The mean interval between frames, also for MPEG-TS | Wrong for a paced multiplex, whose backlog has fewer frames than its live stream. MPEG-TS uses its decoding times. |
| The estimate only in the slow path | Not built: a saturated origin would become slower still. |
| Abandon frames that waited over 3 s, as after a stall | Built and removed: a viewer whose stream was late, but alive, got a gap of 40 frames. |
| Idle keepalives as before | They carried the present time, so `late` ended and began again three times in 2 s. They now wait for up to 1 s after a frame that was left unread. |

With three busy loops on the origin's CPU for 4 s, the first `late` record of a 400 Mbit/s channel said 467 ms at a true 530 ms, `status` was `impaired`, and no frame was lost.
The stream then ended with `capacity`, and resumed. Three frames were late without a record, by at most 39 ms. That was one run.

**The policing.** The peak bucket's capacity grows by its rate times the unread duration, and so does that of the record bucket. Neither rate changes, so a flood is still refused while the origin is behind.

**Costs and limits.** The age is up to 50 ms too low. It is too high if a publisher of records lowers its frame rate during a backlog. A connection's wait before its request is handled is not counted.
The `end` of such a stream blames "a backlog before a full link", because the backlog then catches up like a publisher's own.

**Tests.** `tests/node/core/test_unread_frames.py`, `tests/node/ingest/test_body_poller.py`, `tests/node/ingest/listeners/test_unread_datagrams.py`, and the last test of `tests/node/io/test_poller.py`.
