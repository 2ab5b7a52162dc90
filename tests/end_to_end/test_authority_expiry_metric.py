"""The metric of `RelaytreeCertificateExpiry` when a certificate in use ends in one day."""

import datetime
import time

import aiohttp
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from tests.support.operator import Deployment
from tests.support.small_network import SmallNetwork

NODES = ["origin,studio,origin,100", "hub-1,hub,edge,100", "hub-2,hub,edge,100", "far-1,far,edge,100"]
TRUNKS = ["studio,hub,5,1,50", "hub,far,5,1,50"]
CHANNELS = ["news,origin,200,25,1,1"]
NETWORK = SmallNetwork(NODES, TRUNKS, CHANNELS)
deployment = NETWORK.create_fixture()


def reissue_certificate(deployment: Deployment, file_name: str, duration_s: float) -> None:
    key = serialization.load_pem_private_key((deployment.config_directory / "operator/ca.key").read_bytes(), None)
    path = deployment.config_directory / file_name
    old = x509.load_pem_x509_certificate(path.read_bytes())
    period = old.not_valid_before_utc, datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=duration_s)
    builder = x509.CertificateBuilder(
        old.issuer, old.subject, old.public_key(), old.serial_number, *period, [*old.extensions]
    )
    certificate_pem = builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    path.write_bytes(path.read_bytes().partition(b"-----BEGIN CERTIFICATE")[0] + certificate_pem)


async def fetch_remaining_days(deployment: Deployment, shortened_file_name: str) -> float:
    """Issue the certificate in `shortened_file_name` again for one day, and restart far-1."""
    reissue_certificate(deployment, shortened_file_name, 86_400)
    deployment.kill_process("far-1")
    deployment.start_process("far-1")
    await deployment.wait_until_ready("far-1")
    async with aiohttp.request("GET", f"{deployment.get_url('far-1')}/metrics") as response:
        lines = (await response.text()).splitlines()
    expiry_time_s = min(float(line.split()[1]) for line in lines if line.startswith("relaytree_certificate_expiry"))
    return (expiry_time_s - time.time()) / 86_400


async def test_metric_includes_the_authority(deployment: Deployment) -> None:
    assert await fetch_remaining_days(deployment, "ca.pem") < 21


async def test_metric_includes_the_identity(deployment: Deployment) -> None:
    assert await fetch_remaining_days(deployment, "processes/far-1/identity.pem") < 21
