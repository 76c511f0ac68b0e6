"""What the scenario runner requires of the simulator and of the process cluster."""

from typing import Protocol

from ridgemesh.testbed.scenario.model import CalloutEvent, SendEvent
from ridgemesh.testbed.scenario.schema import Disk
from ridgemesh.testbed.sim.medium import ModemHost


class ModemControl(Protocol):
    """The host's side of a `SimulatedModem`, which may be on another machine."""

    persistence: int
    slot_s: float
    full_duplex: bool

    def power_on(self, host: ModemHost) -> None: ...

    def power_off(self) -> None: ...

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None: ...

    def transmit_frame(self, frame: bytes) -> None: ...

    def tune_frequency(self, frequency: int) -> None: ...


class ScenarioDriver(Protocol):
    """Hosts the nodes of a scenario, by name. No method blocks.

    The runner resolves overlapping faults, so it never starts a running node, pauses a stopped one or
    submits a message to one that is stopped or paused. It may stop a paused node.
    """

    def start_node(self, name: str) -> None:
        """Boot the node, and power its modem on with `runner.modems[name].power_on(host)`."""

    def stop_node(self, name: str) -> None:
        """Cut the node's power. The runner powers its modem off."""

    def pause_node(self, name: str) -> None: ...

    def resume_node(self, name: str) -> None: ...

    def save_disk(self, name: str, snapshot_id: int) -> None:
        """Keep a copy of the node's disk for a later `replace_disk`."""

    def replace_disk(self, name: str, disk: Disk, snapshot_id: int) -> None:
        """Erase a stopped node's disk (`empty`) or restore it from `snapshot_id` (`stale`)."""

    def submit_message(self, event: SendEvent, recipient_address: bytes) -> None:
        """Submit the message; then, or later, call `recorder.record_submission` or `record_skip`."""

    def submit_sos(self, event: SendEvent) -> None:
        """Raise the SOS, and record it as in `submit_message`, with its notice id."""

    def submit_callout(self, event: CalloutEvent) -> None:
        """Submit the call-out; then, or later, call `recorder.record_callout` or `record_skip`."""

    def request_status(self, name: str) -> None:
        """Pass a running relay's or gateway's status to `recorder.record_status`, now or later."""
