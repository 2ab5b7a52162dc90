# HS1: an fMP4 request crashes the edge

Found by an independent tester (a model). A design review (a model) found the repeated conversion and the lazy import.

**Symptom.** One session of an H.265 channel with an AC-4 track ended the relay process. With SMPTE 302M audio, each `.m4s` request
took 47 ms on the forwarding loop and failed. The first fMP4 request imported PyAV there, for 42 ms.

**Cause.** The muxer let libavformat probe every stream, and took its first audio stream, which had no decoder. Only two exception
types were caught, and only successes were cached.

**Fix.** libavformat probes only the keyframe's PID, and the origin names the audio stream ([HS5](HS5-HS6-fmp4-audio-depends-on-edge.md)).
There is one policy for exceptions. Conversion and packaging hold only derived state, so any exception there stays in its channel:

| exception in | effect |
| --- | --- |
| a conversion | 404 with the cause, cached for that part or initialization section |
| the rendering of a response | 503 `packaging_failed` for that request |
| a change of the windows | The channel's windows are discarded, requests get 503 `packaging_failed`, and the next keyframe starts anew. |
| anything else, such as a callback into the core | The node stops. |

A node imports PyAV at its start. An import in a thread would hold the interpreter's lock while it loads the libraries.

**Cost.** 4 MB of private memory and 46 ms at each node's start.

**Test.** In `tests/node/output/hls/`: `test_audio_stream_without_a_decoder_is_left_out`, `test_any_exception_of_the_muxer_fails_one_resource_once`,
`test_node_imports_the_muxer_before_its_first_request` and `test_exception_in_a_window_fails_hls_until_the_next_segment`.
