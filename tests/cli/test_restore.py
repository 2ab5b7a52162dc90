"""The manual's `restore` with the units in deploy/."""

import os
import re
import stat
from pathlib import Path

import pytest

from relaytree.consensus.backup import encode_backup
from relaytree.consensus.log import Log, create_initial_snapshot
from relaytree.runtime.config import load_config
from tests.support.cluster import run_command
from tests.support.replicas import create_replica_config

ROOT_DIRECTORY = Path(__file__).parents[2]
SERVICE_UID = 65534


def read_unit(role: str) -> str:
    return (ROOT_DIRECTORY / "deploy" / f"relaytree-{role}@.service").read_text()


def test_manual_restores_into_the_directories_of_the_unit():
    manual = (ROOT_DIRECTORY / "docs" / "operations.md").read_text()
    (options,) = re.findall(r"^relaytree restore \S+ (.*)$", manual, re.MULTILINE)
    assert f" {options} " in read_unit("planner").replace("%i", "planner-1")


@pytest.mark.parametrize("role", ["node", "planner"])
def test_unit_keeps_running_after_the_kernel_kills_a_worker(role):
    assert "OOMPolicy=continue" in read_unit(role).splitlines()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
@pytest.mark.parametrize("has_data_directory", [True, False])
def test_restore_as_root_gives_the_files_to_the_service_user(tmp_path, has_data_directory):
    config_directory, data_directory = tmp_path / "config", tmp_path / "state" / "planner-1"
    create_replica_config(config_directory)
    cluster_id = load_config(config_directory).cluster_id
    (tmp_path / "backup").write_bytes(encode_backup(cluster_id, Log(create_initial_snapshot(cluster_id), [])))
    if has_data_directory:
        data_directory.mkdir(parents=True)
    os.chown(data_directory if has_data_directory else config_directory, SERVICE_UID, SERVICE_UID)
    options = "--config-directory", config_directory, "--data-directory", data_directory
    run_command("restore", tmp_path / "backup", *options).check_returncode()
    assert {path.stat().st_uid for path in (data_directory, *data_directory.iterdir())} == {SERVICE_UID}
    assert data_directory.parent.stat().st_mode & stat.S_IXOTH
