"""The entry point."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from typer.testing import CliRunner

from relaytree.cli import kernel_cache
from relaytree.cli.main import COMMAND_SUMMARIES, create_application
from tests.support.cluster import run_command

COMMAND_NAMES = [name for summaries in COMMAND_SUMMARIES.values() for name in summaries]


def test_help_lists_every_command_without_importing_any() -> None:
    command = [sys.executable, "-X", "importtime", "-m", "relaytree", "--help"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert set(COMMAND_NAMES) <= set(result.stdout.split())
    assert "typer" in result.stderr
    assert "numpy" not in result.stderr and "aiohttp" not in result.stderr


@pytest.mark.parametrize("name", COMMAND_NAMES)
def test_listed_command_loads_and_rejects_an_unknown_option(name: str) -> None:
    application = create_application([name])
    assert CliRunner().invoke(application, [name, "--help"]).exit_code == 0
    assert CliRunner().invoke(application, [name, "--unknown"]).exit_code == 2


def test_command_after_the_end_of_options_runs(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-m", "relaytree", "--", "generate", "curlew-24", tmp_path], check=True)
    assert (tmp_path / "nodes.csv").exists()


@pytest.mark.parametrize("has_home", [False, True])
def test_read_only_installation_gets_a_kernel_cache_unless_there_is_a_home(
    has_home: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(os, "environ", {"HOME": str(tmp_path if has_home else tmp_path / "missing")})
    monkeypatch.setattr(kernel_cache, "PACKAGE_DIRECTORY", tmp_path / "missing")
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    kernel_cache.select_kernel_cache()
    expected_directory = None if has_home else str(kernel_cache.create_private_cache(tmp_path))
    assert os.environ.get("NUMBA_CACHE_DIR") == expected_directory


def test_kernel_cache_that_others_can_write_is_not_used(tmp_path: Path) -> None:
    shared_directory = kernel_cache.create_private_cache(tmp_path)
    shared_directory.chmod(0o777)
    directory = kernel_cache.create_private_cache(tmp_path)
    assert directory != shared_directory
    assert directory.stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize(
    "arguments",
    [
        "generate curlew-24",
        "init curlew-24 --config-directory",
        "plan curlew-24 --output",
        "simulate curlew-24 --output",
        "run curlew-24 --output-directory",
        "cluster up curlew-24 --state-directory",
    ],
)
def test_unusable_output_path_is_bad_input(arguments: str, tmp_path: Path) -> None:
    (tmp_path / "file").touch()
    result = run_command(*arguments.split(), tmp_path / "file" / "output")
    assert result.returncode == 2, result.stderr
    assert result.stderr.splitlines()[-1].startswith(f"error: {tmp_path / 'file'}")


def test_version_needs_no_command() -> None:
    assert run_command("--version").stdout.startswith("relaytree 0.")
