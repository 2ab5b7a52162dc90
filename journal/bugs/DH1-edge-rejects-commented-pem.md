# DH1: an edge rejected a valid `https.pem` with delimiters in a comment

- **Found by** an independent tester (a model) of [DD1's fix](DD1-pem-comment-terminates-edge.md), on real processes.
- **Symptom.** The origin served the new certificate, but the edge kept the previous one.
- **Cause.** An edge parses the file again with `cryptography`, which also finds delimiters inside a line.
- **Fix.** `ServerCertificate` keeps only the blocks whose delimiters are whole lines, as OpenSSL does.
- **Test.** `test_edge_serves_a_certificate_despite_delimiters_in_a_comment` in `tests/node/test_https_certificates.py`.
