"""The TLS client context of the TAK feed, from PEM files or the PKCS #12 files that a TAK server issues."""

import secrets
import ssl
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.serialization import pkcs12

from ridgemesh.node.config import NodeConfig

_PKCS12_SUFFIXES = (".p12", ".pfx")


@contextmanager
def _describe_errors(setting: str, path: Path) -> Iterator[None]:
    try:
        yield
    except (ssl.SSLError, ValueError) as error:
        raise OSError(
            f"{setting} {path} is not a PEM or PKCS #12 file with the expected certificate and key, "
            f"or feeds.cot_password is wrong: {error}"
        ) from error
    except OSError as error:
        raise OSError(f"{setting} {path} or its key cannot be read: {error.strerror}") from error


def _encode_certificates(archive: pkcs12.PKCS12KeyAndCertificates) -> str:
    """Return the certificates of `archive` as PEM, the one that belongs to its key first."""
    entries = filter(None, (archive.cert, *archive.additional_certs))
    return "".join(entry.certificate.public_bytes(serialization.Encoding.PEM).decode() for entry in entries)


def _load_pkcs12_chain(context: ssl.SSLContext, archive: pkcs12.PKCS12KeyAndCertificates) -> None:
    """`ssl` reads a key only from a file, so it is written under a password that never leaves memory."""
    if archive.key is None:
        raise ValueError("it has no private key")
    password = secrets.token_hex().encode()
    encryption = serialization.BestAvailableEncryption(password)
    key = archive.key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, encryption)
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(key + _encode_certificates(archive).encode())
        context.load_cert_chain(file.name, password=password)


def create_cot_context(config: NodeConfig, node_directory: Path) -> ssl.SSLContext:
    """Return a context that verifies the server, or raise an `OSError` that names the faulty setting."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    password = (config.cot_password or "").encode()  # Given None, OpenSSL would prompt on the terminal.
    if config.cot_ca_file:
        path = node_directory / config.cot_ca_file
        with _describe_errors("feeds.cot_ca_file", path):
            if path.suffix.lower() in _PKCS12_SUFFIXES:
                archive = pkcs12.load_pkcs12(path.read_bytes(), password)
                context.load_verify_locations(cadata=_encode_certificates(archive))
            else:
                context.load_verify_locations(path)
    else:
        context.load_default_certs()
    if config.cot_certificate_file:
        path = node_directory / config.cot_certificate_file
        with _describe_errors("feeds.cot_certificate_file", path):
            if path.suffix.lower() in _PKCS12_SUFFIXES:
                _load_pkcs12_chain(context, pkcs12.load_pkcs12(path.read_bytes(), password))
            else:
                key_path = node_directory / config.cot_key_file if config.cot_key_file else None
                context.load_cert_chain(path, key_path, password)
    return context
