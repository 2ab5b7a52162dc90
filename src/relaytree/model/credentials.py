"""The tokens and signing keys that a cluster accepts. They are saved with the epochs, and hold no secret."""

import hashlib
import struct
from collections.abc import Iterable
from typing import Literal, get_args

import msgspec

TokenRole = Literal["admin", "publish", "view"]
CredentialKind = Literal["admin", "publish", "view", "key"]

_CREDENTIAL_ID = struct.Struct("!BQ8s")  # The index of the kind, the version, and the digest of the value.
CREDENTIAL_ID_SIZE = _CREDENTIAL_ID.size
_KINDS: tuple[CredentialKind, ...] = get_args(CredentialKind)


class InvalidTokenError(Exception):
    """The message names the cause, and never contains the token."""


class UnknownTokenError(InvalidTokenError):
    """No valid credential matches the token or its signature."""


class UnknownCredentialsError(Exception):
    """The process has had no current epoch, so it cannot tell a valid token from a revoked one."""


class Revocation(msgspec.Struct, frozen=True):
    """A rotation without overlap. It revokes every earlier credential of its kind that has another value."""

    version: int
    digest: bytes  # Of the value that it made current.


class Credential(msgspec.Struct, frozen=True):
    kind: CredentialKind
    value: str  # A token's SHA-256 hash, or the PEM of a public key that verifies signed tokens.
    expiry_time_s: float | None = None  # Unix time; set when the credential is replaced.
    # Set by a rotation. It exceeds the previous epoch, so it also increases across a loss of epochs.
    version: int | msgspec.UnsetType = msgspec.UNSET
    # Set once a planner has seen the expiry. Such a credential only records that time, whatever a node's clock shows.
    has_ended: bool | msgspec.UnsetType = msgspec.UNSET
    # The latest of its kind. Each rotation copies it, so that it also reaches a node that has missed many epochs.
    revocation: Revocation | msgspec.UnsetType = msgspec.UNSET

    def encode_id(self) -> bytes:
        """Return what `is_credential_revoked` requires, on any node and also after the credential has ended."""
        return _CREDENTIAL_ID.pack(_KINDS.index(self.kind), self.version or 0, compute_digest(self.value))

    def is_valid(self, now_s: float) -> bool:
        return not self.has_ended and self.was_valid(now_s)

    def was_valid(self, time_s: float) -> bool:
        return self.expiry_time_s is None or time_s < self.expiry_time_s


class SignedCredentials(msgspec.Struct, frozen=True):
    credentials: tuple[Credential, ...]
    certificate: bytes  # The signing planner's, in DER.
    signature: bytes


def compute_digest(value: str) -> bytes:
    return hashlib.sha256(value.encode()).digest()[:8]


def find_revocation(credentials: Iterable[Credential], kind: CredentialKind) -> Revocation | None:
    """Return the latest one of `kind`."""
    revocations = (item.revocation for item in credentials if item.kind == kind and item.revocation)
    return max(revocations, key=lambda revocation: revocation.version, default=None)


def is_credential_revoked(credentials: Iterable[Credential], credential_id: bytes) -> bool:
    kind_index, version, digest = _CREDENTIAL_ID.unpack(credential_id)
    revocation = find_revocation(credentials, _KINDS[kind_index])
    return revocation is not None and version < revocation.version and digest != revocation.digest


def has_later_rotation(credentials: tuple[Credential, ...], other: tuple[Credential, ...]) -> bool:
    """Return whether `credentials` has a later rotation than `other`, of any kind."""
    return merge_credentials(other, credentials) != other


def merge_credentials(preferred: tuple[Credential, ...], other: tuple[Credential, ...]) -> tuple[Credential, ...]:
    """Return `preferred`, except for the kinds of which `other` has a later rotation."""
    kinds = {kind for kind in _KINDS if _get_version(other, kind) > _get_version(preferred, kind)}
    return (*(each for each in other if each.kind in kinds), *(each for each in preferred if each.kind not in kinds))


def _get_version(credentials: tuple[Credential, ...], kind: CredentialKind) -> int:
    return max((each.version or 0 for each in credentials if each.kind == kind), default=-1)
