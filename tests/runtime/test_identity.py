import stat
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from relaytree.model.addresses import split_address
from relaytree.model.errors import InputError
from relaytree.model.topology import Node
from relaytree.runtime import config
from relaytree.runtime.identity import create_cluster_directory
from relaytree.runtime.tls import load_credentials
from tests.support.cluster import run_command
from tests.support.replicas import ONE_EDGE_TOPOLOGY


def test_init_writes_private_files_and_loopback_addresses(tmp_path: Path) -> None:
    result = run_command("init", "curlew-24", "--config-directory", tmp_path)
    assert result.returncode == 0, result.stderr
    cluster, tokens = config.load_config(tmp_path), msgspec.structs.asdict(config.load_tokens(tmp_path))
    assert {role: cluster.get_token_role(token) for role, token in tokens.items()} == {role: role for role in tokens}
    assert cluster.get_token_role("") is None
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
