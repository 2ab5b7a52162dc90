"""Only a planner of the same cluster can sign credentials."""

from msgspec.structs import replace

from relaytree.model.credentials import Credential
from relaytree.runtime.credential_signatures import CredentialSigner, CredentialVerifier
from relaytree.runtime.identity import create_cluster_directory, create_endpoint, renew_certificates
from tests.runtime.test_identity import ONE_EDGE_TOPOLOGY


def test_verifier_accepts_only_unchanged_credentials_from_a_planner_of_its_cluster(tmp_path):
    def sign_credentials(cluster, name):
        return CredentialSigner(tmp_path / cluster, name).sign_credentials((Credential("admin", "a", 0.1, 7),))

    for cluster in ("own", "other"):
        create_cluster_directory(tmp_path / cluster, ONE_EDGE_TOPOLOGY, [create_endpoint("p", "", "127.0.0.1:1")], [])
    signed = sign_credentials("own", "p")
    renew_certificates(tmp_path / "own")
    verifier = CredentialVerifier(tmp_path / "own")
    assert verifier.is_signed_by_planner(signed)
    for forged in (
        sign_credentials("other", "p"),
        sign_credentials("own", ONE_EDGE_TOPOLOGY.nodes[0].name),
        replace(signed, credentials=(Credential("admin", "b", 0.1, 7),)),
        replace(signed, certificate=b"invalid"),
        replace(signed, signature=b""),
    ):
        assert not verifier.is_signed_by_planner(forged)
