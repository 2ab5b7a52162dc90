# Metering and policing publishers

This replaces the peak envelopes of [envelopes.md](envelopes.md). [link-sizing.md](link-sizing.md) has the meter itself.

| fault | cause | fix |
| --- | --- | --- |
| One viewer behind a full trunk, or a planner outage, disconnected the publisher. | The origin waited for a grant of its envelope, and refused the stream after 2.5 s. | The planner adopts every descriptor and refuses pairs instead. The origin refuses only at 8 times the envelope, or above its own egress. |
| A 0.5 s stall lost frames on a full trunk. | The policer allowed 0.2 s of jitter. The rest had low priority, on a link without spare. | The burst after a stall of up to 0.7 s conforms. The case has p99 36 ms and no gap; its neighbours have 39 ms. |
| 200,000 empty frames stalled the origin. | Policing counted bytes, and one read was published without yielding. | A bucket of records (2,000 a second after 10,000), and a yield every 64 frames. The other channel's maximum delay went from 51 to 54 ms. |
| One outsized frame kept other channels refused. | It became the channel's burst. | The meter ignores an isolated outlier. |
| A constant-rate multiplex reserved a multiple of its rate. | Its pictures differ in size, but arrive in pieces and are forwarded in pieces. | A stream with a third of its bytes in continuation frames is measured by frame, on a clock that advances with its bytes. |

## What failed

- Credit after any silence. A channel that started at 7 times its rate after 2 s of idleness delayed its neighbour by
  219 ms. A silence above 0.7 s now earns nothing.
- Cutting a stream without picture starts into parts of 0.5 s. A 43 Mbit/s multiplex then required 318 Mbit/s, because the
  parts looked like pictures of variable video. By frame it requires under 1.1 times its rate.
- Recognizing a multiplex only by its paced arrival. `ffmpeg -muxrate 43M` writes each picture with its padding at once,
  got the prior of variable video, and required 199 Mbit/s. Null packets now mark a stream as constant-rate too.
- Backpressure for floods was considered and not built: the flooded channel's edges would still handle every frame.

## Keyframes before a measurement

A stream's first real keyframe, of 0.6 s at the declared rate, exceeded the declared bucket of 0.33 s and reached a waiting viewer
as a repair, after 476 ms. One keyframe of an unmeasured stream in 30 s now gets the credit of a stall, so the worst burst
on a link is unchanged.

After an origin failover, the backup origin reported the declared descriptor, because it took its meter's only with a published frame.
The planner adopted that, and the correction waited a second for a routine epoch. Keyframes in between were up to 785 ms late.
