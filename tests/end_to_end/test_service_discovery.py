"""A real Prometheus discovers and scrapes a cluster with deploy/prometheus.yml."""

import asyncio
import contextlib
import shutil
from pathlib import Path

import aiohttp
import pytest

from tests.support.replicas import allocate_addresses

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


async def test_targets_require_the_admin_token(cluster):
    async with aiohttp.request("GET", f"{cluster.urls['planner-1']}/v1/targets") as response:
        assert response.status == 401


@pytest.mark.skipif(shutil.which("prometheus") is None, reason="prometheus is not installed")
async def test_prometheus_scrapes_every_process_once(cluster, tmp_path):
    configuration = (DEPLOY_DIRECTORY / "prometheus.yml").read_text().replace("15s", "5s")
    for number in (1, 2, 3):
        configuration = configuration.replace(f"https://10.0.{number}.2:7100", cluster.urls[f"planner-{number}"])
    (tmp_path / "prometheus.yml").write_text(configuration)
    (tmp_path / "admin-token").write_text(cluster.tokens["admin"] + "\n")
    shutil.copy(DEPLOY_DIRECTORY / "alerts.yml", tmp_path)
    shutil.copy(cluster.state.config_directory / "ca.pem", tmp_path)
    expected = sorted((process.name, process.role) for process in cluster.file.processes if process.role != "emulator")
    (address,) = allocate_addresses(1)
    options = "--config.file=prometheus.yml", "--storage.tsdb.path=samples", f"--web.listen-address={address}"
    prometheus, series = await asyncio.create_subprocess_exec("prometheus", *options, cwd=tmp_path), []
    try:
        async with asyncio.timeout(90):
            while len(series) < len(expected):
                await asyncio.sleep(0.5)
                with contextlib.suppress(aiohttp.ClientError):
                    url = f"http://{address}/api/v1/query?query=relaytree_build_info"
                    async with aiohttp.request("GET", url, raise_for_status=True) as response:
                        series = [result["metric"] for result in (await response.json())["data"]["result"]]
    finally:
        prometheus.kill()
        await prometheus.wait()
    assert sorted((labels["instance"], labels["role"]) for labels in series) == expected
    assert {labels["site"] for labels in series if labels["instance"] == "chicago-001"} == {"chicago"}
