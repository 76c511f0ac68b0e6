"""Backup and restore of a node directory. A backup is itself a node directory."""

import os
import shutil
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

from ridgemesh.core.errors import InputError
from ridgemesh.messaging.store.snapshot import copy_database, has_database_files
from ridgemesh.node.config_file import parse_config
from ridgemesh.node.directory import ProvisionedNode, load_node, load_roster, lock_directory
from ridgemesh.node.files import (
    RESTORE_DIRECTORY_NAME,
    convert_storage_errors,
    create_work_directory,
    read_text_file,
    stage_directory,
    sync_directory,
    write_private_file,
)
from ridgemesh.node.key_files import read_key_file
from ridgemesh.node.layout import NodeLayout, read_api_token
from ridgemesh.node.recovery import merge_backup


def back_up_node(directory: Path, destination: Path) -> bool:
    """Copy the running or stopped node in `directory` to `destination`, which must be absent or empty.

    Return whether the copy has a message database.
    """
    layout = load_node(directory).layout
    _check_separation(directory, destination)
    with stage_directory(destination, verb="back up to") as staging_directory:
        _check_state_mount(layout.state_directory)
        target = NodeLayout(staging_directory)
        _copy_node(layout, target, checks_rows=True)
        return target.database.exists()


def restore_node(backup_directory: Path, directory: Path) -> Path | None:
    """Create `directory` from a backup, or merge the backup into the same stopped node there.

    In the second case the node keeps its messages and its intact files, and the result is the directory of
    what was replaced.
    """
    backup, layout = NodeLayout(backup_directory), NodeLayout(directory)
    backup.check_provisioned()
    _check_separation(backup_directory, directory)
    with convert_storage_errors(f"restore to {directory}"):
        owner = next(path for path in (directory, *directory.absolute().parents) if path.exists()).stat()
        if not (layout.config.exists() or layout.identity_key.exists()):
            with stage_directory(directory, verb="restore to") as staging_directory:
                _copy_node(backup, NodeLayout(staging_directory))
                load_node(staging_directory)
                _assign_owner([staging_directory], owner)
            return None
        with (
            lock_directory(directory),
            create_work_directory(directory / RESTORE_DIRECTORY_NAME) as staging_directory,
        ):
            node, staged = load_node(backup_directory, checks_modes=False), NodeLayout(staging_directory)
            _check_same_node(node, layout, backup_directory)
            _copy_messages(backup, staged)
            return _merge_node(node, staged.database, layout, owner)


def _check_same_node(backup: ProvisionedNode, layout: NodeLayout, backup_directory: Path) -> None:
    try:
        private_key = read_key_file(layout.identity_key, "identity", is_secret=False)
    except InputError as error:
        with suppress(InputError):
            if read_api_token(layout) == read_api_token(backup.layout):  # Each node has its own.
                return
        raise InputError(
            f"{layout.identity_key} is lost and the API tokens differ, so {backup_directory} may be the "
            f"backup of another node; if it is not, copy its {layout.identity_key.name} there and repeat this"
        ) from error
    if private_key != backup.identity.private_key:
        raise InputError(f"{backup_directory} is the backup of another node than {layout.directory}")


def _list_lost_files(backup: NodeLayout, layout: NodeLayout) -> list[Path]:
    """Return the provisioned files of `layout` that are missing or corrupt, and that `backup` has."""
    read_key = partial(read_key_file, is_secret=False)
    paths: list[Path] = []
    readers: dict[Path, Callable[[Path], object]] = {
        layout.config: lambda path: parse_config(read_text_file(path)),
        layout.identity_key: partial(read_key, kind="identity"),
        layout.district_key: partial(read_key, kind="district"),
        layout.group_secret: partial(read_key, kind="group"),
        layout.authority_key: partial(read_key, kind="authority"),
        layout.roster: lambda path: load_roster(
            path, read_key((backup if layout.authority_key in paths else layout).authority_key, "authority")
        ),
    }
    for path, read_file in readers.items():
        try:
            read_file(path)
        except InputError:
            paths.append(path)
    optional_paths = layout.announces, layout.admission, layout.guests, layout.register
    paths += [path for path in optional_paths if not path.exists()]
    return [path for path in paths if (backup.directory / path.name).exists()]


