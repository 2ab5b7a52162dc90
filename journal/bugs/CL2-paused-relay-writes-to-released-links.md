# CL2: a paused relay wrote to links that had been released

- **Found by** `relaytree run curlew-300` with the traces: two of three runs of c630a90 failed with `byte_limit`, and none of three of 679ea37.
- **Symptom.** As it resumed, the relay wrote about 135 kB to one or two links whose reservation was 0 by then.
- **Cause.** Inferred, because those histories were not kept. A pause between a poll's reads and its writes went unnoticed, so the relay had not
  seen that its children had closed. The link records of 30 further pauses show one such write, within the limit.
  [X6](X6-silent-child-holds-its-trunk.md)'s fix releases these links sooner.
- **Fix.** No link is written more than 0.4 s after the reads. The next poll reads first. Two runs of the first 109 s passed, but their pauses missed that interval.
  Three later whole runs passed.
- **Cost.** One clock read for each written link.
- **Test.** `test_relay_that_is_paused_after_its_reads_writes_only_after_reading_again` in `tests/node/forwarding/test_incoming_links.py`.

## The pause between the check and the system call

| option | result |
| --- | --- |
| write at most 64 KiB for each clock check | Rejected untried. It excludes `vmsplice`, which pays only from 128 KiB, and a link worker would need its own copy of the rule. |
| **the target closes a link with a reset** | The source's kernel handles it during the pause, and fails the write. It costs one socket option for each connection. |

With TLS, a write of 200 kB after the target's close transmitted 82 kB before, and none now (`tcpi_bytes_sent`; `tests/node/forwarding/test_transport.py`).
That test replaces the expected failure, which required that no system call is made; no program can ensure that.

If the reset is lost too, as when the source is both paused and cut off and then resumes after the heal, it can still send one congestion window.
That is the limit of K29: no check is atomic with a write.
