"""A node compiles only if its cache is empty, says so, and does not after `relaytree compile node`."""

import os
import subprocess
import sys
from pathlib import Path

import msgspec

from relaytree.runtime.config import ProcessOptions


def start_node(directory: Path, environment: dict[str, str]) -> str:
    """Return its log. It loads its kernels, and then stops for lack of a configuration."""
    options = msgspec.json.encode(ProcessOptions(directory / "missing", "edge", "", ""), enc_hook=os.fspath)
    result = subprocess.run([sys.executable, "-m", "relaytree.node", options], env=environment, capture_output=True)
    assert result.returncode == 2, result.stderr
    return result.stderr.decode()


def test_node_logs_one_line_before_it_compiles(tmp_path):
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    assert [start_node(tmp_path, environment).count("node_compiling") for _ in range(2)] == [1, 0]


def test_node_compiles_nothing_after_the_command(tmp_path):
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, "-m", "relaytree", "compile", "node"], env=environment, check=True)
    assert "node_compiling" not in start_node(tmp_path, environment)
