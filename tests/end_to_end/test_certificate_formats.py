"""An https.pem that Python's `ssl` loads, but `cryptography` does not."""

import subprocess

import aiohttp
import pytest

from tests.end_to_end import test_credentials

deployment = test_credentials.deployment


@pytest.mark.parametrize("options", [["-trustout"], []])
async def test_metrics_are_served_after_a_certificate_change(deployment, tmp_path, options) -> None:
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out certificate.pem"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    certificate = subprocess.check_output(["openssl", "x509", "-in", "certificate.pem", *options], cwd=tmp_path)
    statuses = {}
    async with aiohttp.ClientSession() as session:
        for name in ("origin", "hub-1"):
            path = deployment.config_directory / "processes" / name / "https.pem"
            path.write_bytes((tmp_path / "key.pem").read_bytes() + certificate)
            async with session.get(f"{deployment.get_url(name)}/metrics", ssl=False) as response:
                statuses[name] = response.status
    assert statuses == {"origin": 200, "hub-1": 200}
