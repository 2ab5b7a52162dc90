# Fragments that relays forward at once

## Problem

A relay forwarded a frame only after its last byte. A keyframe that takes 130 ms on a link sized for it took that long
again on every link of its path. The sizing prototype had 6.0% late pairs without fragments and 0.012% with them.

## Options

| design | cost | decision |
| --- | --- | --- |
| The origin always splits at 64 KiB. | Every node copies and reassembles every keyframe, outside the hot path and without `vmsplice`, also on wide links that never wait. | Not built. |
| A receiver forwards the part of a frame that a read contains. | Reads also end at tick and arena boundaries, so most splits would gain nothing. | Not built. |
| A sender splits a live frame only when its bucket cannot cover it. | Nothing on the hot path. A frame that waited for tokens was already copied by its receiver's parser. | Chosen. |

A fragment is 32 KiB, or 5 ms of the link's rate if that is more: a receiver polls once per tick.

## Details that mattered

- A fragment repeats its frame's header and adds an offset, so it can be split again, and needs no link state. Low-priority
  frames use the same format. One assembler per channel takes overlapping fragments from both parents of a move.
- Only the last fragment's watermark counts, and a relay writes its own there. With the first fragment's, a relay that
  froze its watermark in mid-frame would have a child with a higher one, which breaks the loop rule.
- A child that is granted in mid-frame gets the whole frame at the end. Resending the frame to all children whenever a
  channel leaves the hot path would be simpler, but doubles a keyframe on thin links during every move.

## Result

`tests/node/forwarding/test_fragments.py`: a 400 kB frame crosses five links of 8 Mbit/s within the 400 ms that its bytes
take on one of them, with under 1% of extra bytes.

CPU per input frame in `benchmarks/relay`, median (worst) of three alternating runs on a shared machine:

| profile | before | after |
| --- | ---: | ---: |
| 60 channels to 4 children | 71.2 (71.6) µs | 70.6 (71.3) µs |
| light | 185 (187) µs | 189 (207) µs |
