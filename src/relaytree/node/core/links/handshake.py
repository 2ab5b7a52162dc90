"""The handshake of a link. Each end proves that it holds the cluster's link secret, bound to both nonces.

target -> source  hello: magic, version, purpose, the target's index and epoch, a nonce, and a proof
source -> target  a nonce and a proof; sent only when the source has that epoch and it contains the link
target -> source  a proof

The hello can announce padding, which follows it and precedes the source's answer. That fills a packet in each
direction, so a path that drops the packets of frames passes no handshake or probe either.

A probe ends after the hello, which the source answers with one byte: its free viewer capacity, from 0 to 255.
An overloaded source sends 1 before that byte, which alone reads as the least capacity.
A source that is not ready answers with `NOT_READY_ANSWER`, whose first byte alone reads as no capacity.
A hello with `MANAGEMENT_MAGIC` starts no link, but a connection of `control.peers`.
"""

import copy
import hmac
import math
import secrets
import struct
from typing import NamedTuple

from relaytree.node.core.wire import LinkProtocolError

MAGIC, MANAGEMENT_MAGIC = b"RLYT", b"RLYM"
PROTOCOL_VERSION = 3
NOT_READY_ANSWER = b"\0\1"
PADDING_UNIT_BYTES = 128  # The purpose byte has the number of these units above its probe flag.
NONCE_SIZE = PROOF_SIZE = 16
_HELLO_FIELDS = struct.Struct(f"!4sBBHQ{NONCE_SIZE}s")
HELLO_SIZE = _HELLO_FIELDS.size + PROOF_SIZE
CHALLENGE_SIZE = NONCE_SIZE + PROOF_SIZE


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
        return self.append_proof(_HELLO_FIELDS.pack(magic, PROTOCOL_VERSION, *fields, secrets.token_bytes(NONCE_SIZE)))

    def verify_hello(self, message: bytes) -> Hello:
        magic, version, purpose, target, epoch, _ = _HELLO_FIELDS.unpack_from(message)
        if magic not in (MAGIC, MANAGEMENT_MAGIC):
            raise LinkProtocolError(f"the connection starts with {magic!r}; expected {MAGIC!r}")
        if version != PROTOCOL_VERSION:
            raise LinkProtocolError(f"the peer uses link protocol version {version}; expected {PROTOCOL_VERSION}")
        self.verify_proof(message)
        return Hello(bool(purpose & 1), target, epoch, magic == MANAGEMENT_MAGIC, purpose >> 1)

    def create_challenge(self) -> bytes:
        return self.append_proof(secrets.token_bytes(NONCE_SIZE))

    def create_confirmation(self) -> bytes:
        return self.append_proof(b"")

    def verify_proof(self, message: bytes) -> None:
        if not hmac.compare_digest(self.append_proof(message[:-PROOF_SIZE]), message):
            raise LinkProtocolError("the peer's proof does not match this cluster's link secret and the source's name")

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


def encode_probe_answer(signed_share: float) -> bytes:
    """Round up the free share of `ViewerLoad.get_signed_share`."""
    value = math.ceil(255 * abs(signed_share))
    return bytes([1, value] if signed_share < 0 else [value])


def decode_probe_answer(answer: bytes) -> float | None:
    """Return the signed share, or None if the source is not ready."""
    if answer == NOT_READY_ANSWER:
        return None
    return (-answer[1] if len(answer) > 1 else answer[0]) / 255
