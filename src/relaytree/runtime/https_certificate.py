"""The certificate of a process's HTTPS listener, which the operator may replace while the process runs."""

import base64
import contextlib
import functools
import re
import ssl
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

import structlog

from relaytree.model.errors import InputError
from relaytree.runtime.config import HTTPS_IDENTITY_FILE, IDENTITY_FILE

_MAX_ROUND_TRIP_COUNT = 3  # Of a handshake, with a HelloRetryRequest.
# As in OpenSSL, a delimiter is a whole line. Other parsers also find one inside a comment, so they get only the blocks.
_BLOCK_PATTERN = re.compile(
    rb"^(?:\xef\xbb\xbf)?(-----BEGIN ([\w ]+)-----[ \t\r]*\n.*?^-----END \2-----)", re.MULTILINE | re.DOTALL
)
_CERTIFICATE_PATTERN = re.compile(rb"-----BEGIN (?:X509 )?CERTIFICATE-----([^-]+)-----END")
_SEQUENCE_TAG, _UTC_TIME_TAG = 0x30, 0x17

_logger = structlog.get_logger()


class ServerCertificate:
    """Each connection keeps the context with which it began. Clients present a token and no certificate."""

    def __init__(self, process_directory: Path, authority_pem: bytes | None = None) -> None:
        self._directory = process_directory
        self._file_version: tuple[Path, int, int] | None = None
        self._contents: dict[str, bytes] = {"authority": authority_pem} if authority_pem else {}  # By use.
        self._load_file(process_directory / IDENTITY_FILE)
        self._contents["identity"] = self._contents["https"]  # Other listeners keep it until a restart.
        self._load_file(self._select_path())

    def get_context(self) -> ssl.SSLContext:
        try:
            self._load_file(self._select_path())
        except InputError as error:
            _logger.warning("certificate_not_reloaded", error=str(error))
        return self._context

    def get_loaded_pem(self) -> bytes:
        """Return the key and chain of the latest `get_context`, as the same object until they change."""
        return self._contents["https"]

    def get_expiry_times_s(self) -> dict[str, float]:
        self.get_context()
        return {use: _parse_expiry_time_s(content) for use, content in self._contents.items()}

    def is_expired(self) -> bool:
        """Return whether any certificate of the process has ended. Only new connections fail then."""
        if min(map(_parse_expiry_time_s, self._contents.values())) >= time.time():
            return False  # Each report calls this, and must not wait for the disk.
        return min(self.get_expiry_times_s().values()) < time.time()

    def is_https_expired(self) -> bool:
        """Like `is_expired`, for the HTTPS leaf certificate. Clients ignore an unused part of the chain."""
        if _parse_leaf_expiry_time_s(self._contents["https"]) < time.time():
            self.get_context()
        return _parse_leaf_expiry_time_s(self._contents["https"]) < time.time()

    def _select_path(self) -> Path:
        own_path = self._directory / HTTPS_IDENTITY_FILE
        try:
            return own_path if own_path.is_symlink() or own_path.exists() else self._directory / IDENTITY_FILE
        except OSError:  # Loading the file reports the error.
            return own_path

    def _load_file(self, path: Path) -> None:
        try:
            if (file_version := _read_file_version(path)) == self._file_version:
                return
            self._file_version, context = file_version, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(path, password="")  # Without a password, OpenSSL would prompt for one.
            # A client that only sends never reads a session ticket, so its close would be a reset that loses data.
            context.num_tickets = 0
            content = b"".join(match[1] + b"\n" for match in _BLOCK_PATTERN.finditer(path.read_bytes()))
            if path.name == HTTPS_IDENTITY_FILE:
                _parse_expiry_time_s(content)
                check_handshake(_MemoryHandshake(context).continue_handshake)
        except (OSError, ValueError, IndexError) as error:
            raise InputError(f"{path}: expected an unencrypted key and its certificate chain: {error}") from error
        self._context, self._contents["https"] = context, content


def _read_file_version(path: Path) -> tuple[Path, int, int]:
    try:
        status = path.stat()
    except OSError:  # Loading the file reports the error, once.
        return path, 0, 0
    return path, status.st_ctime_ns, status.st_size


class _MemoryHandshake:
    def __init__(self, context: ssl.SSLContext) -> None:
        self._input, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._input, self._output, context.protocol == ssl.PROTOCOL_TLS_SERVER)

    def continue_handshake(self, data: bytes) -> bytes:
        self._input.write(data)
        with contextlib.suppress(ssl.SSLWantReadError):
            self._session.do_handshake()
        return self._output.read()


def check_handshake(continue_server_handshake: Callable[[bytes], bytes]) -> None:
    """Raise OSError if a handshake with a default client fails. OpenSSL also loads keys with which it cannot sign."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    client, server_data = _MemoryHandshake(context), b""
    for _ in range(_MAX_ROUND_TRIP_COUNT):
        server_data = continue_server_handshake(client.continue_handshake(server_data))


@functools.lru_cache(maxsize=3)
def _parse_expiry_time_s(pem: bytes) -> float:
    """Return the earliest `notAfter`. Every node reads it, and importing `cryptography` would add 7 MiB to each."""
    if not (blocks := _CERTIFICATE_PATTERN.findall(pem)):
        raise ValueError("the file has no CERTIFICATE block")
    return min(_parse_not_after_s(base64.b64decode(block)) for block in blocks)


@functools.lru_cache(maxsize=1)
def _parse_leaf_expiry_time_s(pem: bytes) -> float:
    return _parse_not_after_s(base64.b64decode(_CERTIFICATE_PATTERN.findall(pem)[0]))


def _parse_not_after_s(certificate: bytes) -> float:
    """`certificate` is DER that OpenSSL has loaded. See RFC 5280, section 4.1."""
    fields = _split_der(_split_der(_split_der(certificate)[0][1])[0][1])
    _, _, validity, *_ = (content for tag, content in fields if tag == _SEQUENCE_TAG)
    tag, text = _split_der(validity)[1]
    century = "" if tag != _UTC_TIME_TAG else "20" if text < b"50" else "19"
    return datetime.strptime(century + text.decode(), "%Y%m%d%H%M%S%z").timestamp()


def _split_der(data: bytes) -> list[tuple[int, bytes]]:
    """Return the tag and the content of each consecutive value in `data`."""
    values = []
    while len(data) >= 2:
        start = 2 + max(data[1] - 0x80, 0)
        end = start + (int.from_bytes(data[2:start]) if start > 2 else data[1])
        values.append((data[0], data[start:end]))
        data = data[end:]
    return values
