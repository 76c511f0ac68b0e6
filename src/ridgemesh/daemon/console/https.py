"""The console's certificate file, and the download of its root for a phone."""

import ssl
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from microdot import Request, Response

from ridgemesh.core.console_names import ROOT_CERTIFICATE_PATH
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.node.files import check_private_mode


class ConsoleCertificate:
    """Raises `InputError` unless `path` is a file from `ridgemesh district certify`."""

    def __init__(self, path: Path) -> None:
        self.context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        try:
            self._certificate, self._root = x509.load_pem_x509_certificates(path.read_bytes())
            self.context.load_cert_chain(path, password="")
        except (OSError, ValueError) as error:
            raise InputError(
                f"console.https_listen requires {path}, which is unusable: {error}; "
                "create it with `ridgemesh district certify`"
            ) from error
        check_private_mode(path, "run chmod 600 on it")

    def register_route(self, server: HttpServer) -> None:
        server.get(ROOT_CERTIFICATE_PATH)(self._get_root)

    def get_status(self) -> dict[str, object]:
        return {
            "expires_at_s": self._certificate.not_valid_after_utc.timestamp(),
            "root_fingerprint": self._root.fingerprint(hashes.SHA256()).hex(" ").upper(),
        }

    async def _get_root(self, request: Request) -> Response:
        data = self._root.public_bytes(serialization.Encoding.DER)
        return Response(data, headers={"Content-Type": "application/x-x509-ca-cert"})
