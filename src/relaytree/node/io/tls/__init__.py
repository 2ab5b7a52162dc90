"""The TLS of data links and of viewers. Its modules add 14 MiB to a process, so import them only if TLS is enabled.

The OpenSSL that `cryptography` bundles does every handshake. `record_kernels` then takes over the bulk data of a
TLS 1.3 session, as kernel TLS would. See journal/tls-records.md.
"""
