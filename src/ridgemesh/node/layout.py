"""File names in a node directory. This module has no heavy imports, so API clients start quickly."""

from pathlib import Path

from ridgemesh.core.errors import InputError
from ridgemesh.node.files import read_text_file


class NodeLayout:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # Written by provisioning.
        self.config = directory / "config.toml"
        self.sites = directory / "sites.csv"  # Optional, for the map of the network.
        self.identity_key = directory / "identity.key"
        self.district_key = directory / "district.key"
        self.group_secret = directory / "group.key"
        self.authority_key = directory / "authority.pub"
        self.roster = directory / "roster.bin"
        self.admission = directory / "certificates.bin"  # Optional: the certificates at provisioning.
        self.guests = directory / "guests.bin"  # Optional: a coordinator's delegation, and its guests.
        self.announces = directory / "announces.bin"  # Optional, on a gateway.
        self.console_certificate = directory / "console.pem"  # Optional, for HTTPS.
        self.api_token = directory / "api.token"
        # Written by the running node.
        self.api_port = directory / "api.port"
        self.key_ages = directory / "district.ages"
        self.revocation = directory / "revocation.bin"
        self.register = directory / "members.bin"
        self.state_directory = directory / "state"
        self.database = self.state_directory / "messages.sqlite"
        self.flash = self.state_directory / "flash.bin"
        self.custody_store = self.state_directory / "bundles.bin"

    def check_provisioned(self) -> None:
        try:
            self.config.stat()
        except OSError as error:
            raise InputError(
                f"{self.directory} is not a readable node directory: {self.config.name}: {error.strerror}"
            ) from error


def read_api_token(layout: NodeLayout) -> str:
    token = read_text_file(layout.api_token).strip()
    if len(token) < 32 or not (token.isascii() and token.isalnum()):
        raise InputError(
            f"{layout.api_token} must hold at least 32 letters or digits; "
            "delete it and restart the node to generate a new token"
        )
    return token
