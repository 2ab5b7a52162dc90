"""Creating a cluster's identity, tokens and certificates. No node imports this module."""

import collections
import datetime
import ipaddress
import secrets
import time
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, get_args
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID
from msgspec.structs import replace

from relaytree.model.addresses import add_port_offset, is_valid_address, split_address
from relaytree.model.credentials import Credential, TokenRole
from relaytree.model.errors import InputError
from relaytree.model.json_files import format_json, read_json_file
from relaytree.model.neighbors import NeighborTable
from relaytree.model.topology import Node, Topology
from relaytree.runtime import config
from relaytree.runtime.config import LOOPBACK_HOST, ClusterConfig, Endpoint, ProcessConfig, Tokens
from relaytree.runtime.private_files import write_private_file
from relaytree.runtime.tls import Identity, format_identity_uri, parse_identity_uri

HTTP_PORT_OFFSET = 100
FIRST_NODE_HTTP_PORT = 8080
AUTHORITY_LIFETIME = datetime.timedelta(days=3650)
CERTIFICATE_LIFETIME = datetime.timedelta(days=823)  # With the margin, within the 825 days that Apple clients accept.
CLOCK_SKEW_MARGIN = datetime.timedelta(days=1)
WRITER_THREAD_COUNT = 16  # Concurrent calls of fsync share a commit of the file system's journal.


class Authority(NamedTuple):
    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate


def create_cluster_directory(
    directory: Path,
    topology: Topology,
    planners: Sequence[Endpoint],
    frontends: Sequence[Endpoint],
    *,
    data_tls: bool = False,
    http_tls: bool = False,
    node_http_addresses: Mapping[str, str] | None = None,
) -> ClusterConfig:
    """Write the files that `config` describes. Nodes without an address get one on the loopback interface."""
    if (directory / config.CONFIG_FILE).exists():
        raise InputError(f"{directory} already holds a cluster's identity; expected a new directory")
    names = [process.name for processes in (planners, frontends, topology.nodes) for process in processes]
    if duplicate_names := [name for name, count in collections.Counter(names).items() if count > 1]:
        raise InputError(f"name {duplicate_names[0]!r} is used twice; planners, frontends and nodes need unique names")
    tokens = Tokens(*(generate_token() for _ in range(3)))
    token_roles = _hash_tokens(tokens)
    cluster = ClusterConfig(
        secrets.token_hex(16),
        list(planners),
        list(frontends),
        token_roles,
        data_tls,
        http_tls,
        creation_time_s=time.time(),
    )
    authority = _create_authority(_create_name(f"relaytree cluster {cluster.cluster_id}"), generate_key())
    topology = config.assign_node_addresses(topology)
    write_private_file(directory / config.CA_KEY_FILE, encode_key(authority.key))
    write_private_file(directory / config.CA_CERTIFICATE_FILE, _encode_certificate(authority.certificate))
    _write_private_json(directory / config.TOKENS_FILE, tokens)
    _write_private_json(directory / config.TOPOLOGY_FILE, topology)
    for planner in planners:
        create_process_directory(
            directory, planner.name, ProcessConfig("planner", planner.address, planner.http_address)
        )
    for frontend in frontends:
        process = ProcessConfig("frontend", frontend.address, frontend.http_address)
        create_process_directory(directory, frontend.name, process)
    create_node_directories(directory, topology, {node.name for node in topology.nodes}, node_http_addresses)
    # Written last, so that an interrupted call can be repeated.
    _write_private_json(directory / config.CONFIG_FILE, cluster)
    return cluster


def generate_token() -> str:
    return secrets.token_hex(24)


def write_tokens(directory: Path, tokens: Tokens) -> None:
    _write_private_json(directory / config.TOKENS_FILE, tokens)


def write_credentials(directory: Path, credentials: tuple[Credential, ...]) -> None:
    token_roles = _hash_tokens(config.load_tokens(directory))
    cluster = replace(config.load_config(directory), token_roles=token_roles, credentials=credentials)
    _write_private_json(directory / config.CONFIG_FILE, cluster)


def _hash_tokens(tokens: Tokens) -> dict[str, TokenRole]:
    return {config.hash_token(getattr(tokens, role)): role for role in get_args(TokenRole)}


def create_endpoint(name: str, site: str, address: str) -> Endpoint:
    return Endpoint(name, site, address, add_port_offset(address, HTTP_PORT_OFFSET))


def check_unique_addresses(endpoints: Sequence[Endpoint], nodes: Sequence[Node]) -> None:
    addresses = [address for endpoint in endpoints for address in (endpoint.address, endpoint.http_address)]
    for address, count in collections.Counter([*addresses, *(node.address for node in nodes if node.address)]).items():
        if not is_valid_address(address, min_port=1):
            raise InputError(f"address {address!r} is invalid; expected HOST:PORT with a port from 1 to 65535")
        if count > 1:
            raise InputError(f"address {address} is used by {count} listeners; expected one")


