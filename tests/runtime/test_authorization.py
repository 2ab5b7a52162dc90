import base64
import time

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from relaytree.controller.admin.credentials import Rotation, rotate_credential
from relaytree.model.credentials import Credential, InvalidTokenError
from relaytree.model.errors import InputError
from relaytree.runtime.authorization import Authorizer, Permission
from relaytree.runtime.config import hash_token
from relaytree.runtime.signed_tokens import encode_public_key

KEYS = {
    "ES256": ec.generate_private_key(ec.SECP256R1()),
    "EdDSA": ed25519.Ed25519PrivateKey.generate(),
    "RS256": rsa.generate_private_key(65537, 2048),
}
AUTHORIZER = Authorizer({}, lambda: [Credential("key", encode_public_key(key.public_key())) for key in KEYS.values()])
CLAIMS = {"role": "view", "exp": 1 << 33}


@pytest.mark.parametrize("algorithm", KEYS)
def test_signed_token_gives_its_role_and_channel_and_counts_as_one_viewer(algorithm: str) -> None:
    token = jwt.encode(CLAIMS | {"channel": "news", "sub": "subscriber-7"}, jwt.Key.load(KEYS[algorithm], algorithm))
    assert AUTHORIZER.verify_token(token)._replace(credential_id=b"") == Permission("view", b"", "news", 1)


@pytest.mark.parametrize(
    ("claims", "cause"),
    [
        ({"role": "view"}, "exp"),
        (CLAIMS | {"exp": 1000}, "expired"),
        (CLAIMS | {"nbf": 1 << 32}, "not yet valid"),
        (CLAIMS | {"role": "admin"}, "role"),
        (CLAIMS | {"viewers": 0}, "viewers"),
        (CLAIMS | {"aud": "billing"}, "aud"),
        (CLAIMS | {"aud": "relaytree-srt", "channel": "news"}, "aud"),
        (CLAIMS | {"aud": "relaytree-srt", "role": "publish"}, "aud"),
    ],
)
def test_invalid_claims_are_named(claims: dict, cause: str) -> None:
    with pytest.raises(InvalidTokenError, match=cause):
        AUTHORIZER.verify_token(jwt.encode(claims, jwt.Key.load(KEYS["ES256"], "ES256")))


def test_token_without_the_signature_of_a_current_key_is_rejected() -> None:
    other_key = ec.generate_private_key(ec.SECP256R1())
    signers = [(jwt.Key.load(other_key, "ES256"),), (None, "none"), (jwt.Key.load("x" * 32, "HS256"),)]
    for token in ["..", "a.b.c", "é.\udc80.c", *(jwt.encode(CLAIMS, *signer) for signer in signers)]:
        with pytest.raises(InvalidTokenError):
            AUTHORIZER.verify_token(token)


def test_replaced_token_ends_with_its_overlap_and_a_later_rotation_cannot_extend_it() -> None:
    now_s = time.time()
    credentials = (Credential("admin", hash_token("admin")), Credential("view", hash_token("first")))
    credentials = rotate_credential(credentials, "view", Rotation(hash_token("second"), 60), now_s - 100)
    credentials = rotate_credential(credentials, "view", Rotation(hash_token("third"), 3600), now_s - 90)
    authorizer = Authorizer({hash_token("first"): "view"}, lambda: credentials)
    assert [authorizer.verify_token(token).role for token in ("admin", "second", "third")] == ["admin", "view", "view"]
    with pytest.raises(InvalidTokenError):
        authorizer.verify_token("first")
    with pytest.raises(InputError, match="another role"):
        rotate_credential(credentials, "view", Rotation(hash_token("admin"), 0), now_s)
    with pytest.raises(InputError, match="not a public key"):
        rotate_credential(credentials, "key", Rotation("text", 0), now_s)


def test_revocation_keeps_its_time_and_also_binds_a_node_whose_clock_is_behind() -> None:
    revocation_time_s, credentials = time.time() + 100, (Credential("publish", hash_token("first")),)
    for token, time_s in (("second", revocation_time_s), ("third", revocation_time_s + 5)):
        credentials = rotate_credential(credentials, "publish", Rotation(hash_token(token), 0), time_s)
    authorizer = Authorizer({}, lambda: credentials)
    assert [authorizer.was_token_revoked("first", revocation_time_s + offset_s) for offset_s in (-1, 1)] == [
        False,
        True,
    ]
    with pytest.raises(InvalidTokenError):
        authorizer.verify_token("first")


@pytest.mark.parametrize(
    ("rotations", "is_revoked"),
    [
        ([("second", 0)], True),
        ([("second", 0), *((f"later-{index}", 1) for index in range(40))], True),
        ([("second", 1), ("third", 1), ("fourth", 0)], True),
        ([("second", 1), ("third", 1)], False),
        ([("second", 60), ("first", 0), ("third", 1), ("fourth", 1)], False),
    ],
)
def test_only_a_rotation_without_overlap_to_another_value_revokes_a_credential(rotations, is_revoked) -> None:
    credentials = (Credential("view", hash_token("first")), Credential("publish", hash_token("other")))
    authorizer = Authorizer({}, lambda: credentials)
    credential_ids = [authorizer.verify_token(token).credential_id for token in ("first", "other")]
    for index, (token, overlap_s) in enumerate(rotations):
        for is_staged in (True, False):
            rotation = Rotation(hash_token(token), overlap_s, is_staged)
            credentials = rotate_credential(credentials, "view", rotation, 10.0 * index)
            credential_ids[2:] = credential_ids[2:] * (not is_staged) + [authorizer.verify_token(token).credential_id]
    assert list(map(authorizer.is_revoked, credential_ids)) == [is_revoked, False, False, False]


@pytest.mark.parametrize(
    "header",
    [rb'{"alg":"ES256","crit":["quoted\ud800"]}', b'{"alg":["quoted"]}', b'{"alg":"ES256","kid":1}', b"[" * 5000],
    ids=["surrogate", "list", "number", "nested"],
)
def test_error_quotes_nothing_of_an_unverified_token(header: bytes) -> None:
    """TO1 and TO2."""
    token = b".".join(base64.urlsafe_b64encode(part).rstrip(b"=") for part in (header, b"{}", bytes(64))).decode()
    with pytest.raises(InvalidTokenError) as error:
        AUTHORIZER.verify_token(token)
    assert "quoted" not in str(error.value)
