"""Tokens, signing keys and certificates that change on a running cluster with HTTPS."""

import asyncio
import contextlib
import re
import shutil
import ssl
import time

import aiohttp
import pytest

from relaytree.client import Client, RequestError
from relaytree.runtime.config import load_tokens
from tests.end_to_end.test_deployment import NODES, edit_file, write_scenario_files
from tests.support.operator import Deployment, Operator
from tests.support.waiting import wait_until


@pytest.fixture
async def deployment(tmp_path):
    with contextlib.closing(Deployment(tmp_path)) as deployment:
        nodes_path, host = tmp_path / "scenario" / "nodes.csv", deployment.host
        write_scenario_files(nodes_path.parent, host)
        edit_file(nodes_path, "address", "address,http_url")
        for index in range(len(NODES)):
            edit_file(nodes_path, f":{9000 + index}", f":{9000 + index},https://{host}:{8080 + index}/")
        await deployment.initialize(nodes_path.parent, f"--frontend={host}:7200", "--http-tls")
        for name in deployment.planners:
            deployment.start_process(name, "--first-start")
        for name in ("frontend-1", *NODES):
            deployment.start_process(name)
        await deployment.wait_until_ready(*deployment.planners, *NODES)
        yield deployment


async def fetch_status_code(deployment: Deployment, token: str, channel="news", edge="hub-1", **options) -> int:
    try:
        async with (
            Client(token, deployment.ssl_context) as client,
            client.subscribe(deployment.get_url(edge), channel, is_steered=True, **options),
        ):
            return 200
    except RequestError as error:
        return error.status


async def test_tokens_and_keys_rotate_while_a_viewer_watches(deployment: Deployment, tmp_path) -> None:
    async def wait_for_status_code(token: str, expected: int) -> None:
        async def has_status_code() -> bool:
            return {await fetch_status_code(deployment, token, edge=edge) for edge in NODES[1:]} == {expected}

        await wait_until(has_status_code)

    operator, first_tokens = deployment.operator, deployment.tokens
    async with deployment.publish_frames("origin", "news"), deployment.watch_without_gaps("far-1", "news"):
        assert "token rotate key" in await operator.run_command("token", "issue", "view", expected_status=2)
        await operator.run_command("token", "rotate", "key")
        signed_token = (await operator.run_command("token", "issue", "view", "--channel", "news")).strip()
        await wait_for_status_code(signed_token, 200)
        assert await fetch_status_code(deployment, signed_token, "film") == 403
        assert await fetch_status_code(deployment, signed_token, viewer_count=2) == 403
        srt_token = (await operator.run_command("token", "issue", "publish", "--srt", "--channel", "news")).strip()
        assert await fetch_status_code(deployment, srt_token) == 401
        assert "--channel" in await operator.run_command("token", "issue", "publish", "--srt", expected_status=2)

        await operator.run_command("token", "rotate", "view", "--overlap-s", 600)
        await operator.run_command("token", "rotate", "admin", "--overlap-s", 0)
        await operator.run_command("token", "rotate", "key", "--overlap-s", 0)
        edit_file(tmp_path / "scenario" / "trunks.csv", "studio,hub,5,1,", "studio,hub,5,3,")
        await operator.run_command("apply", tmp_path / "scenario")
        await wait_for_status_code(signed_token, 401)
        await wait_for_status_code(load_tokens(deployment.config_directory).view, 200)
        assert await fetch_status_code(deployment, first_tokens.view) == 200
        for name in (*deployment.planners, "frontend-1", *NODES[1:]):
            assert await deployment.fetch_document(name, "/v1/status") is None
        assert (await operator.run_command("token", "list")).count("current") == 4


async def test_own_certificate_replaces_the_generated_one_without_ending_a_stream(deployment, tmp_path) -> None:
    async def fetch_metrics(ssl_context: ssl.SSLContext) -> str | None:
        with contextlib.suppress(aiohttp.ClientConnectorCertificateError):
            async with (
                aiohttp.ClientSession() as session,
                session.get(f"{deployment.get_url('far-1')}/metrics", ssl=ssl_context) as response,
            ):
                return await response.text()
        return None

    await Operator("--config-directory", tmp_path / "other").run_command("init", tmp_path / "scenario")
    other_context = ssl.create_default_context(cafile=tmp_path / "other" / "ca.pem")
    own_path = deployment.config_directory / "processes" / "far-1" / "https.pem"
    async with deployment.publish_frames("origin", "news"), deployment.watch_without_gaps("far-1", "news"):
        metrics = await fetch_metrics(deployment.ssl_context)
        expiry_time_s = float(re.search(r'expiry_timestamp_seconds{use="https"} (\S+)', metrics)[1])
        assert 800 < (expiry_time_s - time.time()) / 86_400 < 824
        assert await fetch_metrics(other_context) is None
        shutil.copy(tmp_path / "other" / "processes" / "far-1" / "identity.pem", own_path)
        await wait_until(lambda: fetch_metrics(other_context))
        own_path.write_text("an incomplete copy")
        await asyncio.sleep(1.5)
        assert await fetch_metrics(other_context)
