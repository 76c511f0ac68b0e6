"""What the district's root can and cannot vouch for, as OpenSSL judges it."""

import json
import socket
import ssl
from contextlib import suppress
from pathlib import Path
from random import Random
from urllib.request import ProxyHandler, build_opener

import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from support.commands import ROSTER, run_directory, run_line
from support.processes import reserve_port

from ridgemesh.core.console_names import HOTSPOT_HOST, get_console_host
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.provisioning import console_certificates
from ridgemesh.provisioning.console_certificates import ConsoleAuthority

AUTHORITY = generate_identity(Random(1))


def complete_handshake(certificate_path, root, host):
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(certificate_path)
    client_context = ssl.create_default_context(cadata=root.public_bytes(Encoding.DER))
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    for end in client, server_context.wrap_bio(to_server, to_client, server_side=True):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    client.do_handshake()


@pytest.mark.parametrize("host", [HOTSPOT_HOST, get_console_host(bytes(16))])
def test_root_of_an_earlier_run_vouches_for_a_console(tmp_path, host):
    root, later_authority = ConsoleAuthority(AUTHORITY).root, ConsoleAuthority(AUTHORITY)
    (tmp_path / "console.pem").write_bytes(later_authority.issue_certificate(bytes(16)))
    assert later_authority.root == root
    complete_handshake(tmp_path / "console.pem", root, host)


@pytest.mark.parametrize("host", ["bank.example", "notridgemesh.internal", "192.168.1.1", "10.42.0.2"])
def test_stolen_root_key_cannot_vouch_for_another_site(tmp_path, monkeypatch, host):
    authority = ConsoleAuthority(AUTHORITY)
    if host[0].isdigit():
        monkeypatch.setattr(console_certificates, "HOTSPOT_HOST", host)
    else:
        monkeypatch.setattr(console_certificates, "get_console_host", lambda address: host)
    (tmp_path / "console.pem").write_bytes(authority.issue_certificate(bytes(16)))
    with pytest.raises(ssl.SSLCertVerificationError, match="permitted subtree violation"):
        complete_handshake(tmp_path / "console.pem", authority.root, host)


def test_provisioned_handheld_serves_https_under_the_root_that_it_offers(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(ROSTER)
    with reserve_port() as http_port, reserve_port() as https_port, reserve_port() as closed_port:
        run_line(
            f"provision roster.csv d --hub 127.0.0.1:{closed_port} "
            f"--modem kiss+tcp://127.0.0.1:{closed_port} "
            f"--set console.listen=127.0.0.1:{http_port} --set console.https_listen=127.0.0.1:{https_port}"
        )
        assert not Path("d/nodes/north/console.pem").exists()
        Path("d/nodes/alpha-1/console.pem").write_text("damaged")
        run_line("district certify d 'Alpha 1' -o d/nodes/alpha-1/console.pem")
        assert "not a handheld" in run_line("district certify d North", expected_status=2)
        with run_directory("alpha-1"):
            output = run_line("console --phone --node d/nodes/alpha-1")
            root_url, console_url = (line for line in output.splitlines() if line.startswith("http"))
            opener = build_opener(ProxyHandler({}))
            with opener.open(root_url.replace(HOTSPOT_HOST, "127.0.0.1")) as response:
                context = ssl.create_default_context(cadata=response.read())
            with socket.create_connection(("127.0.0.1", https_port)) as plain_client:
                plain_client.sendall(b"GET / HTTP/1.1\r\n\r\n")
            with (
                socket.create_connection(("127.0.0.1", https_port)) as connection,
                context.wrap_socket(connection, server_hostname=HOTSPOT_HOST) as client,
            ):
                token = console_url.partition("#token=")[2]
                client.sendall(
                    f"GET /api/v1/status HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
                )
                status = json.loads(client.makefile().read().partition("\n\n")[2])
        assert status["call_sign"] == "Alpha 1" and status["daemon"]["https"]["root_fingerprint"] in output
