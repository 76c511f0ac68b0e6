"""Checks the package order that docs/architecture.md states."""

import ast
import re
import subprocess
import sys
from pathlib import Path

import pytest
from support.processes import provision_member

REPOSITORY = Path(__file__).parents[1]
SOURCE_DIRECTORY = REPOSITORY / "src" / "ridgemesh"
PACKAGES = re.findall(r"^\| `(\w+)` \|", (REPOSITORY / "docs" / "architecture.md").read_text(), re.M)
IO_MODULES = {"asyncio", "secrets", "select", "socket", "subprocess", "threading", "time"}


def list_imports(package):
    """Return the path and the parts of the dotted name of every import in `package`, lazy ones included."""
    imports = []
    for path in (SOURCE_DIRECTORY / package).rglob("*.py"):
        for statement in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(statement, ast.Import):
                imports += [(path, alias.name.split(".")) for alias in statement.names]
            elif isinstance(statement, ast.ImportFrom):
                assert statement.level == 0, f"{path} has a relative import"
                imports += [(path, [*statement.module.split("."), alias.name]) for alias in statement.names]
    return imports


def test_architecture_page_lists_every_package():
    assert set(PACKAGES) == {path.parent.name for path in SOURCE_DIRECTORY.glob("*/__init__.py")}


@pytest.mark.parametrize("package", PACKAGES)
def test_package_imports_no_later_package_and_no_test_peer(package):
    later_packages = PACKAGES[PACKAGES.index(package) + 1 :]
    for path, parts in list_imports(package):
        assert parts[0] not in ("RNS", "LXMF"), f"{path} imports {parts}"
        assert parts[:2] not in [["ridgemesh", name] for name in later_packages], f"{path} imports {parts}"


@pytest.mark.parametrize("package", PACKAGES[: PACKAGES.index("feeds")])
def test_protocol_package_imports_no_clock_or_io_module(package):
    assert [(path, parts) for path, parts in list_imports(package) if parts[0] in IO_MODULES] == []


def test_node_process_loads_no_optional_module(tmp_path):
    """They would take an idle node past 20 MB."""
    directory = provision_member(tmp_path / "relay", "Saddle", 1)
    (directory / "state").touch()  # The node exits when it cannot create this directory.
    command = [sys.executable, "-X", "importtime", "-m", "ridgemesh", "run", directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert result.returncode == 2 and "ridgemesh.daemon.service" in modules
    assert modules.isdisjoint({"_ssl", "click", "difflib", "sqlite3", "tempfile"})
