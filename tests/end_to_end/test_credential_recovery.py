"""Rotations that overlap, and revocations across restarts and lost epochs."""

import contextlib
import shutil
import signal
import subprocess
import time

import aiohttp
import pytest

from relaytree.client import Client
from relaytree.runtime.config import TOKENS_FILE, hash_token, load_tokens
from tests.end_to_end import test_credentials
from tests.support.cluster import RELAYTREE_COMMAND
from tests.support.operator import Operator
from tests.support.waiting import wait_until

deployment = test_credentials.deployment


async def send_request(deployment, name, token, path="/v1/status", method="GET", body=None):
    """Return the status code and the body, or None if the process does not listen."""
    try:
        async with (
            aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as session,
            session.request(method, deployment.get_url(name) + path, json=body, ssl=deployment.ssl_context) as response,
        ):
            return response.status, await response.json()
    except aiohttp.ClientConnectionError:
        return None


async def fetch_status_codes(deployment, name, *tokens):
    """A valid token of another role than admin gets 403."""
    return [(await send_request(deployment, name, token))[0] for token in tokens]


async def issue_token(deployment, *options):
    return (await deployment.operator.run_command("token", "issue", "view", *options)).strip()


async def test_process_without_an_epoch_neither_accepts_nor_rejects_a_token(deployment):
    config_path = deployment.config_directory / "config.json"
    old_config, names = config_path.read_bytes(), ("hub-1", "frontend-1", deployment.planners[0])
    for kind in ("admin", "key"):
        await deployment.operator.run_command("token", "rotate", kind, "--overlap-s", 0)
    tokens = deployment.tokens.admin, load_tokens(deployment.config_directory).admin, await issue_token(deployment)
    config_path.write_bytes(old_config)
    deployment.close()
    for name in names:
        deployment.start_process(name)
    for name in names:
        await wait_until(lambda name=name: send_request(deployment, name, ""), 60)
        assert await fetch_status_codes(deployment, name, "", *tokens) == [401, 503, 503, 503]
    assert f"{names[2]} is recovering" in await deployment.operator.run_command("status", expected_status=1)

    for name in deployment.planners[1:]:
        deployment.start_process(name)
    await deployment.wait_until_ready(*names)
    for name in names:
        assert await fetch_status_codes(deployment, name, *tokens) == [401, 200, 403]


@pytest.mark.parametrize("source", ["restore_configuration", "frontend"])
async def test_revocation_survives_the_restore_of_an_earlier_backup(deployment, tmp_path, source):
    operator, config_path = deployment.operator, deployment.config_directory / "config.json"
    await operator.run_command("token", "rotate", "key")
    revoked_tokens = deployment.tokens.admin, await issue_token(deployment)
    await operator.run_command("backup", tmp_path / "log.backup")
    old_config = config_path.read_bytes()
    for kind in ("admin", "key"):
        await operator.run_command("token", "rotate", kind, "--overlap-s", 0)
    current_tokens = load_tokens(deployment.config_directory).admin, await issue_token(deployment)

    names = [*deployment.planners, "hub-1", *([] if source == "frontend" else ["frontend-1"])]
    for name in names:
        deployment.kill_process(name)
    shutil.rmtree(tmp_path / "data")
    if source == "frontend":
        config_path.write_bytes(old_config)
    await operator.run_command(
        "restore", tmp_path / "log.backup", "--data-directory", deployment.get_data_directory(names[0])
    )
    config_path.write_bytes(old_config)
    for name in names:
        deployment.start_process(name)
    await deployment.wait_until_ready(*names)
    for name in {*names, "frontend-1", "far-1"}:
        assert await fetch_status_codes(deployment, name, *revoked_tokens, *current_tokens) == [401, 401, 200, 403]


@pytest.mark.parametrize("source", ["planner-1", "planner-3", "far-1"])
async def test_revocation_survives_a_restore_in_one_planner_file_or_one_running_node(deployment, tmp_path, source):
    async def has_current_credentials(name):
        return await fetch_status_codes(deployment, name, *tokens) == [401, 200]

    operator, config_path = deployment.operator, deployment.config_directory / "config.json"
    await operator.run_command("backup", tmp_path / "log.backup")
    old_config = config_path.read_bytes()
    await operator.run_command("token", "rotate", "admin", "--overlap-s", 0)
    tokens = deployment.tokens.admin, load_tokens(deployment.config_directory).admin
    await wait_until(lambda: has_current_credentials("far-1"))

    names = [*deployment.planners, "frontend-1", *(name for name in test_credentials.NODES if name != source)]
    for name in names:
        deployment.kill_process(name)
        if name != source:
            (deployment.config_directory / "processes" / name / "credentials.json").unlink(missing_ok=True)
    shutil.rmtree(tmp_path / "data")
    config_path.write_bytes(old_config)
    await operator.run_command(
        "restore", tmp_path / "log.backup", "--data-directory", deployment.get_data_directory("planner-1")
    )
    for name in names:
        deployment.start_process(name)
    await deployment.wait_until_ready(*names)
    for name in names:
        if source == "far-1":
            await wait_until(lambda name=name: has_current_credentials(name))
        assert await has_current_credentials(name)


