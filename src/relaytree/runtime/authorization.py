"""What the holder of a token may do."""

import functools
import time
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from relaytree.model.credentials import (
    Credential,
    InvalidTokenError,
    TokenRole,
    UnknownCredentialsError,
    UnknownTokenError,
    is_credential_revoked,
)
from relaytree.runtime.config import hash_token
from relaytree.runtime.signed_tokens import verify_signed_token


class Permission(NamedTuple):
    role: TokenRole
    credential_id: bytes  # For `is_revoked`.
    channel: str | None = None  # None: every channel.
    max_viewer_count: int | None = None  # For one subscription. None: any number.
    is_srt_only: bool = False


class Authorizer:
    """`get_credentials` returns None while they are unknown. Before any rotation it is empty: `token_roles` applies."""

    def __init__(
        self,
        token_roles: Mapping[str, TokenRole],
        get_credentials: Callable[[], Sequence[Credential] | None] = tuple,
    ) -> None:
        self._initial_credentials, self._get_credentials = list_initial_credentials(token_roles), get_credentials

    def verify_token(self, token: str) -> Permission:
        now_s = time.time()
        return self._verify_token(token, lambda credential: credential.is_valid(now_s))

    def is_revoked(self, credential_id: bytes) -> bool:
        """Return whether requests that began with this credential must end. An expiry does not end them."""
        return is_credential_revoked(self._get_credentials() or (), credential_id)

    def was_token_revoked(self, token: str, time_s: float) -> bool:
        """Return whether `token` matches no credential that was valid at Unix time `time_s`, whatever its claims."""
        try:
            self._verify_token(token, lambda credential: credential.was_valid(time_s))
        except InvalidTokenError as error:
            return isinstance(error, UnknownTokenError)
        return False

    def _verify_token(self, token: str, is_valid: Callable[[Credential], bool]) -> Permission:
        if not token:
            raise InvalidTokenError("the token is missing")
        token_hash, keys = hash_token(token), dict[str, Credential]()
        credentials = self._get_credentials()
        if credentials is None:
            raise UnknownCredentialsError
        for credential in credentials or self._initial_credentials:
            if credential.kind == "key":
                if is_valid(credential):
                    keys[credential.value] = credential
            elif credential.value == token_hash and is_valid(credential):
                return _create_permission(credential, credential.kind)
        if not keys or token.count(".") != 2:
            raise UnknownTokenError("the token is unknown")
        claims, public_key = verify_signed_token(token, keys)
        return Permission(
            claims.role, keys[public_key].encode_id(), claims.channel, claims.viewers, claims.is_srt_only()
        )


@functools.lru_cache(maxsize=16)
def _create_permission(credential: Credential, role: TokenRole) -> Permission:
    return Permission(role, credential.encode_id())


def list_initial_credentials(token_roles: Mapping[str, TokenRole]) -> tuple[Credential, ...]:
    return tuple(Credential(role, token_hash) for token_hash, role in token_roles.items())
