"""Forged, expired, replayed and over-delegated certificates at real processes."""

import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from support.commands import run_directory, run_hub, run_line
from support.processes import assert_text_is_delivered, wait_until
from support.serial_devices import SerialTnc

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.certificate import parse_certificate, parse_delegation, sign_certificate
from ridgemesh.crypto.snapshot import Snapshot
from ridgemesh.node.directory import load_node
from ridgemesh.provisioning.update_file import read_update_file


def read_snapshot():
    return read_update_file(Path("d/district.update")).snapshot


def get_membership(client):
    return client.get_status()["membership"]


def create_invalid_certificate(fault):
    """Return one for the key of Guest. Base is a delegate, and signs it."""
    snapshot, signer = read_snapshot(), load_node(Path("d/nodes/base")).identity
    certificate, delegation = (
        parse_certificate(snapshot.certificates[0]),
        parse_delegation(snapshot.delegations[0]),
    )
    in_range = certificate._replace(
        member=certificate.member._replace(short_address=delegation.first_address), delegation=delegation
    )
    certificates = {
        "forged": certificate,
        "forged delegation": certificate._replace(delegation=delegation._replace(first_address=1)),
        "other address": certificate._replace(delegation=delegation),
        "later expiry": in_range._replace(expiry_s=delegation.expiry_s + 1),
        "future epoch": in_range._replace(key_epoch=9),
    }
    return sign_certificate(certificates[fault], signer)


def provision_district(options):
    run_line(f"provision roster.csv d {options}")
    Path("guest.csv").write_text("call sign,role\nGuest,handheld\n")
    run_line("district add d guest.csv --hours 1")
    run_line("district delegate d base")


def test_api_refuses_invalid_certificates_and_ignores_a_replayed_statement():
    with run_hub() as hub_address, ExitStack() as stack:
        provision_district(f"--hub {hub_address}")
        base = stack.enter_context(run_directory("base"))
        for fault, expected_message in {
            "forged": "no valid signature",
            "forged delegation": "no valid signature",
            "other address": "may only admit guests at",
            "later expiry": "may only admit guests at",
            "future epoch": "was admitted in key epoch 9",
        }.items():
            snapshot = Snapshot(certificates=(create_invalid_certificate(fault),))
            with pytest.raises(InputError, match=expected_message):
                base.apply_membership_item("snapshot", snapshot.encode())
        assert get_membership(base)["certificate_count"] == 0

        run_line("district replace-key d")
        recording = read_snapshot()
        run_line("district revoke d guest")
        run_line("publish d/district.update -n d/nodes/base")
        base.apply_membership_item("snapshot", recording.encode())
        assert (get_membership(base)["roster_number"], get_membership(base)["key_epoch"]) == (3, 2)
        with pytest.raises(InputError, match="is revoked"):
            base.send_message({"to": "guest", "text": "replayed"})


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["forged", "other address", "replayed", "expired"])
def test_handheld_with_an_invalid_certificate_is_told_and_reaches_nobody(fault, tmp_path, monkeypatch):
    with ExitStack() as stack:
        hub_address = stack.enter_context(run_hub())
        gateway_tnc, handheld_tnc = (
            stack.enter_context(SerialTnc(tmp_path / f"tnc{index}")) for index in (0, 1)
        )
        gateway_tnc.peer, handheld_tnc.peer = handheld_tnc, gateway_tnc
        with monkeypatch.context() as patch:
            start_s = time.time() - 7200 * (fault == "expired")
            patch.setattr(time, "time", lambda: start_s)
            provision_district(f"--hub {hub_address} --modem kiss+serial://{handheld_tnc.path}")
        config_path = Path("d/nodes/north/config.toml")
        config_path.write_text(config_path.read_text().replace("tnc1", "tnc0"))
        base, gateway = (stack.enter_context(run_directory(name)) for name in ("base", "north"))
        if fault == "replayed":
            run_line("district revoke d guest")
            run_line("publish d/district.update -n d/nodes/base")
            wait_until(lambda: get_membership(gateway)["key_epoch"] == 1)
        elif fault != "expired":  # A node verifies its provisioned files, but trusts its own register.
            roster = load_node(Path("d/nodes/guest")).membership.roster
            roster.certificates.write_certificate(create_invalid_certificate(fault))
            roster.register.save_changes(True)
            Path("d/nodes/guest/certificates.bin").unlink()

        with run_directory("guest") as guest:
            if fault != "replayed":
                wait_until(lambda: guest.get_status()["radio"]["has_uplink"], timeout_s=300)
                guest.send_message({"to": "command", "text": "Routine"})
            expected_state = {"replayed": "revoked", "expired": "expired"}.get(fault, "refused")
            wait_until(lambda: get_membership(guest)["admission"]["state"] == expected_state, timeout_s=300)
            if fault == "expired":
                wait_until(lambda: get_membership(base)["certificate_count"], timeout_s=300)
            assert base.list_inbox() == [] and get_membership(guest)["key_epoch"] == 0
            assert get_membership(gateway)["certificate_count"] == (fault in ("replayed", "expired"))
            if fault == "expired":
                guest.send_sos({"text": "Fallen"})
                wait_until(base.list_sos_alerts, timeout_s=300)
                assert_text_is_delivered(base, guest, "On our way")
