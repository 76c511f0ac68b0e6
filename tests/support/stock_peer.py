"""Runs rns 0.9.3 as a hub, or with lxmf 0.6.2 as a client. `support.stock` starts this script.

Events go to standard output and client requests come from standard input, one JSON object per line.
The process exits when standard input closes.
"""

import json
import os
import sys
import threading

import LXMF
import RNS

output_lock = threading.Lock()


def emit_event(event, **values):
    with output_lock:
        print(json.dumps({"event": event, **values}), flush=True)


def report_message(message):
    emit_event(
        "received",
        source=message.source_hash.hex(),
        content=message.content.decode(errors="replace"),
        fields={key: value.hex() for key, value in message.fields.items() if isinstance(value, bytes)},
        message_id=message.hash.hex(),
        is_verified=bool(message.signature_validated),
        is_direct=message.method == LXMF.LXMessage.DIRECT,
    )


class SerializedRouter(LXMF.LXMRouter):
    """The router's own thread and `handle_outbound` can otherwise both remove one message, which raises."""

    _outbound_lock = threading.RLock()

    def process_outbound(self, *arguments):
        with self._outbound_lock:
            super().process_outbound(*arguments)


class Client:
    def __init__(self, directory, display_name, stamp_cost):
        identity = RNS.Identity()
        self.router = SerializedRouter(identity, storagepath=directory, enforce_stamps=stamp_cost is not None)
        self.destination = self.router.register_delivery_identity(identity, display_name, stamp_cost)
        self.router.register_delivery_callback(report_message)
        emit_event("ready", address=self.destination.hash.hex())

    def send_announce(self):
        self.router.announce(self.destination.hash)

    def request_path(self, address):
        RNS.Transport.request_path(bytes.fromhex(address))

    def report_path(self, address):
        address = bytes.fromhex(address)
        display_name = LXMF.display_name_from_app_data(RNS.Identity.recall_app_data(address))
        emit_event("path", has_path=RNS.Transport.has_path(address), display_name=display_name)

    def report_reply_link(self, address):
        emit_event("reply_link", has_link=bytes.fromhex(address) in self.router.backchannel_links)

    def send_message(self, address, content, is_direct, fields):
        identity = RNS.Identity.recall(bytes.fromhex(address))
        message = LXMF.LXMessage(
            RNS.Destination(identity, RNS.Destination.OUT, RNS.Destination.SINGLE, "lxmf", "delivery"),
            self.destination,
            content,
            fields={int(key): bytes.fromhex(value) for key, value in fields.items()},
            desired_method=LXMF.LXMessage.DIRECT if is_direct else LXMF.LXMessage.OPPORTUNISTIC,
        )
        message.register_delivery_callback(lambda _: emit_event("delivered", content=content))
        message.register_failed_callback(
            lambda _: emit_event("failed", content=content, is_rejected=message.state == message.REJECTED)
        )
        self.router.handle_outbound(message)


def main():
    directory, client_options = sys.argv[1], json.loads(sys.argv[2])
    if not os.path.isfile(os.path.join(directory, "config")):
        sys.exit(f"{directory}/config is missing, and the default configuration sends multicast")
    RNS.Reticulum(directory, logdest=RNS.LOG_FILE)
    client = Client(directory, **client_options) if client_options else None
    if client is None:
        emit_event("ready", address=RNS.Transport.identity.hash.hex())
    for line in sys.stdin:
        method_name, arguments = json.loads(line)
        getattr(client, method_name)(**arguments)
    os._exit(0)


if __name__ == "__main__":
    main()
