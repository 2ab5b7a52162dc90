"""The tokens and signing keys that a cluster accepts. They are saved with the epochs, and hold no secret."""

from typing import Literal, get_args

import msgspec

TokenRole = Literal["admin", "publish", "view"]
CredentialKind = Literal["admin", "publish", "view", "key"]


class InvalidTokenError(Exception):
    """The message names the cause, and never contains the token."""


class UnknownTokenError(InvalidTokenError):
    """No valid credential matches the token or its signature."""


class UnknownCredentialsError(Exception):
    """The process has had no current epoch, so it cannot tell a valid token from a revoked one."""


class Credential(msgspec.Struct, frozen=True):
    kind: CredentialKind
    value: str  # A token's SHA-256 hash, or the PEM of a public key that verifies signed tokens.
    expiry_time_s: float | None = None  # Unix time; set when the credential is replaced.
    # Set by a rotation. It exceeds the previous epoch, so it also increases across a loss of epochs.
    version: int | msgspec.UnsetType = msgspec.UNSET
    # Set once a planner has seen the expiry. Such a credential only records that time, whatever a node's clock shows.
    has_ended: bool | msgspec.UnsetType = msgspec.UNSET

    def is_valid(self, now_s: float) -> bool:
        return not self.has_ended and self.was_valid(now_s)

    def was_valid(self, time_s: float) -> bool:
        return self.expiry_time_s is None or time_s < self.expiry_time_s


class SignedCredentials(msgspec.Struct, frozen=True):
    credentials: tuple[Credential, ...]
    certificate: bytes  # The signing planner's, in DER.
    signature: bytes


def has_later_rotation(credentials: tuple[Credential, ...], other: tuple[Credential, ...]) -> bool:
    """Return whether `credentials` has a later rotation than `other`, of any kind."""
    return merge_credentials(other, credentials) != other


def merge_credentials(preferred: tuple[Credential, ...], other: tuple[Credential, ...]) -> tuple[Credential, ...]:
    """Return `preferred`, except for the kinds of which `other` has a later rotation."""
    kinds = {kind for kind in get_args(CredentialKind) if _get_version(other, kind) > _get_version(preferred, kind)}
    return (*(each for each in other if each.kind in kinds), *(each for each in preferred if each.kind not in kinds))


def _get_version(credentials: tuple[Credential, ...], kind: CredentialKind) -> int:
    return max((each.version or 0 for each in credentials if each.kind == kind), default=-1)
