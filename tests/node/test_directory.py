import pytest
from support.processes import create_identity, provision_member

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ModemAddress, NodeConfig, TcpAddress
from ridgemesh.node.config_file import format_config, parse_config
from ridgemesh.node.directory import load_node, lock_directory
from ridgemesh.node.key_files import format_key

GATEWAY_CONFIG = NodeConfig(
    Role.GATEWAY,
    ModemAddress("kiss+tcp", "127.0.0.1:8001"),
    RadioParameters(bitrate_bps=1200),
    (TcpAddress("localhost", 4242), TcpAddress("::1", 4243)),
)


@pytest.fixture
def directory(tmp_path):
    return provision_member(tmp_path / "node", "North", 4242)


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_configuration_round_trips():
    assert parse_config(format_config(GATEWAY_CONFIG)) == GATEWAY_CONFIG


@pytest.mark.parametrize(
    ("original", "replacement", "expected_message"),
    [
        ("format = 2", "format = 3", "format is 3"),
        ('"gateway"', '"router"', "role: 'router' is not one of handheld"),
        ('"gateway"', '"relay"', "backbone.hubs does not apply to role 'relay'"),
        ('role = "gateway"', "", "role is missing"),
        ("hubs = ", "# hubs = ", "backbone.hubs is required"),
        ("bitrate_bps =", "bitrate =", "closest valid setting is 'radio.bitrate_bps'"),
        ("1200", "nan", "radio.bitrate_bps is nan, expected a number from 1 to"),
        (
            "mtu_bytes = 500",
            "mtu_bytes = true",
            "radio.mtu_bytes is True, expected an integer from 1 to 65535",
        ),
        ("localhost:4242", "localhost", "'localhost' is not HOST:PORT"),
        ("kiss+tcp://127", "udp://127", "does not start with kiss"),
        ("role = ", "role =\u00a0", "invalid TOML.*no-break space"),
        ("[radio]", "[radio", "invalid TOML.*line"),
    ],
)
def test_configuration_error_names_its_cause(original, replacement, expected_message):
    with pytest.raises(InputError, match=expected_message):
        parse_config(format_config(GATEWAY_CONFIG).replace(original, replacement))


def test_configuration_saved_by_another_editor_loads(directory):
    expected_config = load_node(directory).config
    path = directory / "config.toml"
    path.write_text(path.read_text().replace('"gateway"', '"Gateway"'), "utf-8-sig", newline="\r\n")
    assert load_node(directory).config == expected_config


def test_provisioned_node_loads_and_is_private(directory):
    node = load_node(directory)
    assert node.membership.roster.get_member(node.membership.short_address).call_sign == "North"
    assert {path.stat().st_mode & 0o077 for path in (directory, *directory.iterdir())} == {0}


def test_provisioning_never_overwrites(directory):
    expected_files = read_files(directory)
    with pytest.raises(InputError, match="not an empty directory"):
        provision_member(directory, "Base", 4242)
    assert read_files(directory) == expected_files


def test_failed_provisioning_leaves_no_file(tmp_path):
    with pytest.raises(InputError, match="memory_limit_mib"):
        provision_member(tmp_path / "node", "North", 4242, memory_limit_mib=1)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("file_name", ["identity.key", "district.key", "authority.pub", "roster.bin"])
@pytest.mark.parametrize("damage", ["changed", "truncated", "empty", "deleted"])
def test_damaged_file_is_an_error_and_is_not_replaced(directory, file_name, damage):
    path = directory / file_name
    data = path.read_bytes()
    changed_data = data[:40] + (b"1" if data[40:41] == b"0" else b"0") + data[41:]
    if damage == "deleted":
        path.unlink()
    else:
        path.write_bytes({"changed": changed_data, "truncated": data[:50], "empty": b""}[damage])
    expected_files = read_files(directory)
    with pytest.raises(InputError, match=file_name):
        load_node(directory)
    assert read_files(directory) == expected_files


def test_key_readable_by_others_is_refused(directory):
    (directory / "identity.key").chmod(0o644)
    with pytest.raises(InputError, match="chmod 600"):
        load_node(directory)


def test_identity_outside_the_roster_is_refused(directory):
    (directory / "identity.key").write_text(format_key("identity", create_identity("other").private_key))
    with pytest.raises(InputError, match="not listed"):
        load_node(directory)


def test_lock_is_exclusive_until_released(directory):
    for _ in range(2):
        with lock_directory(directory), pytest.raises(InputError, match="already running"):
            lock_directory(directory).__enter__()