def create_node_directories(
    directory: Path, topology: Topology, names: Collection[str], http_addresses: Mapping[str, str] | None = None
) -> None:
    """Issue the identities of the nodes in `names`. The nodes of one host get consecutive loopback HTTP ports."""
    authority = _load_authority(directory)
    link_secret = HKDF(hashes.SHA256(), 32, None, b"relaytree link secret").derive(encode_key(authority.key))
    node_counts: collections.Counter[str] = collections.Counter()
    processes, neighbor_table = {}, NeighborTable(topology)
    for index, node in enumerate(topology.nodes):
        assert node.address is not None, f"node {node.name!r} has no address"
        host = split_address(node.address)[0]
        if node.name in names:
            default_http_address = f"{LOOPBACK_HOST}:{FIRST_NODE_HTTP_PORT + node_counts[host]}"
            http_address = (http_addresses or {}).get(node.name, default_http_address)
            site, neighbors = topology.sites[node.site].name, neighbor_table.select_neighbors(index)
            processes[node.name] = ProcessConfig(
                node.role, node.address, http_address, link_secret, site, node.http_url, neighbors
            )
        node_counts[host] += 1
    _write_process_directories(directory, authority, processes)


def create_process_directory(directory: Path, name: str, process: ProcessConfig) -> None:
    _write_process_directory(directory, _load_authority(directory), name, process)


def renew_certificates(directory: Path) -> tuple[int, datetime.datetime]:
    """Return the number of processes and the new expiry. The authority keeps its name and key."""
    key, old_certificate = _load_authority(directory)
    authority, processes = _create_authority(old_certificate.subject, key), {}
    for path in directory.glob(f"{config.PROCESSES_DIRECTORY}/*/{config.IDENTITY_FILE}"):
        processes[_read_process_name(path)] = read_json_file(path.with_name(config.PROCESS_FILE), ProcessConfig, "init")
    write_private_file(directory / config.CA_CERTIFICATE_FILE, _encode_certificate(authority.certificate))
    _write_process_directories(directory, authority, processes)
    return len(processes), datetime.datetime.now(datetime.UTC) + CERTIFICATE_LIFETIME


def _read_process_name(identity_path: Path) -> str:
    try:
        certificate = x509.load_pem_x509_certificate(identity_path.read_bytes())
    except ValueError as error:
        raise InputError(f"{identity_path}: cannot load the certificate: {error}") from error
    return get_certificate_identity(certificate).name


def get_certificate_identity(certificate: x509.Certificate) -> Identity:
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return parse_identity_uri(names.get_values_for_type(x509.UniformResourceIdentifier)[0])


def _write_process_directories(directory: Path, authority: Authority, processes: Mapping[str, ProcessConfig]) -> None:
    with ThreadPoolExecutor(WRITER_THREAD_COUNT) as executor:
        list(
            executor.map(lambda name: _write_process_directory(directory, authority, name, processes[name]), processes)
        )


def _write_private_json(path: Path, document: object) -> None:
    write_private_file(path, format_json(document))


def _write_process_directory(directory: Path, authority: Authority, name: str, process: ProcessConfig) -> None:
    hosts = {split_address(address)[0] for address in (process.address, process.http_address)}
    hosts.add(urlsplit(process.http_url or "").hostname or LOOPBACK_HOST)
    alternative_names = [
        x509.UniformResourceIdentifier(format_identity_uri(Identity(process.role, name))),
        *map(_create_host_name, sorted({*hosts, LOOPBACK_HOST, "localhost"})),
    ]
    key = generate_key()
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    certificate = (
        _create_builder(_create_name(f"relaytree {process.role}"), authority.certificate.subject, key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.key.public_key()), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
        .sign(authority.key, hashes.SHA256())
    )
    process_directory = config.get_process_directory(directory, name)
    write_private_file(process_directory / config.IDENTITY_FILE, encode_key(key) + _encode_certificate(certificate))
    _write_private_json(process_directory / config.PROCESS_FILE, process)


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def _create_authority(name: x509.Name, key: ec.EllipticCurvePrivateKey) -> Authority:
    key_usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    certificate = (
        _create_builder(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
        .sign(key, hashes.SHA256())
    )
    return Authority(key, certificate)


def _load_authority(directory: Path) -> Authority:
    try:
        key = serialization.load_pem_private_key((directory / config.CA_KEY_FILE).read_bytes(), password=None)
        certificate = x509.load_pem_x509_certificate((directory / config.CA_CERTIFICATE_FILE).read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"{directory}: cannot load the certificate authority: {error}") from error
    assert isinstance(key, ec.EllipticCurvePrivateKey), f"{config.CA_KEY_FILE} holds a {type(key).__name__}"
    return Authority(key, certificate)


def _create_builder(subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - CLOCK_SKEW_MARGIN,
        not_valid_after=now + (AUTHORITY_LIFETIME if subject == issuer else CERTIFICATE_LIFETIME),
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)
