"""A planner's signature on the credentials, so that a node can return them after a restore but cannot forge them."""

from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from relaytree.model.credentials import Credential, SignedCredentials
from relaytree.runtime.config import CA_CERTIFICATE_FILE, IDENTITY_FILE, get_process_directory
from relaytree.runtime.identity import get_certificate_identity

_ALGORITHM = ec.ECDSA(hashes.SHA256())


class CredentialSigner:
    def __init__(self, config_directory: Path, name: str) -> None:
        identity = (get_process_directory(config_directory, name) / IDENTITY_FILE).read_bytes()
        self._key = serialization.load_pem_private_key(identity, password=None)
        self._certificate = x509.load_pem_x509_certificate(identity).public_bytes(serialization.Encoding.DER)

    def sign_credentials(self, credentials: tuple[Credential, ...]) -> SignedCredentials:
        assert isinstance(self._key, ec.EllipticCurvePrivateKey)
        signature = self._key.sign(_encode_credentials(credentials), _ALGORITHM)
        return SignedCredentials(credentials, self._certificate, signature)


class CredentialVerifier:
    def __init__(self, config_directory: Path) -> None:
        self._authority = x509.load_pem_x509_certificate((config_directory / CA_CERTIFICATE_FILE).read_bytes())

    def is_signed_by_planner(self, signed: SignedCredentials) -> bool:
        try:
            certificate = x509.load_der_x509_certificate(signed.certificate)
            certificate.verify_directly_issued_by(self._authority)
            public_key = certificate.public_key()
            assert isinstance(public_key, ec.EllipticCurvePublicKey)
            public_key.verify(signed.signature, _encode_credentials(signed.credentials), _ALGORITHM)
        except (ValueError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
            return False
        return get_certificate_identity(certificate).role == "planner"


def _encode_credentials(credentials: tuple[Credential, ...]) -> bytes:
    return b"relaytree credentials\0" + msgspec.msgpack.encode(credentials)  # The key also signs TLS handshakes.
