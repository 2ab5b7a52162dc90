"""What the holder of a token may do."""

import time
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from relaytree.model.credentials import (
    Credential,
    InvalidTokenError,
    TokenRole,
    UnknownCredentialsError,
    UnknownTokenError,
)
from relaytree.runtime.config import hash_token


class Permission(NamedTuple):
    role: TokenRole
    channel: str | None = None  # None: every channel.
    max_viewer_count: int | None = None  # For one subscription. None: any number.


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
        token_hash, public_keys = hash_token(token), []
        credentials = self._get_credentials()
        if credentials is None:
            raise UnknownCredentialsError
        for credential in credentials or self._initial_credentials:
            if not is_valid(credential):
                continue
            if credential.kind == "key":
                public_keys.append(credential.value)
            elif credential.value == token_hash:
                return Permission(credential.kind)
        if not public_keys or token.count(".") != 2:
            raise UnknownTokenError("the token is unknown")
        from relaytree.runtime.signed_tokens import verify_signed_token  # It adds 8 MiB to a node.

        claims = verify_signed_token(token, public_keys)
        return Permission(claims.role, claims.channel, claims.viewers)


def list_initial_credentials(token_roles: Mapping[str, TokenRole]) -> tuple[Credential, ...]:
    return tuple(Credential(role, token_hash) for token_hash, role in token_roles.items())
