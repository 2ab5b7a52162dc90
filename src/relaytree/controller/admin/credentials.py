"""The rotation of tokens and signing keys."""

import re
from typing import Annotated

import msgspec
from msgspec.structs import replace

from relaytree.model.credentials import Credential, CredentialKind, Revocation, compute_digest, find_revocation
from relaytree.model.errors import InputError
from relaytree.runtime.signed_tokens import normalize_public_key

MAX_CREDENTIAL_COUNT = 32
MAX_ENDED_CREDENTIAL_COUNT = 8  # Each update of each node carries them.
MAX_OVERLAP_S = 366 * 86_400


class Rotation(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    value: str  # As in `Credential`.
    overlap_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_OVERLAP_S)]
    is_staged: bool = False  # Only add the credential, provided that the whole rotation would be accepted.


def rotate_credential(
    credentials: tuple[Credential, ...], kind: CredentialKind, rotation: Rotation, now_s: float, epoch: int = 0
) -> tuple[Credential, ...]:
    """Make `rotation.value` the current credential of `kind`; the others of that kind end within the overlap."""
    value, end_time_s = rotation.value, now_s + rotation.overlap_s
    if kind == "key":
        value = normalize_public_key(value)
    elif not re.fullmatch("[0-9a-f]{64}", value):
        raise InputError("value is invalid; expected the token's SHA-256 hash as 64 lower-case hexadecimal digits")
    if any(each.value == value and each.kind != kind for each in credentials):
        raise InputError(f"the token already has another role than {kind}")
    limited_credentials = tuple(
        replace(each, expiry_time_s=end_time_s) if each.kind == kind and each.is_valid(end_time_s) else each
        for each in credentials
        if each.value != value
    )
    version = max([epoch, *(each.version or 0 for each in credentials)]) + 1
    is_revoking = not rotation.overlap_s and not rotation.is_staged
    revocation = Revocation(version, compute_digest(value)) if is_revoking else find_revocation(credentials, kind)
    credential = Credential(kind, value, version=version, revocation=revocation or msgspec.UNSET)
    result = (credential, *(each for each in limited_credentials if each.is_valid(now_s)))
    if len(result) > MAX_CREDENTIAL_COUNT and rotation.overlap_s:
        raise InputError(f"{len(result)} credentials would be valid; the limit is {MAX_CREDENTIAL_COUNT}")
    if rotation.is_staged:
        return (credential, *(other for other in credentials if other.value != value))
    # An origin that was cut off compares these times with the starts of its publishers.
    ended = [other for other in limited_credentials if other.kind in ("publish", "key") and not other.is_valid(now_s)]
    ended.sort(key=lambda other: -(other.expiry_time_s or 0))
    return (*result, *(replace(other, has_ended=True) for other in ended[:MAX_ENDED_CREDENTIAL_COUNT]))
