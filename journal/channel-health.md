# Channel health

With 2% loss at a source and 20 decode errors in 12 s, `status` was `healthy`.

| decision | alternative | reason |
| --- | --- | --- |
| The checks are one compiled pass, with their state in one array. | Count in the segmenter's loop. | That loop skips most packets, and the steady path skips the loop. |
| Table intervals follow the PCR, or without one the arrival time less the stalls. | Arrival time, as a probe on a cable uses. | Each stall of TCP or of the origin would count as PAT and PMT errors. |
| Only video and audio PIDs must recur. | All PIDs of a PMT. | Cues and subtitles pause for minutes. |
| Errors within one second make a row with the state `healthy`. | Any error degrades the cluster. | With 3,000 sources it would never be healthy. The row still reaches the timeline. |
| The rows travel as opaque bytes in the origin's report. They change every 5 s, or with a state. | A message of its own, or scraping the origins. | Every replica has them without new routing, and the planning worker does not decode them. |
| Stalls are counted in the timer that expires at a silence. | Sample each 0.1 s. | No further wake-up. A standby origin's timer expires 40 ms earlier, so it can miss a stall below 1.2 s. |

None of the alternatives was built. Clean streams of ffmpeg and GStreamer give no errors over any protocol; `tests/end_to_end/test_headends.py` checks that.
