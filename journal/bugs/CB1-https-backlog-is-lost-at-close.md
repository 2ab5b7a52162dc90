# CB1: an HTTPS publisher that closed after a backlog lost its last frames

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After a network stall of 1.5 to 1.8 s before the end, viewers lacked the last pictures, with no gap marker.
- **Cause.** aiohttp pauses the transport above 512 KiB. uvloop's TLS layer then reads up to 256 KiB more, and discards that if it reaches the end of the TCP stream.
- **Fix.** A paused transport stops reading as soon as it holds any ciphertext, so it reads that end only after it has delivered the rest.
  Then 5 of 8 uploads of 3,000 small chunks still lost some, which aiohttp's paused parser held. The close now passes those to the body too.
- **Cost.** The kernel buffers those bytes instead.
- **Test.** `tests/runtime/test_tls_backlog.py`.
