"""A TLS session in OpenSSL (sans-I/O).

Invariant: once a `TrafficKey` has the sending key, OpenSSL's output is never returned, so no nonce is sent twice.
"""

import contextlib
import functools

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from OpenSSL import SSL

from relaytree.node.io.record_kernels import (
    CIPHER_SUITES,
    HEADER,
    MAX_PLAINTEXT_BYTES,
    RECORD_OVERHEAD_BYTES,
    KeyState,
    TrafficKey,
)

CERTIFICATE_ERRORS = (ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion, SSL.Error, OSError)
_READ_SIZE_BYTES = 1 << 16
_DATA_RECORD_PREFIX = b"\x17\x03\x03"
_SECRET_LABELS = {False: b"CLIENT_TRAFFIC_SECRET_0", True: b"SERVER_TRAFFIC_SECRET_0"}  # By whether the server sends.


class TlsSession:
    """A method raises `ConnectionError` if the session has failed or ended."""

    def __init__(self, context: SSL.Context, is_server: bool = True) -> None:
        self._connection, self._is_server = SSL.Connection(context), is_server
        self._secrets: dict[bytes, bytes] = {}
        self._connection.set_app_data(self._secrets)
        (self._connection.set_accept_state if is_server else self._connection.set_connect_state)()
        self.is_established = self._has_tried_takeover = self._has_info_callback = False
        self.sending_key: TrafficKey | None = None  # Callers may seal records with it instead of `encrypt_segment`.
        self._record_count, self._last_record = 0, b""  # Of the output under the traffic key.

    def continue_handshake(self, data: bytes) -> bytes:
        """Return the bytes to send."""
        try:
            if data:
                self._connection.bio_write(data)
            self._connection.do_handshake()
        except SSL.WantReadError:
            return self._take_output()
        except SSL.Error as error:
            raise ConnectionResetError(f"the TLS handshake has failed: {error!r}") from error
        output = b"" if self._is_server else self._take_output()  # A client's last flight has the handshake key.
        self.is_established = True
        return output + self._take_output()

    def get_peer_uri(self) -> str:
        certificate = self._connection.get_peer_certificate(as_cryptography=True)
        assert certificate is not None
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        return names.get_values_for_type(x509.UniformResourceIdentifier)[0]

    def decrypt_data(self, data: bytes) -> tuple[bytes, bytes]:
        """Return the plaintext and the bytes to send. `data` may also belong to the handshake."""
        plaintext = output = b""
        if self.sending_key is not None and not self._has_info_callback:  # Most streams never get further input.
            self._connection.set_info_callback(functools.partial(_answer_key_update, self.sending_key))
            self._has_info_callback = True
        if self.is_established:
            self._connection.bio_write(data)
        else:
            output = self.continue_handshake(data)
        try:
            while self.is_established:
                plaintext += self._connection.recv(MAX_PLAINTEXT_BYTES)
                if self.sending_key is not None and _is_single_record(data, len(plaintext)):
                    break  # OpenSSL has neither input nor output left.
        except SSL.WantReadError:
            output += self._take_output()
        except SSL.Error as error:
            raise ConnectionResetError(f"the TLS session has ended: {error!r}") from error
        return plaintext, output if self.sending_key is None else b""

    def encrypt_segment(self, data: bytes | memoryview) -> bytes | memoryview:
        """Like `TrafficKey.seal_segment`. The first `data` that fills a record sets `sending_key`, if possible."""
        if self.sending_key is not None:
            return self.sending_key.seal_segment(data)
        if self._has_tried_takeover or len(data) < MAX_PLAINTEXT_BYTES:
            return self._encrypt_in_openssl(data)
        output = self._encrypt_in_openssl(plaintext := data[:MAX_PLAINTEXT_BYTES])
        self.sending_key, self._has_tried_takeover = self._create_sending_key(plaintext), True
        return output + self.encrypt_segment(data[MAX_PLAINTEXT_BYTES:])

    def encrypt_final_alert(self) -> bytes:
        """Return close_notify, or the alert that explains a failed handshake."""
        if self.sending_key is not None:
            return self.sending_key.seal_close_notify()
        with contextlib.suppress(SSL.Error):  # The handshake is incomplete.
            self._connection.shutdown()
        return self._take_output()

    def take_traffic_keys(self) -> tuple[KeyState, KeyState]:
        """Return the sending and the receiving key of a link that has received nothing after its handshake.

        This object encrypts nothing afterwards, so no nonce can be used twice.
        """
        cipher_suite = self._connection.get_cipher_name()
        assert self.is_established and not self._has_tried_takeover and cipher_suite is not None
        self._has_tried_takeover = True
        self._connection.set_shutdown(SSL.SENT_SHUTDOWN)
        secrets = [self._secrets[_SECRET_LABELS[is_server]] for is_server in (self._is_server, not self._is_server)]
        return (cipher_suite, secrets[0], self._record_count), (cipher_suite, secrets[1], 0)

    def _encrypt_in_openssl(self, data: bytes | memoryview) -> bytes:
        assert self.sending_key is None
        try:
            self._connection.sendall(data)
        except SSL.Error as error:
            raise ConnectionResetError(f"the TLS session has ended: {error!r}") from error
        return self._take_output()

    def _create_sending_key(self, last_plaintext: bytes | memoryview) -> TrafficKey | None:
        """Return None with TLS 1.2, if OpenSSL has updated its key, or if the peer has negotiated smaller records."""
        secret, cipher_suite = self._secrets.get(_SECRET_LABELS[self._is_server]), self._connection.get_cipher_name()
        if secret is None or cipher_suite not in CIPHER_SUITES:
            return None
        key = TrafficKey(cipher_suite, secret, self._record_count - 1, is_sending=True)
        record, self._last_record = self._last_record, b""
        # An equal record proves the key, the sequence number and the size. The copy is never sent.
        return key if bytes(key.seal_segment(last_plaintext)) == record else None

    def _take_output(self) -> bytes:
        output = b""
        with contextlib.suppress(SSL.WantReadError):
            while len(output) % _READ_SIZE_BYTES == 0:
                output += self._connection.bio_read(_READ_SIZE_BYTES)
        start = end = 0
        while self.is_established and end < len(output):
            start, end = end, end + HEADER.size + HEADER.unpack_from(output, end)[1]
            self._record_count += 1
        self._last_record = output[start:end] or self._last_record
        return output


