"""The TAK feed of a real node, against a local TLS server that requires a client certificate."""

import asyncio
import ssl
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import pkcs12
from support.inboxes import add_inbox_messages
from support.messaging import MemberNetwork
from support.processes import TIMEOUT_S, provision_member, start_command, wait_until

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.feeds.cot_feed import CotFeed
from ridgemesh.daemon.feeds.tls import create_cot_context
from ridgemesh.messaging.model import Location
from ridgemesh.node.config import NodeConfig, TcpAddress
from ridgemesh.node.config_file import parse_config

PKCS12_SETTINGS = {"cot_certificate_file": "client.p12", "cot_ca_file": "trust.p12"}
PEM_SETTINGS = {"cot_certificate_file": "client.pem", "cot_key_file": "client.key", "cot_ca_file": "ca.pem"}


def write_certificate(directory, name, issuer=None):
    key, subject = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string(f"CN={name}")
    issuer_key, issuer_name = (issuer[0], issuer[1].subject) if issuer else (key, subject)
    validity = (datetime.now(UTC) + timedelta(days=days) for days in (-1, 1))
    builder = x509.CertificateBuilder(issuer_name, subject, key.public_key(), 1 + len(name), *validity)
    builder = builder.add_extension(x509.BasicConstraints(issuer is None, None), critical=True)
    certificate = builder.sign(issuer_key, hashes.SHA256())
    pem, encryption = serialization.Encoding.PEM, serialization.BestAvailableEncryption(b"secret")
    (directory / f"{name}.pem").write_bytes(certificate.public_bytes(pem))
    (directory / f"{name}.key").write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, encryption)
    )
    (directory / f"{name}.p12").write_bytes(
        pkcs12.serialize_key_and_certificates(None, key, certificate, None, encryption)
    )
    if issuer is None and name == "ca":
        (directory / "trust.p12").write_bytes(
            pkcs12.serialize_key_and_certificates(None, None, None, [certificate], encryption)
        )
    return key, certificate


def write_certificates(directory):
    authority = write_certificate(directory, "ca")
    for name, issuer in ("takserver", authority), ("client", authority), ("stranger", None):
        write_certificate(directory, name, issuer)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("settings", "expected_error"),
    [
        (PKCS12_SETTINGS, None),
        (PEM_SETTINGS, None),
        (PKCS12_SETTINGS | {"cot_certificate_file": "stranger.p12"}, "UNKNOWN_CA"),
        (PKCS12_SETTINGS | {"cot_ca_file": "stranger.pem"}, "certificate verify failed"),
        (PKCS12_SETTINGS | {"cot_server_name": None}, "mismatch"),
    ],
)
def test_position_is_sent_only_if_both_certificates_verify(
    tmp_path, hub_port, create_listener, settings, expected_error
):
    listener = create_listener()
    listener.listen()
    settings = {"cot_password": "secret", "cot_server_name": "takserver"} | settings
    url = f"tls://{TcpAddress(*listener.getsockname())}"
    directory = provision_member(tmp_path / "base", "Base", hub_port, cot=url, **settings)
    add_inbox_messages(directory, [("Air Desk", time.time(), Location(46.5, 7.25))], is_to_command=True)
    write_certificates(directory)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(directory / "ca.pem")
    context.load_cert_chain(directory / "takserver.pem", directory / "takserver.key", "secret")
    with start_command("run", directory):
        client, data = NodeClient(directory), b""
        socket, _ = listener.accept()
        socket.settimeout(TIMEOUT_S)
        with context.wrap_socket(socket, server_side=True, do_handshake_on_connect=False) as connection:
            with suppress(OSError):
                connection.do_handshake()
                data = connection.recv(4096)
            wait_until(client.is_running)
            if expected_error is None:
                assert b'lat="46.500000"' in data
                return
            status = wait_until(lambda: (cot := client.get_status()["daemon"]["cot"])["error"] and cot)
    assert expected_error in status["error"]
    assert (data, status["sent_count"], status["is_log_forwarded"]) == (b"", 0, False)


@pytest.mark.parametrize(
    ("settings", "expected_error"),
    [
        ({"cot_certificate_file": "client.p12", "cot_password": "wrong"}, "cot_password is wrong"),
        ({"cot_certificate_file": "client.pem", "cot_key_file": "client.key"}, "cot_password is wrong"),
        ({"cot_certificate_file": "trust.p12", "cot_password": "secret"}, "no private key"),
        ({"cot_ca_file": "absent.pem"}, "cot_ca_file .*absent.pem.* No such file"),
    ],
)
def test_unusable_file_names_its_setting(tmp_path, settings, expected_error):
    write_certificates(tmp_path)
    with pytest.raises(OSError, match=expected_error):
        create_cot_context(NodeConfig(Role.COORDINATOR, **settings), tmp_path)


@pytest.mark.parametrize("step", ["handshake", "rejection_timeout"])
def test_connection_that_closes_as_a_step_ends_is_a_connection_error(tmp_path, monkeypatch, step):
    """`Reconnector` retries only after an `OSError`. Any other exception ends the node."""
    write_certificates(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "takserver.pem", tmp_path / "takserver.key", "secret")
    open_connection, client_writers, server_writers = asyncio.open_connection, [], asyncio.Queue()

    async def close_connection():
        (await server_writers.get()).transport.abort()
        with suppress(OSError):
            await client_writers[0].wait_closed()

    async def open_streams(*arguments, **options):
        reader, writer = await open_connection(*arguments, **options)
        client_writers.append(writer)
        if step == "handshake":
            await close_connection()
        return reader, writer

    async def exceed_timeout(coroutine, timeout_s):
        coroutine.close()
        await close_connection()
        raise TimeoutError

    async def serve_feed():
        listener = asyncio.start_server(
            lambda _, writer: server_writers.put_nowait(writer), "127.0.0.1", 0, ssl=context
        )
        async with await listener as server:
            url = f"tls://{TcpAddress(*server.sockets[0].getsockname())}"
            config = NodeConfig(Role.COORDINATOR, cot=url, cot_ca_file="ca.pem", cot_server_name="takserver")
            feed = CotFeed(config, tmp_path, MemberNetwork().endpoints[0].messenger, Mock())
            with pytest.raises(ConnectionError, match="closed"):
                await feed._serve_tcp()

    monkeypatch.setattr(asyncio, "open_connection", open_streams)
    monkeypatch.setattr(asyncio, "wait_for", exceed_timeout)
    asyncio.run(serve_feed())


def test_certificate_with_an_unencrypted_url_is_refused():
    text = 'format = 1\nrole = "coordinator"\nbackbone.hubs = "hub:1"\n'
    text += 'feeds.cot_ca_file = "ca.pem"\nfeeds.cot = '
    assert parse_config(text + '"SSL://tak:8089"').cot == "tls://tak:8089"
    with pytest.raises(InputError, match="requires tls://"):
        parse_config(text + '"tcp://tak:8087"')
