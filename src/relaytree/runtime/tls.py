"""TLS contexts, and the identity that a certificate of the cluster's authority proves."""

import ssl
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, unquote

from relaytree.model.errors import InputError
from relaytree.runtime.config import CA_CERTIFICATE_FILE, IDENTITY_FILE, get_process_directory

IDENTITY_URI_PREFIX = "relaytree://"


class Identity(NamedTuple):
    role: str  # A config.ProcessRole.
    name: str


class Credentials(NamedTuple):
    """Mutual TLS contexts. They accept any process of the cluster; check `get_peer_identity` after the handshake."""

    server_context: ssl.SSLContext
    client_context: ssl.SSLContext


def format_identity_uri(identity: Identity) -> str:
    return f"{IDENTITY_URI_PREFIX}{identity.role}/{quote(identity.name, safe='')}"


def get_peer_identity(peer_certificate: dict[str, Any]) -> Identity:
    """Return the identity in a verified certificate, as given by `transport.get_extra_info("peercert")`."""
    return parse_identity_uri(next(value for kind, value in peer_certificate["subjectAltName"] if kind == "URI"))


def parse_identity_uri(uri: str) -> Identity:
    role, _, name = uri.removeprefix(IDENTITY_URI_PREFIX).partition("/")
    return Identity(role, unquote(name))


def load_credentials(config_directory: Path, name: str) -> Credentials:
    credentials = Credentials(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    for context in credentials:
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        _load_identity(context, config_directory, name)
        _load_authority(context, config_directory)
    credentials.server_context.num_tickets = 0  # Clients never resume sessions.
    return credentials


def create_http_client_context(config_directory: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    _load_authority(context, config_directory)
    return context


def _load_identity(context: ssl.SSLContext, config_directory: Path, name: str) -> None:
    path = get_process_directory(config_directory, name) / IDENTITY_FILE
    try:
        context.load_cert_chain(path)
    except OSError as error:
        raise InputError(f"{path}: cannot load the key and certificate of {name!r}: {error}") from error


def _load_authority(context: ssl.SSLContext, config_directory: Path) -> None:
    path = config_directory / CA_CERTIFICATE_FILE
    try:
        context.load_verify_locations(path)
    except OSError as error:
        raise InputError(f"{path}: cannot load the certificate authority: {error}") from error
