"""The signed part of a session's URIs. Every edge can verify it, because its key comes from the link secret."""

import base64
import functools
import hmac
import secrets
import struct
from typing import NamedTuple

from relaytree.model.credentials import CREDENTIAL_ID_SIZE

_FIELDS = struct.Struct(f"!10sHHI{CREDENTIAL_ID_SIZE}s")
_SIGNATURE_SIZE_BYTES = 16  # With the fields, a multiple of 3, so that a token has only one spelling.
_TOKEN_LENGTH = (_FIELDS.size + _SIGNATURE_SIZE_BYTES) * 4 // 3
_MAX_CACHED_TOKEN_COUNT = 16_384  # Each session's token is verified again for each lease.


class SessionClaims(NamedTuple):
    session_id: bytes
    first_edge: int  # It has admitted the session.
    second_edge: int  # `NO_NODE` if the playlist lists none.
    start_time_s: int  # Unix time.
    credential_id: bytes  # Of the token that has opened the session.


def create_claims(first_edge: int, second_edge: int, time_s: float, credential_id: bytes) -> SessionClaims:
    return SessionClaims(secrets.token_bytes(10), first_edge, second_edge, int(time_s), credential_id)


class _SignatureError(Exception):
    pass


class SessionSigner:
    """A token is valid for one `scope`, which is the name of a channel or of a program."""

    def __init__(self, link_secret: bytes) -> None:
        self._key = hmac.digest(link_secret, b"relaytree hls session", "sha256")
        self._read_claims = functools.lru_cache(_MAX_CACHED_TOKEN_COUNT)(self._read_signed_claims)

    def sign_token(self, claims: SessionClaims, scope: str) -> str:
        data = _FIELDS.pack(*claims)
        signature = hmac.digest(self._key, data + scope.encode(), "sha256")[:_SIGNATURE_SIZE_BYTES]
        return base64.urlsafe_b64encode(data + signature).decode()

    def verify_token(self, token: str, scope: str) -> SessionClaims | None:
        """`token` has only the characters of URL-safe Base64."""
        try:
            return self._read_claims(token, scope) if len(token) == _TOKEN_LENGTH else None
        except _SignatureError:
            return None

    def _read_signed_claims(self, token: str, scope: str) -> SessionClaims:
        """The cache keeps no exception, so invalid tokens take no memory, and displace no valid one."""
        claims = SessionClaims(*_FIELDS.unpack_from(base64.urlsafe_b64decode(token)))
        if not hmac.compare_digest(self.sign_token(claims, scope), token):
            raise _SignatureError
        return claims
