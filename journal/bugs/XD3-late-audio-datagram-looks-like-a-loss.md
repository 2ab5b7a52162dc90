# XD3: the late first datagram of an audio PES packet looks like a loss (open, as part of IG16)

Found by an independent tester (a model).

**Symptom.** ffmpeg's audio PES packets have 16 packets by default. If the first datagram of one arrives over plain UDP after its rest, it is not repaired (26 of 26). The input counts `lost_datagrams`.

**Cause.** The counters repeat after 16 packets, so the late datagram also continues the rest. The arrivals have one gap, like a loss. The second gap comes with the next PES packet, after the reorder timeout.

**Options.** None was built.

- Accept an order without a gap although the arrivals have only one. A real loss of the first datagram, followed by the start of the next PES packet, has the same counters. That start would then move before the rest of the damaged packet, and damage a second one.
- Hold the datagrams until the next audio. That delays the video by the interval of the PES packets, also at each real loss.
- Compare the PES timestamps, or prove the order by `PES_packet_length`. The length fits both cases, so it would take the timestamps, and a model of their interval. This is the option to try.

**Test.** `test_late_first_datagram_of_a_pes_packet_of_16_packets_is_repaired` in `tests/node/ingest/listeners/test_datagram_order.py`, which is expected to fail.
