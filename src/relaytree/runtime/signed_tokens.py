"""JSON Web Tokens (RFC 7519). Only asymmetric algorithms are accepted, so no node can issue a token."""

import functools
from collections.abc import Iterable
from typing import Annotated, Literal, cast

import jwt
import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from relaytree.model.credentials import InvalidTokenError, UnknownTokenError
from relaytree.model.errors import InputError

PublicKey = ec.EllipticCurvePublicKey | ed25519.Ed25519PublicKey | rsa.RSAPublicKey

AUDIENCE = "relaytree"  # Optional in a token. One that names only other audiences is rejected.
SRT_AUDIENCE = "relaytree-srt"  # SRT sends its stream ID unencrypted, so no HTTP request accepts such a token.
_MIN_RSA_KEY_BITS = 2048


class Claims(msgspec.Struct, frozen=True, omit_defaults=True):
    role: Literal["publish", "view"]
    exp: float
    channel: str | None = None
    viewers: Annotated[int, msgspec.Meta(ge=1)] = 1
    aud: str | list[str] = AUDIENCE

    def has_audience(self, audience: str) -> bool:
        return audience in ([self.aud] if isinstance(self.aud, str) else self.aud)

    def is_srt_only(self) -> bool:
        is_scoped = self.role == "publish" and self.channel is not None
        return is_scoped and self.has_audience(SRT_AUDIENCE) and not self.has_audience(AUDIENCE)


@functools.lru_cache(maxsize=64)
def _load_public_key(pem: str) -> jwt.Key:
    """Return the key, bound to the one algorithm that it verifies."""
    try:
        key = serialization.load_pem_public_key(pem.encode())
    except (ValueError, UnsupportedAlgorithm) as error:
        raise InputError("the key is not a public key in PEM format (BEGIN PUBLIC KEY)") from error
    if isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1):
        return jwt.Key.load(key, "ES256")
    if isinstance(key, ed25519.Ed25519PublicKey):
        return jwt.Key.load(key, "EdDSA")
    if isinstance(key, rsa.RSAPublicKey) and key.key_size >= _MIN_RSA_KEY_BITS:
        return jwt.Key.load(key, "RS256")
    raise InputError(
        f"the key's type is unsupported; expected P-256, Ed25519 or RSA with {_MIN_RSA_KEY_BITS} bits or more"
    )


def encode_public_key(key: PublicKey) -> str:
    return key.public_bytes(serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo).decode()


def normalize_public_key(pem: str) -> str:
    """Return the one spelling of the key in `pem`, or raise InputError if no token can be verified with it."""
    return encode_public_key(cast(PublicKey, _load_public_key(pem).prepared))


def sign_token(claims: Claims, private_key_pem: bytes) -> str:
    """`private_key_pem` is a P-256 key."""
    return jwt.encode(msgspec.to_builtins(claims), jwt.Key.load(private_key_pem, "ES256"))


def verify_signed_token(token: str, public_key_pems: Iterable[str]) -> tuple[Claims, str]:
    """Return the claims, and the one of `public_key_pems` that has signed them."""
    for pem in public_key_pems:
        key = _load_public_key(pem)
        try:
            # An issuer's clock may be ahead of this one, so `iat` can be in the future.
            claims = msgspec.convert(jwt.decode(token, key, options={"verify_iat": False, "verify_aud": False}), Claims)
        except (jwt.InvalidSignatureError, jwt.InvalidAlgorithmError):
            continue
        except (jwt.ExpiredSignatureError, jwt.ImmatureSignatureError, msgspec.ValidationError) as error:
            raise InvalidTokenError(f"the signed token is invalid: {error}") from error
        except Exception as error:  # Anybody can write the header. The library's errors quote it, and have any type.
            raise InvalidTokenError("the signed token is invalid: its header or a claim is malformed") from error
        if not (claims.has_audience(AUDIENCE) or claims.is_srt_only()):
            message = f"aud names neither {AUDIENCE}, nor {SRT_AUDIENCE} with the role publish and a channel"
            raise InvalidTokenError(f"the signed token is invalid: {message}")
        return claims, pem
    raise UnknownTokenError("the token is signed by no current key")
