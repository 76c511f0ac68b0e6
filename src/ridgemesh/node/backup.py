"""Backup and restore of a node directory. A backup is itself a node directory."""

import os
import shutil
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

from ridgemesh.core.errors import InputError
from ridgemesh.messaging.store.snapshot import copy_database
from ridgemesh.node.directory import load_node, lock_directory
from ridgemesh.node.files import convert_storage_errors, stage_directory, sync_directory
from ridgemesh.node.layout import NodeLayout


def back_up_node(directory: Path, destination: Path) -> None:
    """Copy the running or stopped node in `directory` to `destination`, which must be absent or empty."""
    layout = load_node(directory).layout
    _check_separation(directory, destination)
    with stage_directory(destination, verb="back up to") as staging_directory:
        _copy_node(layout, NodeLayout(staging_directory))


def restore_node(backup_directory: Path, directory: Path) -> Path | None:
    """Create `directory` from a backup, or replace the messages of the same stopped node in it.

    In the second case the node keeps its newer roster and keys, and the result is the path of its old state.
    """
    backup, layout = NodeLayout(backup_directory), NodeLayout(directory)
    backup.check_provisioned()
    _check_separation(backup_directory, directory)
    if not layout.config.exists():
        with stage_directory(directory, verb="restore to") as staging_directory:
            _copy_node(backup, NodeLayout(staging_directory))
            load_node(staging_directory)
        return None
    node = load_node(directory)
    with (
        lock_directory(directory),
        convert_storage_errors(f"restore to {directory}"),
        TemporaryDirectory(prefix=".restore.", dir=directory) as staging_path,
    ):
        staged = NodeLayout(Path(staging_path))
        _copy_node(backup, staged)
        if load_node(staged.directory).identity.address != node.identity.address:
            raise InputError(f"{backup_directory} is the backup of another node than {directory}")
        if not staged.database.exists():
            raise InputError(f"{backup_directory} has no messages to restore")
        old_directory = None
        if layout.state_directory.exists():
            candidates = (Path(f"{layout.state_directory}.replaced-{number}") for number in count(1))
            old_directory = layout.state_directory.rename(next(p for p in candidates if not p.exists()))
        staged.state_directory.rename(layout.state_directory)
        sync_directory(directory)
    return old_directory


def _check_separation(source: Path, destination: Path) -> None:
    if destination.resolve().is_relative_to(source.resolve()):
        raise InputError(f"{destination} is inside {source}; choose a separate directory")


def _copy_node(source: NodeLayout, target: NodeLayout) -> None:
    """A gateway's journal is left out, because it is soon stale and its peers have a copy."""

    def list_omitted_names(directory: str, names: list[str]) -> list[str]:
        state = source.state_directory.name
        prefixes = ".", f"{state}.replaced-"
        return [name for name in names if name in (source.api_port.name, state) or name.startswith(prefixes)]

    shutil.copytree(
        source.directory,
        target.directory,
        ignore=list_omitted_names,
        copy_function=_copy_file,
        dirs_exist_ok=True,
    )
    target.directory.chmod(0o700)
    if source.database.exists():
        target.state_directory.mkdir(mode=0o700)
        target.database.touch(0o600)
        copy_database(source.database, target.database)
        sync_directory(target.state_directory)
    sync_directory(target.directory)


def _copy_file(source_path: str, target_path: str) -> None:
    """The copy is private, whichever modes the backup's file system has."""
    descriptor = os.open(target_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    with open(descriptor, "wb") as target, open(source_path, "rb") as source:
        shutil.copyfileobj(source, target)
        target.flush()
        os.fsync(descriptor)
