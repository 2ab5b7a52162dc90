"""The format of TLS 1.3 records (RFC 8446, section 5), for links and for viewers, whose workers load no compiler."""

import struct

MAX_RECORDS_PER_KEY = 1 << 23  # Section 5.5 allows 2^24.5 with AES-GCM.
HEADER = struct.Struct("!3sH")
MAX_PLAINTEXT_BYTES = 1 << 14
TAG_BYTES, NONCE_BYTES = 16, 12
# An inner plaintext ends with its content type.
ALERT, HANDSHAKE, APPLICATION_DATA = 21, 22, 23
KEY_UPDATE = bytes([24, 0, 0, 1, 0])  # With update_not_requested.