def _merge_node(
    backup: ProvisionedNode, database_path: Path, layout: NodeLayout, owner: os.stat_result
) -> Path | None:
    """`database_path` is a copy of the database of `backup`, if that has one."""
    candidates = (Path(f"{layout.state_directory}.replaced-{number}") for number in count(1))
    old_directory = next(path for path in candidates if not path.exists())
    lost_paths = _list_lost_files(backup.layout, layout)
    if not (lost_paths or database_path.exists()):
        raise InputError("the backup has no messages to restore")
    try:
        for path in lost_paths:
            with suppress(OSError):
                data = path.read_bytes()
                old_directory.mkdir(mode=0o700, exist_ok=True)
                write_private_file(old_directory / path.name, data)
            write_private_file(path, (backup.layout.directory / path.name).read_bytes())
        if database_path.exists():
            membership = load_node(layout.directory).membership
            layout.state_directory.mkdir(mode=0o700, exist_ok=True)
            paths = layout.database, database_path, old_directory / layout.database.name
            merge_backup(*paths, backup.identity.address, membership.roster if membership else None)
    finally:
        _assign_owner([layout.state_directory, old_directory, *lost_paths], owner)
    sync_directory(layout.directory)
    return old_directory if old_directory.exists() else None


def _assign_owner(paths: Sequence[Path], owner: os.stat_result) -> None:
    """What root restores must belong to the user that runs the node."""
    for top_path in paths if os.geteuid() == 0 and owner.st_uid != 0 else ():
        with suppress(FileNotFoundError):
            os.chown(top_path, owner.st_uid, owner.st_gid, follow_symlinks=False)
            for _, directories, files, descriptor in os.fwalk(top_path):
                for name in directories + files:
                    os.chown(name, owner.st_uid, owner.st_gid, dir_fd=descriptor, follow_symlinks=False)


def _check_separation(source: Path, destination: Path) -> None:
    # `Path.resolve` raises `RuntimeError` for a symbolic link loop.
    if Path(os.path.realpath(destination)).is_relative_to(source.resolve()):
        raise InputError(f"{destination} is inside {source}; choose a separate directory")


def _check_link_target(path: Path) -> None:
    if path.is_symlink() and not path.exists():
        raise InputError(
            f"{path} is a symbolic link to {path.readlink()}, which does not exist; "
            "mount or restore its target, or delete the link"
        )


def _check_state_mount(path: Path) -> None:
    """The mount point of a disk that is not mounted is an empty directory."""
    if path.is_symlink() and path.is_dir() and not os.listdir(path):
        raise InputError(
            f"{path} is a symbolic link to {path.readlink()}, which is empty; "
            "mount its disk or, if the node has never run, start it once"
        )


def _copy_messages(source: NodeLayout, target: NodeLayout, checks_rows: bool = False) -> None:
    if has_database_files(source.database):
        target.state_directory.mkdir(mode=0o700)
        target.database.touch(0o600)
        copy_database(source.database, target.database, checks_rows)
        sync_directory(target.state_directory)


def _copy_node(source: NodeLayout, target: NodeLayout, checks_rows: bool = False) -> None:
    """A gateway's journal is left out, because it is soon stale and its peers have a copy."""

    def list_omitted_names(directory: str, names: list[str]) -> list[str]:
        state = source.state_directory.name
        prefixes = ".", f"{state}.replaced-"
        return [name for name in names if name in (source.api_port.name, state) or name.startswith(prefixes)]

    for path in source.state_directory, source.database:  # Else the copy would silently have no messages.
        _check_link_target(path)
    # The keys come last, so that a kill during this long step leaves none behind.
    _copy_messages(source, target, checks_rows)
    shutil.copytree(
        source.directory,
        target.directory,
        ignore=list_omitted_names,
        copy_function=_copy_file,
        dirs_exist_ok=True,
    )
    target.directory.chmod(0o700)
    sync_directory(target.directory)


def _copy_file(source_path: str, target_path: str) -> None:
    """The copy is private, whichever modes the backup's file system has."""
    _check_link_target(Path(source_path))
    descriptor = os.open(target_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    with open(descriptor, "wb") as target, open(source_path, "rb") as source:
        shutil.copyfileobj(source, target)
        target.flush()
        os.fsync(descriptor)
