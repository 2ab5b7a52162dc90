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

**After a gap** a player gets nothing until the next keyframe. A frozen picture is better than pictures decoded from
missing references.

## Which pictures are keyframes

The first rule took the first program's first video stream, and trusted `random_access_indicator` for good once it had seen one.
Ordinary streams broke it both ways. Joins got `no_keyframe` if that stream had no packets, was scrambled without the indicator, or
lost the indicator at a source change. They started inside a GOP if every picture had the indicator or the first program was audio.
All are one fault: the origin believed declarations instead of content.

| question | now |
| --- | --- |
| which stream | The first listed video of any program that has packets; else the first other stream that has. |
| which picture | The headers up to the first slice decide: an IDR or IRAP picture, or parameter sets with an I slice or a recovery point. |
| the indicator | Counts only where the previous picture lacked it, or where the headers are unreadable. |
| unreadable and unmarked for 12 s | Every picture is a start. A player that can descramble finds its own keyframe. |

Reading only a picture's first packet is not enough: x264's first SEI has about 700 bytes, and captions have the same effect. The
segmenter therefore holds a picture until its first slice header has arrived, within the same 10 ms. Classifying when the segment
closes was rejected, because inserted tables would need counters below those of tables that the segment already holds.

A new publisher that starts in mid-GOP has its video discarded up to its first keyframe. Discarding whole segments is simpler, but
would also drop the SDT and the first audio of every ordinary stream.

## Synchronization

Five sync bytes at a stride of 188, 192 or 204 bytes lock the reader. The first version locked on the timestamp of 192-byte packets
when its high byte was 0x47, which lasts 0.6 s; the later of two runs that are 3 or 4 bytes apart now wins.

## Speed

The loop ran once per packet in Python. One regular expression now skips each run of packets that only continue a payload.
Per picture, five runs on a busy machine: 44 to 48 µs instead of 63 to 115 at 6 Mbit/s. At 0.5 Mbit/s the header search costs more
than the skipping saves: 21 to 23 µs instead of 17 to 19.

## Not done

Other programs of a multiplex start wherever the reference stream has a keyframe. An open GOP's leading pictures cannot be
decoded by a player that joins there.
