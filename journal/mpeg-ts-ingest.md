# Cutting MPEG-TS into frames

## Problem

The overlay carries frames with a keyframe flag. A player must be able to start at any keyframe, with the PAT and the
PMT first. A video PES packet does not state its length, so its end is known only when the next one starts.

## Options

| option | why not, or why |
| --- | --- |
| Remux with ffmpeg or PyAV | A process or a large library in every origin, and the bytes change. |
| One frame per picture, closed by the next picture | Adds a frame interval of delay, 40 ms at 25 fps, and holds data without limit if no picture follows. |
| One frame per read | A source that sends 1,316-byte datagrams gives 380 frames/s at 4 Mbit/s, each with 48 bytes of headers. |
| Close at the next picture, after 10 ms or at 1 MiB | Chosen. ffmpeg writes a picture at once, so 150 pictures gave 152 to 156 frames, with H.264, H.265, MPEG-2 and a constant mux rate. |

**Tables.** Keeping the PAT and PMT at the edge would need state per channel on every node, and a way to fetch it at a
cold edge. So the origin puts them at the start of every keyframe. ffmpeg already sends them there, and the stream is
then unchanged. For other muxers they are inserted, and the continuity counters of those two PIDs are renumbered,
because a repeated counter marks a duplicate packet.

**Keyframes.** `random_access_indicator` decides. For a stream that never sets it, the first packet of a picture is
searched for a parameter set or an IDR slice. The search is off once the indicator has been seen, because some encoders
repeat parameter sets before pictures that are not random access points.

**After a gap** a player gets nothing until the next keyframe. A frozen picture is better than pictures decoded from
missing references.

## Not done

Several programs in one stream pass through, but only the first has keyframes. An open GOP's leading pictures cannot be
decoded by a player that joins there.
