# CF1: `status` stayed healthy with expired certificates

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** After the identities of the planners, the frontend and an edge had ended, `status` showed no problem. None of them could have reconnected.
- **Cause.** TLS checks a certificate only in the handshake, and only the metric read its end.
- **Fix.** The problem kind `expired_certificates`. A node reports its own certificates. A planner checks its own, and the identities of the connected
  planners and frontends. Nodes read `notAfter` without `cryptography`, whose import would cost each 7 MiB.
- **Cost.** A new field in the node's report.
- **Test.** `tests/end_to_end/test_expired_certificates.py`.
