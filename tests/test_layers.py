"""Checks the package order that docs/internals/architecture.md states."""

import ast
import re
import subprocess
import sys
from collections import Counter
from functools import cache
from graphlib import TopologicalSorter
from pathlib import Path
from pkgutil import resolve_name

import pytest
from support.processes import provision_member

REPOSITORY = Path(__file__).parents[1]
SOURCE_DIRECTORY = REPOSITORY / "src" / "ridgemesh"
PACKAGES = re.findall(r"^\| `(\w+)` \|", (REPOSITORY / "docs/internals/architecture.md").read_text(), re.M)
IO_MODULES = {"asyncio", "secrets", "select", "socket", "subprocess", "threading", "time"}


@cache
def read_imports(path):
    """Return the parts of the dotted name of every import in the file `path`, lazy ones included."""
    imports = []
    for statement in ast.walk(ast.parse(path.read_bytes())):
        if isinstance(statement, ast.Import):
            imports += [alias.name.split(".") for alias in statement.names]
        elif isinstance(statement, ast.ImportFrom):
            assert statement.level == 0, f"{path} has a relative import"
            imports += [[*statement.module.split("."), alias.name] for alias in statement.names]
    return imports


def list_imports(package):
    paths = (SOURCE_DIRECTORY / package).rglob("*.py")
    return [(path, parts) for path in paths for parts in read_imports(path)]


def test_architecture_page_lists_every_package():
    assert set(PACKAGES) == {path.parent.name for path in SOURCE_DIRECTORY.glob("*/__init__.py")}


@pytest.mark.parametrize("package", PACKAGES)
def test_package_imports_no_later_package_and_no_test_peer(package):
    later_packages = PACKAGES[PACKAGES.index(package) + 1 :]
    for path, parts in list_imports(package):
        assert parts[0] not in ("RNS", "LXMF"), f"{path} imports {parts}"
        assert parts[:2] not in [["ridgemesh", name] for name in later_packages], f"{path} imports {parts}"


@pytest.mark.parametrize("package", PACKAGES[: PACKAGES.index("node")])
def test_protocol_package_imports_no_clock_or_io_module(package):
    assert [(path, parts) for path, parts in list_imports(package) if parts[0] in IO_MODULES] == []


@pytest.mark.parametrize("package", ["radio/link", "radio/access", "radio/routing", "radio/wire"])
def test_radio_layers_import_no_format_of_outsiders(package):
    for path, parts in list_imports(package):
        assert parts[1:2] != ["backbone"] and parts[-1] != "parse_payload", f"{path} imports {parts}"


def test_node_process_loads_no_optional_module(tmp_path):
    """They would take an idle node past 20 MB."""
    directory = provision_member(tmp_path / "relay", "Saddle", 1)
    (directory / "state").touch()  # The node exits when it cannot create this directory.
    command = [sys.executable, "-X", "importtime", "-m", "ridgemesh", "run", directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert result.returncode == 2 and "ridgemesh.daemon.service" in modules
    assert modules.isdisjoint({"_ssl", "click", "difflib", "sqlite3", "tempfile"})


@pytest.mark.parametrize(
    ("role", "unused_modules"),
    [
        ("relay", {"sqlite3", "ridgemesh.custody.store", "ridgemesh.gateway.log_store.store"}),
        ("gateway", {"sqlite3"}),
    ],
)
def test_role_loads_no_module_of_another_role(role, unused_modules):
    code = f"import sys, ridgemesh.daemon.service, ridgemesh.node.certificates.{role}; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True, timeout=60).split()
    assert unused_modules.isdisjoint(modules)


def list_modules():
    """Return the path of each module by its dotted name."""
    paths = SOURCE_DIRECTORY.rglob("*.py")
    return {".".join(path.relative_to(SOURCE_DIRECTORY.parent).with_suffix("").parts): path for path in paths}


def test_only_the_store_has_sql():
    sql_pattern = re.compile(
        r"\b(SELECT .* FROM|WHERE|INSERT INTO|DELETE FROM|PRAGMA) |\.(execute_statement|select_(in|out)box)\("
        r"|import sqlite3|from sqlite3 import (?!Connection$)",  # Other modules may pass a connection on.
        re.M,
    )
    # The console reads map tiles from an MBTiles file, and the testbed simulates and audits disks.
    exempt_prefixes = "ridgemesh.messaging.store.", "ridgemesh.daemon.console.", "ridgemesh.testbed."
    names = [name for name, path in list_modules().items() if sql_pattern.search(path.read_text())]
    assert "ridgemesh.messaging.store.messages" in names
    assert [name for name in names if not name.startswith(exempt_prefixes)] == []


def test_modules_have_no_import_cycle():
    """Lazy imports and those for type checking count too."""
    modules, sorter = list_modules(), TopologicalSorter()
    for path, parts in list_imports("."):
        imported_path = modules.get(".".join(parts)) or modules.get(".".join(parts[:-1]))
        if imported_path:
            sorter.add(path, imported_path)
    assert len(list(sorter.static_order())) > len(modules) / 2  # A cycle raises `CycleError`, which lists it.


def test_public_class_names_are_unique():
    sources = (path.read_text() for path in SOURCE_DIRECTORY.rglob("*.py"))
    counts = Counter(name for source in sources for name in re.findall(r"^class ([A-Z]\w*)", source, re.M))
    assert counts["Link"] == 1
    assert [name for name, count in counts.items() if count > 1] == []


def test_names_that_benchmarks_and_scripts_import_or_patch_exist():
    for path in *REPOSITORY.glob("benchmarks/**/*.py"), *REPOSITORY.glob("scripts/*.py"):
        names = [".".join(parts) for parts in read_imports(path) if parts[0] == "ridgemesh"]
        for name in names + re.findall(r'patch\(\s*"(ridgemesh\.[\w.]+)"', path.read_text()):
            resolve_name(name)
