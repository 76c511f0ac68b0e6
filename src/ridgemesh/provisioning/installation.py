"""Takes devices' secrets out of a district directory, and copies the rest as a backup."""

import os
import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.address_blocks import AUTHORITY_COPY_COUNT
from ridgemesh.crypto.identity import Identity
from ridgemesh.node.directory import lock_directory
from ridgemesh.node.files import convert_storage_errors, stage_directory, sync_directory, write_private_file
from ridgemesh.node.key_files import read_key_file
from ridgemesh.node.layout import NodeLayout
from ridgemesh.provisioning.district import District, DistrictLayout, read_copy_index


def index_node_directories(layout: DistrictLayout) -> dict[Path, bytes]:
    """Return the address of each node directory whose private key is still in the district directory."""
    key_paths = (NodeLayout(directory).identity_key for directory in layout.nodes_directory.glob("*"))
    return {
        path.parent: Identity(read_key_file(path, "identity", is_secret=False)).address
        for path in sorted(key_paths)
        if path.exists()
    }


def select_node_directories(district: District, names: Sequence[str]) -> list[Path]:
    """Return the directories of the members `names`, or all directories if `names` is empty."""
    addresses = index_node_directories(district.layout)
    members = {member.address: member for member in map(district.resolve_member, names)}
    if missing := sorted(members[address].call_sign for address in members.keys() - addresses.values()):
        raise InputError(
            f"{district.layout.nodes_directory} holds no keys of {', '.join(missing)}; a member is installed "
            "only once, so to replace its device, revoke it and add it again"
        )
    return [directory for directory, address in addresses.items() if address in members or not names]


def list_obsolete_directories(district: District) -> list[Path]:
    """Return the directories of devices that are no longer members, and have never run there."""
    return [
        directory
        for directory, address in index_node_directories(district.layout).items()
        if not (district.roster.find_member(address) or _has_state(directory))
    ]


def install_node(layout: DistrictLayout, directory: Path, parent_directory: Path) -> Path:
    """Move `directory` into `parent_directory`. It is deleted only after its copy is durable."""
    destination = parent_directory / directory.name
    _check_outside_district(layout, destination)
    _check_outside_original(directory, destination)
    with lock_directory(directory):
        _check_links(directory)
        paths = [path for path in directory.rglob("*") if path.is_file()]
        _check_previous_copy(directory, paths, destination)
        _copy_files(directory, paths, destination)
        _remove_directory(directory)
    return destination


def remove_node_directories(directories: Sequence[Path]) -> None:
    """Delete the originals of directories that were copied to their devices by hand."""
    for directory in directories:
        if _has_state(directory):
            raise InputError(
                f"a node has run in {directory}, which may hold its only keys and messages; "
                "move it with `ridgemesh district install`"
            )
    for directory in directories:
        with lock_directory(directory):
            _remove_directory(directory)


def back_up_district(layout: DistrictLayout, destination: Path) -> None:
    """Create a working district directory at `destination` that holds no device's keys."""
    _check_outside_district(layout, destination)
    paths = layout.authority_key, layout.roster, layout.settings, layout.update_file, *layout.service_units
    copy_index = (read_copy_index(layout) + 1) % AUTHORITY_COPY_COUNT
    contents = {layout.copy_index.name: f"{copy_index}\n".encode(), layout.backup_mark.name: b""}
    existing_paths = [path for path in (*paths, layout.certificates) if path.exists()]
    _copy_files(layout.directory, existing_paths, destination, contents)


def _check_outside_district(layout: DistrictLayout, destination: Path) -> None:
    # `Path.resolve` raises `RuntimeError` for a symbolic link loop.
    if Path(os.path.realpath(destination)).is_relative_to(layout.directory.resolve()):
        raise InputError(f"{destination} is inside the district directory {layout.directory}")


def _check_outside_original(directory: Path, destination: Path) -> None:
    """Compare inodes, because a link or a bind mount gives the original a second path."""
    for path in destination, *Path(os.path.realpath(destination)).parents:
        with suppress(OSError):
            if path.samefile(directory):
                relation = "and {} are the same directory" if path is destination else "is inside {}"
                raise InputError(f"{destination} {relation.format(directory)}; choose another destination")


def _check_links(directory: Path) -> None:
    """`Path.rglob` does not enter a linked directory, so the copy would lack its files."""
    for path in directory.rglob("*"):
        if path.is_symlink() and not path.is_file():
            raise InputError(
                f"{path} is a symbolic link to {path.readlink()}, which would not be moved; "
                "replace the link with its target"
            )


def _has_state(directory: Path) -> bool:
    """A dangling link counts, because its disk may only be unmounted."""
    return os.path.lexists(NodeLayout(directory).state_directory)


def _has_copy(path: Path, directory: Path, destination: Path) -> bool:
    with suppress(OSError):
        copy_path = destination / path.relative_to(directory)
        return not path.samefile(copy_path) and path.read_bytes() == copy_path.read_bytes()
    return False


def _check_previous_copy(directory: Path, paths: Sequence[Path], destination: Path) -> None:
    """An interruption can leave `directory` partly deleted, so the user must not clear `destination`."""
    if _has_copy(NodeLayout(directory).identity_key, directory, destination):
        hint = (
            f"keep {destination}, which has every file of the original, and delete {directory}"
            if all(_has_copy(path, directory, destination) for path in paths)
            else "their files differ, so compare them before you delete either, and run only one"
        )
        raise InputError(
            f"{destination} is already a copy of {directory}, as after an interrupted installation; {hint}"
        )


def _copy_files(
    directory: Path, paths: Sequence[Path], destination: Path, new_files: dict[str, bytes] | None = None
) -> None:
    with stage_directory(destination) as staging_directory:
        for name, data in (new_files or {}).items():
            write_private_file(staging_directory / name, data)
        for path in paths:
            target = staging_directory / path.relative_to(directory)
            target.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_private_file(target, path.read_bytes())


def _remove_directory(directory: Path) -> None:
    """Delete the identity key last, because only that identifies the remainder after an interruption."""
    with convert_storage_errors(f"remove {directory}"):
        if directory.is_symlink():
            raise OSError("it is a symbolic link")
        for path in set(directory.iterdir()) - {NodeLayout(directory).identity_key}:
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink()
        shutil.rmtree(directory)
        sync_directory(directory.parent)
