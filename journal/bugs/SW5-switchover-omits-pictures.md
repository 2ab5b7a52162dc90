# SW5: a switchover omits the former origin's last pictures (open)

**Symptom.** With equal feeds at both origins, 0.4 to 0.6 s of pictures are missing at a switchover, although no sequence number is.

**Cause.** The predecessor stops one *lead* before the successor's keyframe, so that every edge has changed its tree when that keyframe leaves. Neither origin numbers the pictures of the lead.

**Attempt.** Two shorter leads were run in virtual time, on the network of `tests/virtual_time/test_origin_switchover.py`. Each cell has the omitted time and the worst delay of the successor's frames, in seconds.
A negative time is repeated instead.

| channel, trunks | today | a lead of 0.1 s | the request follows the keyframe |
| --- | --- | --- | --- |
| 1 Mbit/s, 20 ms | 0.53, 0.04 | 0.21, 0.04 | −0.11, 0.20 |
| 6 Mbit/s, 20 ms | 0.53, 0.11 | 0.21, 0.11 | −0.11, 0.27 |
| the same with TCP's slow start | 0.53, 0.25 | 0.21, 0.25 | −0.11, **0.41** |
| 6 Mbit/s, 50 ms | 0.73, 0.15 | 0.29, 0.15 | −0.19, **0.48** |

Neither was kept. The second omits nothing, but makes frames late without a fault in two of four cases, on idle links. The first still omits pictures, and spends the margin for a queue before the end mark, which these runs did not have.

**Why no lead does both.** An edge may subscribe to the new tree only after the end mark, or the two trees could form a loop. Without a lead, the first keyframe therefore waits for the former path's delay and queue, and for the
subscription. Links are sized so that a keyframe may use all of the slack itself, so that wait makes it late. A higher temporary reservation on both trees would help only where the two paths together are within the delay bound.

| other option | problem |
| --- | --- |
| Skip a sequence number, so that viewers get a marker. | A planned operation must give no gap. |
| The successor starts with its retained GOP. | That GOP is late, and repeats up to 2 s. |

**Test.** `test_switchover_between_equal_feeds_omits_no_picture` in `tests/virtual_time/test_hls_load.py`, an expected failure.
