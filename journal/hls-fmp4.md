# Fragmented MP4 at the edge

## Problem

Apple devices play H.265 only from fMP4. All edges must serve the same bytes, also one that started a moment ago, and a part lasts 0.2 s.

## Options

Times are for one part of H.265 at 3 Mbit/s, from single runs on a shared machine.

| option | result |
| --- | --- |
| the origin converts, and the tree carries both formats | Twice the bill for such channels. Not built. |
| one long-lived muxer for each channel | Sequence numbers, durations and the first timestamp depend on when the edge began. Not built. |
| libavformat's demuxer and muxer for each part | Opening the demuxer alone takes 1.3 to 5 ms, reading 0.8 ms more. It loses the audio packet that a multiplexer has spread over two parts. |
| **own reader of PES packets, libavformat's parsers and a new muxer for each part** | The muxer takes 0.2 to 0.4 ms for a few pictures. The demuxer runs once for each initialization section, for 2 to 4 ms. |
| boxes written in Python, as in the prototype | It knew only H.264 and AAC. `hvcC`, `dac3` and `dec3` would be ours to maintain. |

The price is PyAV's 106 MB of libraries on disk. An edge imports it at its first fMP4 request, which takes 44 ms.

## What made the bytes differ, or failed

- `esds` had the bitrate that the demuxer had estimated from whichever segment an edge probed. It is now 0.
- Only the parameter sets enter the initialization section, because an encoder's SEI varies between keyframes.
- The muxer writes nothing without a sample, and no valid `moov` for AC-3 without an audio frame. So the initialization section is muxed with one
  frame of each stream, and a part without audio is muxed without that track. The first version looped forever on that `moov`, whose size was 0.
- With `empty_moov` the muxer applies no bitstream filter, and rejects ADTS.
- The 33-bit timestamps wrap, and an edge cannot count earlier wraps. Fragments use the origin's dates instead, which also rise across discontinuities.
- An audio frame belongs to the part in which it ends. A part waits for the previous one only if it begins inside such a frame.
