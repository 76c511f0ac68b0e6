"""A founder's handheld writes to a member that was added later, on real processes."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from support.commands import run_directory, run_hub, run_line
from support.processes import wait_until
from support.serial_devices import SerialTnc

from ridgemesh.core.errors import InputError


@pytest.mark.slow
def test_first_message_to_a_later_call_sign_is_accepted(tmp_path):
    with ExitStack() as stack:
        hub_address = stack.enter_context(run_hub())
        gateway_tnc, handheld_tnc = (stack.enter_context(SerialTnc(tmp_path / f"tnc{i}")) for i in (0, 1))
        gateway_tnc.peer, handheld_tnc.peer = handheld_tnc, gateway_tnc
        Path("founders.csv").write_text("call sign,role\nNorth,gateway\nBase,coordinator\nAlpha,handheld\n")
        run_line(f"provision founders.csv d --hub {hub_address} --modem kiss+serial://{handheld_tnc.path}")
        config_path = Path("d/nodes/north/config.toml")
        config_path.write_text(config_path.read_text().replace("tnc1", "tnc0"))
        _, gateway, alpha = (stack.enter_context(run_directory(name)) for name in ("base", "north", "alpha"))
        Path("later.csv").write_text("call sign,role\nLater,handheld\n")
        run_line("district add d later.csv")
        run_line("publish d/district.update -n d/nodes/base")
        wait_until(lambda: gateway.get_status()["membership"]["certificate_count"])
        wait_until(lambda: alpha.get_status()["radio"]["has_uplink"], timeout_s=300)
        wait_until(lambda: gateway.get_status()["handhelds"]["attached"], timeout_s=300)
        assert alpha.get_status()["membership"]["certificate_count"] == 0

        assert alpha.send_message({"to": "later", "text": "Welcome"})["call_sign"] == "Later"
        with pytest.raises(InputError, match="is not a known call sign"):
            alpha.send_message({"to": "Nobody", "text": "Welcome"})
