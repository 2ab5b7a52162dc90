"""Decrypts a connection's input beside the event loop's TLS protocol, which would copy each byte three more times."""

import ssl
from typing import Any


class TlsInput:
    """Stands in for `context` in that protocol. Both then read from one session, so they can alternate at any byte."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self._context = context
        self.is_ended = False  # By close_notify, or by an invalid record.

    def wrap_bio(self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, **options: Any) -> ssl.SSLObject:
        self._incoming, self._session = incoming, self._context.wrap_bio(incoming, outgoing, **options)
        return self._session

    def decrypt_data(self, data: memoryview, buffer: memoryview) -> memoryview:
        """Return the plaintext, at the start of `buffer`. That may contain `data`, and must hold two more records."""
        incoming, read_record, size = self._incoming, self._session.read, 0
        incoming.write(data)
        try:
            while incoming.pending:
                if not (record_size := read_record(len(buffer), buffer[size:])):
                    self.is_ended = True
                    break
                size += record_size  # type: ignore[operator]
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self.is_ended = True
        return buffer[:size]

    def has_unread_data(self) -> bool:
        """The protocol has input that it passes on when its reader resumes."""
        return bool(self._incoming.pending or self._session.pending())
