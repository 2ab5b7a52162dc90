# The SRT library

`python -m experiments.srt_libraries`: srt-live-transmit 1.5.1 sends 26,600 packets at 4 Mbit/s with a passphrase, through a proxy with a round trip of 40 ms
and random loss in both directions. Missing packets of two runs, on a busy shared machine:

| loss, latency | the system's libsrt 1.5.1 through ctypes | `tstrans` 0.8 |
| --- | ---: | ---: |
| none, 120 ms | 0; 0 | 0; 0 |
| 2%, 120 ms | 0; 0 | 0; 0 |
| 10%, 120 ms | 21; 133 | 42; 56 |
| 10%, 400 ms | 0; no result | 0; 0 |
| % of a core | 3.0 to 3.6 | 2.1 to 2.5 |

The run without a result timed out while other work took all CPUs. I did not find out whether that was the cause.

Recovery does not separate the two. `tstrans` is cheaper for one stream; the libsrt figure includes a poll every 10 ms, which an origin shares among its channels.
With 40 channels, a whole origin takes 2.0 to 2.4% per channel, like MediaMTX and ffmpeg; see [datagram-ingest.md](datagram-ingest.md).

I chose libsrt for its interface:

- The receiver of `tstrans` blocks and returns one packet per call. That needs a thread for each channel, and 2,660 calls a second that compete with forwarding for the GIL.
- libsrt has a callback during the handshake, so a caller with a wrong token gets a rejection code and costs no key derivation.
- It takes an existing UDP socket, so the kernel's `source` filter also protects SRT.
- `tstrans` is an alpha release. libsrt gets the distribution's security updates.

I did not measure `srtfu` and `srtkabuki`, which are at versions 0.0.11 and 0.0.5.

The passphrase is a file on the origin, because the topology goes to every node and into exports. Each channel has its own port, so that a plain token is a complete stream ID.
That costs three threads of libsrt for each channel.
