"""The handshake of a link. Each end proves that it holds the cluster's link secret, bound to both nonces.

target -> source  hello: magic and version, then sealed: the purpose, and the target's index and epoch
source -> target  a nonce and a proof; sent only when the source has that epoch and it contains the link
target -> source  a proof

The hello can announce padding, which follows it and precedes the source's answer. That fills a packet in each
direction, so a path that drops the packets of frames passes no handshake or probe either.

A probe gets the source's free viewer capacity in a sealed answer. One that reserves capacity first exchanges both
proofs, which no recording can pass. Another hello with `MANAGEMENT_MAGIC` starts a connection of `control.peers`.
See journal/peer-encryption.md.
"""

import copy
import hmac
import math
import secrets
import struct
from collections import OrderedDict
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from relaytree.node.core.wire import LinkProtocolError

MAGIC, MANAGEMENT_MAGIC = b"RLYT", b"RLYM"
PROTOCOL_VERSION = 4
PADDING_UNIT_BYTES = 128  # The purpose byte has the number of these units above its probe flag.
NONCE_SIZE = PROOF_SIZE = 16
CHALLENGE_SIZE = _SEAL_SIZE = NONCE_SIZE + PROOF_SIZE
_HELLO_PREFIX, _HELLO_FIELDS = struct.Struct("!4sB"), struct.Struct("!BHQ")
HELLO_SIZE = _HELLO_PREFIX.size + _HELLO_FIELDS.size + _SEAL_SIZE
_PROBE_ANSWER = struct.Struct("!?h")  # Whether the source is ready, and its signed share in 255ths.
PROBE_ANSWER_SIZE = _PROBE_ANSWER.size + _SEAL_SIZE
_CIPHER_NONCE = bytes(12)  # Each key seals one message.
_MAX_RECENT_HELLO_COUNT = 1 << 14
_PROOF_ERROR = "the peer's proof does not match this cluster's link secret and the source's name"


class Hello(NamedTuple):
    is_probe: bool
    target: int
    epoch: int  # In a probe: 0, or 1 plus the channel for whose next viewer it reserves capacity.
    is_management: bool = False
    padding_unit_count: int = 0

    @property
    def padding(self) -> bytes:
        return bytes(self.padding_unit_count * PADDING_UNIT_BYTES)


class Handshake:
    """One end of one handshake. Each proof covers the source's name and every earlier byte."""

    def __init__(self, secret: bytes, source_name: str) -> None:
        self._transcript = hmac.new(secret, source_name.encode() + b"\0", "sha256")

    def create_hello(self, hello: Hello) -> bytes:
        magic = MANAGEMENT_MAGIC if hello.is_management else MAGIC
        fields = hello.padding_unit_count << 1 | hello.is_probe, hello.target, hello.epoch
        self._transcript.update(prefix := _HELLO_PREFIX.pack(magic, PROTOCOL_VERSION))
        return prefix + self.seal_message(_HELLO_FIELDS.pack(*fields))

    def verify_hello(self, message: bytes) -> Hello:
        magic, version = _HELLO_PREFIX.unpack_from(message)
        if magic not in (MAGIC, MANAGEMENT_MAGIC):
            raise LinkProtocolError(f"the connection starts with {magic!r}; expected {MAGIC!r}")
        if version != PROTOCOL_VERSION:
            raise LinkProtocolError(f"the peer uses link protocol version {version}; expected {PROTOCOL_VERSION}")
        self._transcript.update(message[: _HELLO_PREFIX.size])
        purpose, target, epoch = _HELLO_FIELDS.unpack(self.open_message(message[_HELLO_PREFIX.size :]))
        return Hello(bool(purpose & 1), target, epoch, magic == MANAGEMENT_MAGIC, purpose >> 1)

    def create_challenge(self) -> bytes:
        return self.append_proof(secrets.token_bytes(NONCE_SIZE))

    def create_confirmation(self) -> bytes:
        return self.append_proof(b"")

    def verify_proof(self, message: bytes) -> None:
        if not hmac.compare_digest(self.append_proof(message[:-PROOF_SIZE]), message):
            raise LinkProtocolError(_PROOF_ERROR)

    def seal_message(self, plaintext: bytes) -> bytes:
        """Return a nonce, and `plaintext` in AES-GCM under a key from that nonce and every earlier byte."""
        nonce = secrets.token_bytes(NONCE_SIZE)
        self._transcript.update(ciphertext := self._create_cipher(nonce).encrypt(_CIPHER_NONCE, plaintext, None))
        return nonce + ciphertext

    def open_message(self, message: bytes) -> bytes:
        try:
            plaintext = self._create_cipher(message[:NONCE_SIZE]).decrypt(_CIPHER_NONCE, message[NONCE_SIZE:], None)
        except InvalidTag:
            raise LinkProtocolError(_PROOF_ERROR) from None
        self._transcript.update(message[NONCE_SIZE:])
        return plaintext

    def fork_transcript(self, label: bytes) -> "Handshake":
        fork = copy.copy(self)
        fork._transcript = self._transcript.copy()
        fork._transcript.update(label)
        return fork

    def append_proof(self, fields: bytes) -> bytes:
        self._transcript.update(fields)
        proof = self._transcript.digest()[:PROOF_SIZE]
        self._transcript.update(proof)
        return fields + proof

    def _create_cipher(self, nonce: bytes) -> AESGCM:
        self._transcript.update(nonce + b"key")  # No proof covers exactly these bytes.
        return AESGCM(self._transcript.digest())


class RecentHellos:
    """Rejects a repeated hello before it gets an answer, a refund of CPU time or bytes of a link's reservation."""

    def __init__(self) -> None:
        self._proofs: OrderedDict[bytes, None] = OrderedDict()

    def add_hello(self, verified_message: bytes) -> None:
        if (proof := verified_message[-PROOF_SIZE:]) in self._proofs:
            raise LinkProtocolError("the hello is a replay of an earlier one")
        self._proofs[proof] = None
        if len(self._proofs) > _MAX_RECENT_HELLO_COUNT:
            self._proofs.popitem(last=False)


def encode_probe_answer(signed_share: float | None) -> bytes:
    """Round up the free share of `ViewerLoad.get_signed_share`. It is None if the source is not ready."""
    share = signed_share or 0.0
    return _PROBE_ANSWER.pack(signed_share is not None, int(math.copysign(math.ceil(255 * abs(share)), share)))


def decode_probe_answer(answer: bytes) -> float | None:
    is_ready, value = _PROBE_ANSWER.unpack(answer)
    return value / 255 if is_ready else None
