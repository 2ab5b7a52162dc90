# IG9: a wildcard SRT input accepts no caller at a second address

Found by an independent tester (a model).

**Symptom.** A caller at a floating address timed out, without a message or a count.

**Cause.** libsrt 1.5.1 answers from a wildcard socket without `IP_PKTINFO`, so the kernel chooses the route's address.

**Fix.** The origin keeps the wildcard socket, and reads only each datagram's local address. It binds a listener there, which gets the caller's repeated handshake.
A listener for every address of the host was rejected without a trial: it takes three threads for each address and channel, and must follow new addresses.

**Cost.** The first call at an address waits for the caller's repetition, 0.25 s. An input that nobody has called has no threads.

**Test.** `tests/node/ingest/listeners/test_srt_addresses.py`
