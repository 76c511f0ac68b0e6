"""File names in a node directory. This module has no heavy imports, so API clients start quickly."""

from pathlib import Path

from ridgemesh.core.errors import InputError


class NodeLayout:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # Written by provisioning.
        self.config = directory / "config.toml"
        self.identity_key = directory / "identity.key"
        self.district_key = directory / "district.key"
        self.group_secret = directory / "group.key"
        self.authority_key = directory / "authority.pub"
        self.roster = directory / "roster.bin"
        self.api_token = directory / "api.token"
        # Written by the running node.
        self.api_port = directory / "api.port"
        self.state_directory = directory / "state"
        self.database = self.state_directory / "messages.sqlite"
        self.flash = self.state_directory / "flash.bin"

    def check_provisioned(self) -> None:
        try:
            self.config.stat()
        except OSError as error:
            raise InputError(
                f"{self.directory} is not a readable node directory: {self.config.name}: {error.strerror}"
            ) from error


def read_text_file(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is corrupt or is not UTF-8 text") from error


def read_binary_file(path: Path, size_bytes_max: int) -> bytes:
    try:
        with path.open("rb") as file:
            data = file.read(size_bytes_max + 1)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(data) > size_bytes_max:
        raise InputError(f"{path} exceeds the limit of {size_bytes_max} bytes")
    return data


def read_api_token(layout: NodeLayout) -> str:
    token = read_text_file(layout.api_token).strip()
    if len(token) < 32 or not (token.isascii() and token.isalnum()):
        raise InputError(
            f"{layout.api_token} must hold at least 32 letters or digits; "
            "delete it and restart the node to generate a new token"
        )
    return token
