# K31: the viewers of a destroyed machine resumed late (partly fixed)

**Found by:** the project's own runs.

**Symptom:** The median was 3.1 s, of which 2.5 s were the client's silence timeout.

**Cause:** A shorter timeout would close streams that are about to be repaired.

**Fix:** After 1 s of silence, `follow_channel` asks the next edge and keeps the silent stream open. Whichever delivers first
continues. One client of a paused edge was live again after 1.77 s, without loss.

**Cost:** A repair upstream that takes over 1 s causes one more request from each such client.

**Test:** `tests/end_to_end/test_silent_edge.py`

## Other clients

An edge that repairs its path is silent for up to 1.9 s, so silence alone cannot end a stream in time. But its kernel still acknowledges segments.

| option for `subscribe` | result |
| --- | --- |
| Probe with a new connection | Not built: every viewer of a stalled channel would connect at once, and a full accept queue would end their streams. |
| **Chosen:** after 0.625 s of silence, send an empty line on the stream's connection, with a `TCP_USER_TIMEOUT` of 0.625 s | A stream whose segments were dropped failed after 1.74 s instead of 2.5 s. One that was only silent for 1.9 s continued. |

**Cost:** An outage of the viewer's own network breaks the stream as early. The edge reads two bytes from each such client in a long repair.

**Test:** `tests/test_client_host_probes.py`

**Remains:** A destroyed machine sends nothing, so no code of this project can notify ffmpeg or a browser. `subscribe` waits its 2.5 s at a paused process,
whose kernel answers, and on systems other than Linux.

## The burst of resumes

Three edges served 2,100 steered clients of 100 channels, at 32 kbit/s and 5 frames/s, with every process on the same 4 CPUs. An edge with 1,050 of them was paused.
They resumed after a median of 1.68 s and at most 1.86 s, with no gap, and no other client stalled for over 0.8 s. That is one run, with 2.4 s of steal.
The collapse at the full bitrate and relay duty was not tried again.
