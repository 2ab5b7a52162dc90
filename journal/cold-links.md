# Cold links (VT7, SW1, FA5)

## Problem

A new TCP connection sends ten segments in its first round trip, and doubles that only while it has data to send. Small frames leave the window small, so the first keyframe
took up to four more round trips, even 2 s after the join. That was the most frequent cause of failed seeds.

## What a process can do

Without privileges, Linux offers no option for the initial window or the restart after an idle period, and only the system's congestion control or Reno. It does report the window, in `TCP_INFO`.

| option | result |
| --- | --- |
| Heartbeats on idle links | Not built. They would keep the window on virtual time only: the kernel also reduces a window that is not used. |
| Padding of one byte in each segment, because the window counts segments | Not built. It needs no tokens, but the receiver's window grows only with bytes. |
| Padding at all times | Not built. With Linux's defaults, every idle link would carry about half of its reservation. |
| **Padding for a few round trips, after a connection, a new subscription or a higher limit** | Kept. |
| **A join on a cold link is an admission probe** | Kept. Padding cannot help a keyframe in a link's first round trips. A viewer that requires a replay ends the probe ([YE1](bugs/YE1-resume-waits-for-cold-link-probe.md)). |
| **A successor's links of 40 ms or more connect before a failover's verdict**, instead of those of 100 ms | Kept. The link had no time to warm up between its handshake and its first frame. |

Padding takes only the free part of the window and the tokens that no keyframe needs. It pauses while the round trip shows a queue. It ends at the window that the token bucket cannot fill,
at 2 MiB, with a loss, after three round trips without growth, or after 2 s. A link whose whole slow start takes under 120 ms gets none.

## Results

Over the kernel's TCP, four viewers each joined a channel of 4 Mbit/s behind an idle trunk of 100 ms. Keyframes had 15 times the mean size. Each cell is one run.

| hosts | late frames before | after | highest delay before | after | first frame before | after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| BBR, with the manual's settings | 46 | 0 | 0.71 s | 0.20 s | 0.4 to 1.5 s | 0.24 s |
| Reno, with the manual's settings | 13, and a gap | 0 | 1.31 s | 0.18 s | 0.4 to 1.4 s | 0.24 s |
| Reno, with `tcp_slow_start_after_idle = 1` | 19 | 0 | 0.59 s | 0.18 s | 0.4 to 1.5 s | 1.1 to 1.4 s |

With 1.5% loss on trunks of 30 ms, three runs of each showed no difference.

FA5's failover of eight channels behind two trunks of 55 ms, on virtual time:

| code | streams ended |
| --- | ---: |
| before | 6 |
| padding and probes | 6 |
| and the early links | 0 |

Padding and probes were not measured apart, nor the early links without them. Over the kernel's TCP, that failover ended no stream in two runs. In one of them, one stream had a second gap marker, for one frame.

The first 40 seeds from 9000 with a trunk of 35 ms or more were played for 20 s with slow start: 13 failed before, and 8 after. Eight of the 13 passed, and three others failed.
Two of those have overlapping faults, and the third a forced switchover (SW2).

Of the ordinary seeds 8101 to 8160, the same ten fail before and after.

**Failed.** Padding first left room in the window for the link's planned rate. In a switchover the link is subscribed long before its first frame, so nothing was sent (seed 9063, one of those 8).
It now leaves room for what the link has really sent.

## Cost

- A long link sends up to about twice its final window of padding, inside its reservation.
- A join at the live frame on a cold link starts 0.4 to 1.2 s later than its grant.
- In a plan of up to 5,000 branches with trunks of 40 ms, a stall of an origin of over 0.3 s causes two epochs, and briefly reserves 200 kbit/s on each of its successor's long links.

## What remains

A repair cannot wait for a warm-up. With Linux's default, its idle link has lost the window (VT7). An early link's burst size permits only 64 KiB of padding, which is too little for many channels behind
trunks of 80 ms (FA5).