async def test_new_cluster_ignores_the_credential_files_of_an_earlier_one(deployment, tmp_path):
    await deployment.operator.run_command("token", "rotate", "admin", "--overlap-s", 0)
    old_token = load_tokens(deployment.config_directory).admin
    deployment.close()
    shutil.rmtree(tmp_path / "data")
    planners = [f"--planner={planner.address}" for planner in deployment.config.planners]
    await Operator("--config-directory", tmp_path / "new").run_command("init", tmp_path / "scenario", *planners)
    shutil.copytree(tmp_path / "new", deployment.config_directory, dirs_exist_ok=True)
    deployment.load_configuration()
    for name in deployment.planners:
        deployment.start_process(name, "--first-start")
    await deployment.wait_until_ready(*deployment.planners)
    for name in deployment.planners:
        assert await fetch_status_codes(deployment, name, old_token, deployment.tokens.admin) == [401, 200]


async def test_renew_issues_the_directories_that_the_operator_has_not_kept(deployment, tmp_path):
    def read_process_files(directory):
        return {path.parent.name: path.read_bytes() for path in directory.glob("processes/*/process.json")}

    shutil.copytree(deployment.config_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("processes"))
    operator = Operator("--config-directory", tmp_path / "copy")
    await operator.run_command("renew")
    assert read_process_files(tmp_path / "copy") == read_process_files(deployment.config_directory)
    deployment.close()
    shutil.rmtree(tmp_path / "copy" / "processes")
    assert "renewed 4 processes, but no node" in await operator.run_command("renew", expected_status=1)


async def test_concurrent_rotations_leave_valid_tokens_in_the_file(deployment):
    tokens_path, processes = deployment.config_directory / TOKENS_FILE, []
    command = [*RELAYTREE_COMMAND, "token", "rotate", "admin", "--overlap-s", "0"]
    for _ in range(2):  # Each is paused once it has stored its token, or while it waits for the other.
        old_content, deadline_s = tokens_path.read_bytes(), time.monotonic() + 8
        processes.append(subprocess.Popen([*command, "--config-directory", deployment.config_directory]))
        while tokens_path.read_bytes() == old_content and time.monotonic() < deadline_s:
            time.sleep(0.0002)
        processes[-1].send_signal(signal.SIGSTOP)
    for process in processes:
        process.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(8)
    assert [process.wait() for process in processes] == [0, 0]
    assert (await deployment.operator.run_command("token", "list")).count("admin") == 1


async def test_revocation_works_at_the_credential_limit(deployment):
    for index in range(29):
        body = {"value": hash_token(str(index)), "overlap_s": 3600}
        path = "/v1/credentials/view"
        responses = [
            await send_request(deployment, name, deployment.tokens.admin, path, "PUT", body)
            for name in deployment.planners
        ]
        assert 200 in dict(responses)
    assert "the limit is 32" in await deployment.operator.run_command("token", "rotate", "admin", expected_status=2)
    assert load_tokens(deployment.config_directory) == deployment.tokens
    await deployment.operator.run_command("token", "rotate", "admin", "--overlap-s", 0)
    assert hash_token(deployment.tokens.admin)[:16] not in await deployment.operator.run_command("token", "list")


async def test_token_changes_only_the_subscriptions_of_its_channel(deployment):
    await deployment.operator.run_command("token", "rotate", "key")
    tokens = [await issue_token(deployment, "--channel", channel, "--viewers", 5) for channel in ("film", "news")]
    async with (
        deployment.publish_frames("origin", "news"),
        Client(deployment.tokens.view, deployment.ssl_context) as client,
        client.subscribe(deployment.get_url("hub-1"), "news") as subscription,
    ):
        path = f"/v1/subscriptions/{subscription.id}"
        responses = [await send_request(deployment, "hub-1", token, path, "PATCH", {"viewers": 5}) for token in tokens]
        assert [status for status, _ in responses] == [403, 200]
