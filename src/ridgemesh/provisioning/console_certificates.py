"""X.509 certificates for a node's HTTPS console, which a phone requires before it shares its position.

The root's key is derived from the authority's, so it needs no file and no separate backup.
"""

import hmac
from datetime import UTC, datetime, timedelta
from ipaddress import IPv4Address, IPv4Network

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from ridgemesh.core.console_names import CONSOLE_DOMAIN, HOTSPOT_HOST, get_console_host
from ridgemesh.crypto.identity import Identity

LIFETIME = timedelta(days=820)  # With `_BACKDATING`, below the 825 days that Apple's systems accept.

_BACKDATING = timedelta(days=2)  # For a phone whose clock is slow.
_ROOT_VALIDITY = datetime(2026, 1, 1, tzinfo=UTC), datetime(2066, 1, 1, tzinfo=UTC)
_ROOT_SCALAR_BYTES = 31  # It is then always below the order of P-256.
_SERVER_USAGE = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH])


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _create_key_usage(is_root: bool) -> x509.KeyUsage:
    return x509.KeyUsage(not is_root, False, False, False, False, is_root, False, False, False)


class ConsoleAuthority:
    """`root` is deterministic, and its name constraints permit only the consoles' host names."""

    def __init__(self, authority: Identity) -> None:
        seed = hmac.digest(authority.private_key, b"ridgemesh console root 1", "sha256")
        self.key = ec.derive_private_key(1 + int.from_bytes(seed[:_ROOT_SCALAR_BYTES]), ec.SECP256R1())
        name = _create_name(f"ridgemesh district {authority.address.hex()[:8]}")
        permitted_names = [x509.DNSName(CONSOLE_DOMAIN), x509.IPAddress(IPv4Network(HOTSPOT_HOST))]
        self.root = (
            x509.CertificateBuilder(name, name, self.key.public_key(), 1, *_ROOT_VALIDITY)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(x509.NameConstraints(permitted_names, None), critical=True)
            .add_extension(_create_key_usage(is_root=True), critical=True)
            .add_extension(_SERVER_USAGE, critical=False)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(self.key.public_key()), critical=False)
            .sign(self.key, hashes.SHA256(), ecdsa_deterministic=True)
        )

    def issue_certificate(self, address: bytes) -> bytes:
        """Return the PEM file of the node at `address`: a new key, its certificate, and the root."""
        key, host, now = ec.generate_private_key(ec.SECP256R1()), get_console_host(address), datetime.now(UTC)
        names = [x509.DNSName(host), x509.IPAddress(IPv4Address(HOTSPOT_HOST))]
        validity = now - _BACKDATING, now + LIFETIME
        certificate = (
            x509.CertificateBuilder(
                self.root.subject,
                _create_name(host),
                key.public_key(),
                x509.random_serial_number(),
                *validity,
            )
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(_create_key_usage(is_root=False), critical=True)
            .add_extension(_SERVER_USAGE, critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), False)
            .sign(self.key, hashes.SHA256())
        )
        pem = serialization.Encoding.PEM
        key_text = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        return key_text + certificate.public_bytes(pem) + self.root.public_bytes(pem)
