import asyncio
import datetime
import os
import shutil
import stat
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from cryptography import x509

from relaytree.model.addresses import split_address
from relaytree.model.credentials import InvalidTokenError
from relaytree.model.errors import InputError
from relaytree.model.topology import Node
from relaytree.runtime import config, identity
from relaytree.runtime.authorization import Authorizer
from relaytree.runtime.identity import create_cluster_directory
from relaytree.runtime.tls import Credentials, load_credentials
from tests.support.cluster import run_command
from tests.support.replicas import ONE_EDGE_TOPOLOGY


def test_init_writes_private_files_and_loopback_addresses(tmp_path: Path) -> None:
    result = run_command("init", "curlew-24", "--config-directory", tmp_path)
    assert result.returncode == 0, result.stderr
    cluster, tokens = config.load_config(tmp_path), msgspec.structs.asdict(config.load_tokens(tmp_path))
    authorizer = Authorizer(cluster.token_roles)
    assert {role: authorizer.verify_token(token).role for role, token in tokens.items()} == {
        role: role for role in tokens
    }
    with pytest.raises(InvalidTokenError):
        authorizer.verify_token("")
    names = [
        item.name for item in (*cluster.planners, *cluster.frontends, *config.load_initial_topology(tmp_path).nodes)
    ]
    processes = [config.load_process_config(tmp_path, name) for name in names]
    addresses = {address for process in processes for address in (process.address, process.http_address)}
    assert len(addresses) == 2 * len(names)
    assert {split_address(address)[0] for address in addresses} == {"127.0.0.1"}
    assert [process.link_secret for process in processes[:6]] == [b""] * 6
    assert len({process.link_secret for process in processes[6:]} - {b""}) == 1
    for path in filter(Path.is_file, tmp_path.rglob("*")):
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert (tokens["admin"] in path.read_text() + result.stdout) == (path == tmp_path / config.TOKENS_FILE)

    repeated = run_command("init", "curlew-24", "--config-directory", tmp_path)
    assert (repeated.returncode, config.load_config(tmp_path)) == (2, cluster)


@pytest.mark.parametrize(
    ("options", "expected_settings"),
    [
        ([], (True, True)),
        (["--data-tls", "--http-tls"], (True, True)),
        (["--no-data-tls"], (False, True)),
        (["--no-http-tls"], (True, False)),
    ],
)
def test_init_enables_tls_unless_an_option_disables_it(tmp_path: Path, options, expected_settings) -> None:
    assert run_command("init", "curlew-24", "--config-directory", tmp_path, *options).returncode == 0
    cluster = config.load_config(tmp_path)
    assert (cluster.data_tls, cluster.http_tls) == expected_settings


@pytest.mark.parametrize("planners", [["a:1"], ["a:1", "a:2", "a"], ["a:1", "a:2", "atlantis=a:3"], ["a:1"] * 3])
def test_init_refuses_invalid_planners(tmp_path: Path, planners: list[str]) -> None:
    options = [f"--planner={planner}" for planner in planners]
    result = run_command("init", "curlew-24", "--config-directory", tmp_path, *options)
    assert result.returncode == 2
    assert not (tmp_path / config.CONFIG_FILE).exists()


@pytest.mark.parametrize("name", ["..", "a/b", "=1+1 <b>é", "x" * 100, "東" * 100])
def test_any_node_name_gets_a_certificate_inside_the_directory(tmp_path: Path, name: str) -> None:
    topology = msgspec.structs.replace(ONE_EDGE_TOPOLOGY, nodes=(Node(name, 0, "edge", 1.0),))
    create_cluster_directory(tmp_path, topology, [], [])
    assert config.get_process_directory(tmp_path, name).resolve().parent == tmp_path.resolve() / "processes"
    load_credentials(tmp_path, name)
    with pytest.raises(InputError, match="cannot load the key"):
        load_credentials(tmp_path, "unknown")


def test_node_does_not_import_cryptography() -> None:
    script = "import sys, relaytree.cli.node; sys.exit('cryptography' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


def test_every_file_and_directory_is_synced(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    create_cluster_directory(tmp_path / "new" / "config", ONE_EDGE_TOPOLOGY, [], [])
    assert {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))} <= synced_inodes


def test_directory_of_another_version_is_refused(tmp_path: Path) -> None:
    (tmp_path / config.CONFIG_FILE).write_text('{"planners": null, "format_version": 2}')
    result = run_command("node", "edge", "--config-directory", tmp_path)
    assert (result.returncode, "format version 2; this release reads version 1" in result.stderr) == (2, True)


async def complete_handshake(server: Credentials, client: Credentials) -> None:
    def send_byte(_reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(b"1")
        writer.close()

    async with await asyncio.start_server(send_byte, "127.0.0.1", 0, ssl=server.server_context) as listener:
        reader, writer = await asyncio.open_connection(*listener.sockets[0].getsockname(), ssl=client.client_context)
        assert await reader.read() == b"1"
        writer.close()


async def test_renewed_certificates_last_longer_and_work_with_the_old_ones(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old_directory, new_directory, name = tmp_path / "old", tmp_path / "new", "東" * 100
    monkeypatch.setattr(identity, "AUTHORITY_LIFETIME", datetime.timedelta(days=1))
    monkeypatch.setattr(identity, "CERTIFICATE_LIFETIME", datetime.timedelta(days=1))
    topology = msgspec.structs.replace(ONE_EDGE_TOPOLOGY, nodes=(Node(name, 0, "edge", 1.0),))
    create_cluster_directory(old_directory, topology, [], [])
    shutil.copytree(old_directory, new_directory)
    assert run_command("renew", "--config-directory", new_directory).returncode == 0

    identity_path = config.get_process_directory(new_directory, name) / config.IDENTITY_FILE
    for path, expected_days in ((new_directory / config.CA_CERTIFICATE_FILE, 3650), (identity_path, 823)):
        expiry_time = x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc
        assert (expiry_time - datetime.datetime.now(datetime.UTC)).days == expected_days - 1
    assert config.load_process_config(old_directory, name) == config.load_process_config(new_directory, name)
    old_credentials, new_credentials = load_credentials(old_directory, name), load_credentials(new_directory, name)
    await complete_handshake(old_credentials, new_credentials)
    await complete_handshake(new_credentials, old_credentials)