def create_context(pem: bytes) -> SSL.Context:
    """`pem` has a private key and its certificate chain."""
    context = SSL.Context(SSL.TLS_METHOD)
    certificate, *issuers = x509.load_pem_x509_certificates(pem)
    context.use_certificate(certificate)
    for issuer in issuers:
        context.add_extra_chain_cert(issuer)
    # The key is the operator's own. Validating an RSA key would block a worker for over 50 ms.
    key = serialization.load_pem_private_key(pem, None, unsafe_skip_rsa_key_validation=True)
    context.use_privatekey(key)  # type: ignore[arg-type]
    context.set_min_proto_version(SSL.TLS1_2_VERSION)
    context.set_cipher_list(b"ECDHE+AESGCM:ECDHE+CHACHA20:ECDHE+AES:!SHA1:!AESCCM")
    context.set_tls13_ciphersuites(":".join(CIPHER_SUITES).encode())
    # A viewer's next connection may reach another worker, so sessions are not resumed.
    context.set_options(SSL.OP_CIPHER_SERVER_PREFERENCE | SSL.OP_NO_RENEGOTIATION | SSL.OP_NO_TICKET)
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    context.set_mode(SSL.MODE_RELEASE_BUFFERS)
    context.set_keylog_callback(_store_traffic_secret)
    return context


def _is_single_record(data: bytes, plaintext_size: int) -> bool:
    """Return whether `data` is one record of TLS 1.3 with `plaintext_size` bytes, and without padding."""
    size = plaintext_size + RECORD_OVERHEAD_BYTES
    return len(data) == size and HEADER.unpack_from(data) == (_DATA_RECORD_PREFIX, size - HEADER.size)


def _answer_key_update(key: TrafficKey, connection: SSL.Connection, event: int, result: int) -> None:
    """An info callback. KeyUpdate is the only handshake message that a client may send in an established session."""
    if event == SSL.SSL_CB_ACCEPT_LOOP:
        key.request_update()


def _store_traffic_secret(connection: SSL.Connection, line: bytes) -> None:
    label, _, secret = line.split()
    if label in _SECRET_LABELS.values():
        connection.get_app_data()[label] = bytes.fromhex(secret.decode())
