"""The operator's own certificate, and the TLS sessions of publishers."""

import asyncio
import socket
import ssl
import subprocess
from datetime import datetime
from unittest.mock import patch

import aiohttp
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from relaytree.runtime.https_certificate import ServerCertificate
from tests.support.fake_data_plane import FakeDataPlane, serve_fake_node


def write_certificate(path, *options):
    command = ["openssl", "req", "-x509", "-nodes", "-subj", "/CN=localhost", "-keyout", "-", "-newkey", *options]
    path.write_bytes(subprocess.run(command, check=True, capture_output=True).stdout)


@pytest.fixture
def certificate(tmp_path):
    write_certificate(tmp_path / "identity.pem", "rsa:2048")
    return ServerCertificate(tmp_path)


@pytest.mark.parametrize("node_name", ["edge-1", "origin-1"])
@pytest.mark.parametrize("kind", ["rsa-pss", "secp256k1"])
async def test_certificate_that_cannot_be_served_replaces_no_working_one(certificate, tmp_path, node_name, kind):
    async with serve_fake_node(FakeDataPlane(node_name), certificate=certificate) as node:
        path = tmp_path / "https.pem"
        options = {"rsa-pss": ["rsa-pss"], "secp256k1": ["ec", "-pkeyopt", "ec_paramgen_curve:secp256k1"]}
        write_certificate(path, *options[kind])
        for _ in range(2):  # The first request makes the node read the file.
            async with aiohttp.ClientSession() as session, session.get(f"{node.url}/metrics", ssl=False) as response:
                assert response.status == 200


async def test_origin_sends_a_publisher_nothing_that_would_turn_its_close_into_a_reset(certificate):
    def read_after_handshake(port):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port))) as connection:
            connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n")
            assert connection.recv(12) == b"HTTP/1.1 200"
            return connection.version(), connection.session.has_ticket

    async with serve_fake_node(FakeDataPlane("origin-1"), certificate=certificate) as node:
        assert await asyncio.to_thread(read_after_handshake, node.port) == ("TLSv1.3", False)


def test_link_to_an_unreadable_certificate_keeps_the_previous_one(certificate, tmp_path):
    """`stat` fails for the long name as it does in a private directory, also for root."""
    write_certificate(path := tmp_path / "https.pem", "rsa:2048")
    context = certificate.get_context()
    path.unlink()
    path.symlink_to("x" * 300)
    with patch("relaytree.runtime.https_certificate._logger") as logger:
        assert certificate.get_context() is certificate.get_context() is context
    assert [call.args[0] for call in logger.warning.call_args_list] == ["certificate_not_reloaded"]


def test_dangling_link_keeps_the_previous_certificate(certificate, tmp_path):
    write_certificate(path := tmp_path / "https.pem", "rsa:2048")
    context = certificate.get_context()
    path.unlink()
    path.symlink_to("missing.pem")
    assert certificate.get_context() is context


@pytest.mark.parametrize("node_name", ["edge-1", "origin-1"])
async def test_comment_with_pem_delimiters_stops_no_listener(certificate, tmp_path, node_name):
    """DD1."""
    async with serve_fake_node(FakeDataPlane(node_name), certificate=certificate) as node, asyncio.timeout(20):
        write_certificate(path := tmp_path / "https.pem", "rsa:2048")
        pem = path.read_text()
        path.write_text("# -----BEGIN CERTIFICATE----- ... -----END CERTIFICATE-----\n" + pem)
        for _ in range(2):
            async with aiohttp.ClientSession() as session, session.get(f"{node.url}/metrics", ssl=False) as response:
                assert response.status == 200
        assert certificate.get_loaded_pem() == pem.encode()


@pytest.mark.parametrize("label", ["CERTIFICATE", "PRIVATE KEY"])
async def test_edge_serves_a_certificate_despite_delimiters_in_a_comment(certificate, tmp_path, label):
    """DH1."""
    async with serve_fake_node(FakeDataPlane("edge-1"), certificate=certificate) as node:
        write_certificate(path := tmp_path / "https.pem", "rsa:2048")
        path.write_text(f"# -----BEGIN {label}----- ... -----END {label}-----\n{path.read_text()}")
        served_pem = await asyncio.to_thread(ssl.get_server_certificate, ("127.0.0.1", node.port), timeout=20)
        assert served_pem in path.read_text()


@pytest.mark.parametrize("expired_file", ["https.pem", "identity.pem"])
async def test_edge_attracts_no_viewers_while_its_served_certificate_is_expired(certificate, tmp_path, expired_file):
    async def check_availability(is_expected):
        async with aiohttp.ClientSession() as session, session.get(f"{node.url}/readyz", ssl=False) as response:
            assert response.status == (200 if is_expected else 503)
        assert (node.data_plane.viewer_load.get_signed_share() > 0) == is_expected

    def parse_expiry_time_s(pem):
        return 0 if pem == expired_pem else float("inf")

    write_certificate(tmp_path / "https.pem", "rsa:2048")
    expired_pem = (tmp_path / expired_file).read_bytes()
    with patch("relaytree.runtime.https_certificate._parse_leaf_expiry_time_s", parse_expiry_time_s):
        async with serve_fake_node(FakeDataPlane("edge-1"), certificate=certificate) as node:
            await check_availability(expired_file != "https.pem")
            write_certificate(tmp_path / "https.pem", "rsa:2048")
            await check_availability(True)


def test_expired_cross_certificate_is_reported_but_leaves_https_valid(certificate, tmp_path):
    """DM1."""
    write_certificate(path := tmp_path / "https.pem", "rsa:2048")
    key, name = serialization.load_pem_private_key(path.read_bytes(), None), x509.Name.from_rfc4514_string("CN=root")
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, datetime(2000, 1, 1), datetime(2020, 1, 1))
    path.write_bytes(path.read_bytes() + builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))
    certificate.get_context()
    assert certificate.is_expired() and not certificate.is_https_expired()
