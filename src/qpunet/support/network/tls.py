"""The cluster's certificate authority, and mutual TLS between hosts and to etcd."""

import re
import secrets
import ssl
from collections.abc import Set
from dataclasses import dataclass
from datetime import UTC, datetime
from ipaddress import ip_address
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from qpunet.support.durable_files import write_durably

# Validity is unbounded in practice, so that a wrong clock cannot disconnect a host.
_VALID_FROM = datetime(1970, 1, 2, tzinfo=UTC)
_VALID_UNTIL = datetime(9999, 12, 31, tzinfo=UTC)

_DAMAGE_ERRORS = (
    FileNotFoundError,
    ValueError,
    ssl.SSLError,
    InvalidSignature,
    UnsupportedAlgorithm,
    x509.InvalidVersion,
)


class KeyPair(msgspec.Struct, frozen=True):
    """A certificate and its private key, in PEM."""

    certificate: str
    key: str


def _load_key(text: bytes) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(text, password=None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


@dataclass(frozen=True)
class Credentials:
    """The files with which a host proves its identity and verifies other hosts.

    Attributes:
        revoked_serials_path: one serial number a line, as `ssl.SSLSocket.getpeercert` gives it.
        crl_path: the same list in the form that etcd reads.
    """

    ca_path: Path
    certificate_path: Path
    key_path: Path
    revoked_serials_path: Path
    crl_path: Path

    def is_damaged(self) -> bool:
        """Return whether the key or a certificate is missing, or fails verification."""
        try:
            self.create_context(is_server=True)
            authority = x509.load_pem_x509_certificate(self.ca_path.read_bytes())
            certificate = x509.load_pem_x509_certificate(self.certificate_path.read_bytes())
            authority.verify_directly_issued_by(authority)
            certificate.verify_directly_issued_by(authority)
            _load_key(self.key_path.read_bytes())
        except _DAMAGE_ERRORS:
            return True
        return False

    def read_serial(self) -> str:
        """Return the serial number of this host's certificate."""
        return read_serial(self.certificate_path.read_text())

    def read_revoked_serials(self) -> frozenset[str]:
        """Return what `write_revoked_serials` last stored, without any damaged lines."""
        path = self.revoked_serials_path
        text = path.read_text("ascii", "replace") if path.exists() else ""
        return frozenset(re.findall("^(?!00)(?:[0-9A-F]{2}){1,20}$", text, re.MULTILINE))

    def write_revoked_serials(self, serials: Set[str]) -> None:
        """Store `serials`. etcd checks no signature of its list, so the host's own key signs it."""
        issuer = x509.load_pem_x509_certificate(self.certificate_path.read_bytes()).subject
        revoked = [x509.RevokedCertificateBuilder(int(s, 16), _VALID_FROM).build() for s in serials]
        builder = x509.CertificateRevocationListBuilder(
            issuer, _VALID_FROM, _VALID_UNTIL, revoked_certificates=revoked
        )
        crl = builder.sign(_load_key(self.key_path.read_bytes()), hashes.SHA256())
        write_durably(self.crl_path, crl.public_bytes(serialization.Encoding.DER))
        write_durably(self.revoked_serials_path, "\n".join(sorted(serials)).encode())

    def create_context(self, *, is_server: bool) -> ssl.SSLContext:
        """Return a context that accepts only peers with a certificate from the cluster's CA."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self.ca_path)
        context.load_cert_chain(self.certificate_path, self.key_path)
        return context


def get_server_name(host_name: str) -> str:
    """Return the DNS name that only the certificate of host `host_name` carries."""
    return f"{host_name}.qpunet.internal"


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _read_subject(key_pair: KeyPair) -> x509.Name:
    return x509.load_pem_x509_certificate(key_pair.certificate.encode()).subject


def _sign_certificate(
    subject: x509.Name,
    public_key: CertificatePublicKeyTypes,
    issuer: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
    extensions: list[x509.ExtensionType],
) -> str:
    """Return a certificate in PEM. That of a CA has no `extensions`."""
    is_authority = not extensions
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    builder = x509.CertificateBuilder(
        issuer, subject, public_key, x509.random_serial_number(), _VALID_FROM, _VALID_UNTIL
    )
    builder = builder.add_extension(x509.BasicConstraints(is_authority, None), critical=True)
    builder = builder.add_extension(key_usage, critical=True)
    for extension in [
        x509.SubjectKeyIdentifier.from_public_key(public_key),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
        *extensions,
    ]:
        builder = builder.add_extension(extension, critical=False)
    certificate = builder.sign(issuer_key, hashes.SHA256())
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def _create_key_pair(
    subject: x509.Name, authority: KeyPair | None, extensions: list[x509.ExtensionType]
) -> KeyPair:
    """Return a new key, signed by `authority` or by itself."""
    key = ec.generate_private_key(ec.SECP256R1())
    issuer, issuer_key = subject, key
    if authority:
        issuer = _read_subject(authority)
        issuer_key = _load_key(authority.key.encode())
    key_text = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    certificate = _sign_certificate(subject, key.public_key(), issuer, issuer_key, extensions)
    return KeyPair(certificate, key_text.decode())


def read_serial(certificate: str) -> str:
    """Return the serial number of the PEM text `certificate`, in whole hexadecimal bytes."""
    serial = x509.load_pem_x509_certificate(certificate.encode()).serial_number
    return serial.to_bytes((serial.bit_length() + 7) // 8).hex().upper()


def create_authority() -> KeyPair:
    """Return a new certificate authority."""
    return _create_key_pair(_build_name(f"qpunet cluster CA {secrets.token_hex(4)}"), None, [])


def issue_host_certificate(
    authority: KeyPair, host_name: str, address: str, dns_names: list[str]
) -> KeyPair:
    """Return a host's key and certificate, valid as server and client, and on `localhost` too."""
    names: list[x509.GeneralName] = [
        *(x509.DNSName(name) for name in (get_server_name(host_name), "localhost", *dns_names)),
        *(x509.IPAddress(ip_address(text)) for text in sorted({address, "127.0.0.1"})),
    ]
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    extensions = [x509.SubjectAlternativeName(names), x509.ExtendedKeyUsage(usages)]
    return _create_key_pair(_build_name(host_name), authority, extensions)
