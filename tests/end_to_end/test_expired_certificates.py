"""`status` when certificates end while their connections stay open (CF1)."""

import shutil

from tests.end_to_end import test_authority_expiry_metric
from tests.end_to_end.test_authority_expiry_metric import reissue_certificate
from tests.support.operator import Deployment
from tests.support.waiting import wait_until

deployment = test_authority_expiry_metric.deployment


async def wait_for_expired_names(deployment: Deployment, expected_names: list[str]) -> None:
    async def has_expected_status() -> bool:
        status = await deployment.operator.fetch_json("status")
        problems = {problem["kind"]: problem["names"] for problem in status["problems"]}
        expected = ("degraded", {"expired_certificates": expected_names}) if expected_names else ("healthy", {})
        return (status["state"], problems) == expected

    await wait_until(has_expected_status, 50)


async def test_status_names_the_processes_whose_identities_have_expired(deployment: Deployment) -> None:
    names = ["far-1", "frontend-1", *deployment.planners]
    for name in names:
        reissue_certificate(deployment, f"processes/{name}/identity.pem", 30)
        deployment.kill_process(name)
        deployment.start_process(name)
    await deployment.wait_until_ready(*names)
    await wait_for_expired_names(deployment, names)


async def test_status_follows_the_https_certificate_of_an_edge(deployment: Deployment) -> None:
    directory = deployment.config_directory / "processes/far-1"
    shutil.copy(directory / "identity.pem", directory / "https.pem")
    for duration_s, expected_names in ((-1, ["far-1"]), (40 * 365 * 86_400, [])):  # The second is a GeneralizedTime.
        reissue_certificate(deployment, "processes/far-1/https.pem", duration_s)
        await deployment.fetch_document("far-1", "/metrics")  # Like an HTTPS connection, it loads the file.
        await wait_for_expired_names(deployment, expected_names)
