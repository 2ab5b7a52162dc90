"""The tokens and signing keys that a cluster accepts. They are saved with the epochs, and hold no secret."""

from typing import Literal

import msgspec

TokenRole = Literal["admin", "publish", "view"]
CredentialKind = Literal["admin", "publish", "view", "key"]


class InvalidTokenError(Exception):
    """The message names the cause, and never contains the token."""


class Credential(msgspec.Struct, frozen=True):
    kind: CredentialKind
    value: str  # A token's SHA-256 hash, or the PEM of a public key that verifies signed tokens.
    expiry_time_s: float | None = None  # Unix time; set when the credential is replaced.

    def is_valid(self, time_s: float) -> bool:
        return self.expiry_time_s is None or time_s < self.expiry_time_s
