"""Stand-ins for serial modems, on pseudo-terminals."""

import os
import select
import threading
import tty

from ridgemesh.daemon.devices.kiss import KissDecoder, encode_kiss_frame


class SerialTnc:
    """A KISS device that is plugged in at `path` inside its context. It passes data frames to `peer`."""

    def __init__(self, path):
        self.path = path
        self.peer = None
        self.commands = []
        self._is_plugged = False
        self._lock = threading.Lock()

    def __enter__(self):
        self.commands = []
        self._controller, self._terminal = os.openpty()
        tty.setraw(self._terminal)
        self.path.symlink_to(os.ttyname(self._terminal))
        self._is_plugged = True
        self._thread = threading.Thread(target=self._read_commands, daemon=True)
        self._thread.start()
        return self

    def __exit__(self, *exception):
        with self._lock:
            self._is_plugged = False
        self._thread.join()
        self.path.unlink()
        os.close(self._controller)
        os.close(self._terminal)

    def send_to_host(self, command, payload):
        self.send_frames((command, payload))

    def send_frames(self, *frames):
        with self._lock:
            if self._is_plugged:
                os.write(self._controller, b"".join(encode_kiss_frame(*frame) for frame in frames))

    def handle_command(self, command, payload):
        if command == 0 and self.peer:
            self.peer.send_to_host(0, payload)

    def _read_commands(self):
        decoder = KissDecoder(508)
        while self._is_plugged:
            if select.select([self._controller], [], [], 0.05)[0]:
                for command, payload in decoder.decode_frames(os.read(self._controller, 4096)):
                    self.commands.append((command, payload))
                    self.handle_command(command, payload)


class RNode(SerialTnc):
    """Echoes each setting, unless `responses` has another answer. In TNC mode it applies none."""

    def __init__(self, path, responses=(), is_tnc_mode=False):
        super().__init__(path)
        self.responses = {0x08: b"\x46", 0x50: bytes([1, 80]), **dict(responses)}
        self.applied_settings = {}
        self._is_tnc_mode = is_tnc_mode

    def handle_command(self, command, payload):
        if (command, payload) == (0x06, b"\xff"):
            self.send_to_host(command, self.applied_settings.get(command, b"\x00"))
        elif command:
            self._is_tnc_mode &= (command, payload) != (0x06, b"\x00")
            if not self._is_tnc_mode:
                self.applied_settings[command] = payload
            self.send_to_host(command, self.responses.get(command, payload))
        else:
            super().handle_command(command, payload)


class MeshCore(SerialTnc):
    """Stores settings and answers queries, unless `responses` has another answer to the subcommand."""

    def __init__(self, path, responses=()):
        super().__init__(path)
        self.responses = dict(responses)
        self.settings = {0x0B: bytes(10), 0x0C: b"\x00", 0x11: b"\x02\x00", 0x13: b"\x04\x10"}  # By query.
        self.settings[0x0F] = (2361).to_bytes(4, "little")  # Milliseconds for 255 bytes at SF10 and 125 kHz.
        self.is_responding = True
        self.unconfigured_frame_count = 0

    def handle_command(self, command, payload):
        self.unconfigured_frame_count += command == 0 and not any(self.settings[0x0B])
        if command != 0x06 or not self.is_responding:
            return
        subcommand = payload[0]
        if subcommand in self.settings:
            response = bytes([subcommand + 0x80]) + self.settings[subcommand]
        elif subcommand in (0x09, 0x0A):
            self.settings[subcommand + 2], response = payload[1:], b"\xf0"
        else:
            response = b"\xf0"
        self.send_to_host(0x06, self.responses.get(subcommand, response))
