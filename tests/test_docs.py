"""Checks that the manual names only what exists, and omits no page, command, setting or drop reason."""

import ast
import re
import shlex
from functools import cache
from pathlib import Path

import click
import pytest

from ridgemesh.cli.main import main
from ridgemesh.gateway.whitelist.filter import Verdict
from ridgemesh.node.settings import SETTINGS

REPOSITORY = Path(__file__).parents[1]
DOCS_DIRECTORY = REPOSITORY / "docs"
SOURCE_DIRECTORY = REPOSITORY / "src" / "ridgemesh"
MANUAL_PAGES = sorted(DOCS_DIRECTORY.rglob("*.md"))
# The changelog and the journal also name code that no longer exists.
CURRENT_PAGES = [REPOSITORY / name for name in ("README.md", "CONTRIBUTING.md", "SECURITY.md")] + MANUAL_PAGES
ALL_PAGES = [*CURRENT_PAGES, REPOSITORY / "CHANGELOG.md", *sorted(REPOSITORY.glob("journal/**/*.md"))]


def find_matches(pattern, pages):
    return [(page, match) for page in pages for match in re.findall(pattern, page.read_text(), re.M)]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_link_valid(page, name, anchor):
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


@cache
def list_definitions(path):
    """Return the names of the module's functions and classes, and `Class.method` for each method."""
    names = []
    for statement in ast.parse((SOURCE_DIRECTORY / path).read_bytes()).body:
        if isinstance(statement, ast.FunctionDef | ast.ClassDef):
            methods = [child.name for child in statement.body if isinstance(child, ast.FunctionDef)]
            names += [statement.name, *(f"{statement.name}.{method}" for method in methods)]
    return names


def list_commands(command=main, words=()):
    """Return each command that is not a group, by the words that select it."""
    if not isinstance(command, click.Group):
        return {words: command}
    context, commands = click.Context(command), {}
    for name in command.list_commands(context):
        commands |= list_commands(command.get_command(context, name), (*words, name))
    return commands


def test_links_name_existing_files_and_headings():
    links = find_matches(r"\]\((?!http)([^)#]*)#?([^)]*)\)", ALL_PAGES)
    assert [(page.name, link) for page, link in links if not is_link_valid(page, *link)] == []


def test_source_comments_name_existing_pages():
    paths = [*SOURCE_DIRECTORY.rglob("*.py"), *REPOSITORY.glob("benchmarks/*.py")]
    references = find_matches(r"(?:docs|journal)/[\w/-]+\.md", paths)
    assert [(path.name, name) for path, name in references if not (REPOSITORY / name).exists()] == []


def test_source_paths_exist():
    file_pattern = r"`([\w./]+\.py)\b"
    directory_names = "|".join(path.name for path in SOURCE_DIRECTORY.iterdir() if path.is_dir())
    path_pattern = rf"[` ]((?:{directory_names}|benchmarks|scripts|src|tests)/[\w./-]*[\w/])"
    roots = REPOSITORY, SOURCE_DIRECTORY, *REPOSITORY.glob("benchmarks/**/")
    paths = find_matches(file_pattern, CURRENT_PAGES) + find_matches(path_pattern, CURRENT_PAGES)
    assert paths
    assert {
        (page.name, path) for page, path in paths if not any((root / path).exists() for root in roots)
    } == set()


def test_names_are_defined_in_the_module_that_follows_them():
    references = find_matches(r"`([\w.]+)`\s\(`([\w/]+\.py)`\)", CURRENT_PAGES)
    assert references
    assert {(name, path) for _, (name, path) in references if name not in list_definitions(path)} == set()


def test_examples_use_existing_commands_and_options():
    commands = list_commands()
    for page, example in find_matches(r"^ *ridgemesh ((?:.*\\\n)*.*[^.\n])$", CURRENT_PAGES):
        words = tuple(shlex.split(example.replace("\\\n", ""), comments=True))
        command = commands.get(words[:1]) or commands.get(words[:2])
        assert command, f"{page.name}: {example}"
        options = {name for parameter in command.params for name in parameter.opts + parameter.secondary_opts}
        assert {word for word in words if word.startswith("-")} <= options, f"{page.name}: {example}"


@pytest.mark.parametrize(
    ("page_name", "expected_texts"),
    [
        (
            "index.md",
            [f"]({page.relative_to(DOCS_DIRECTORY)})" for page in MANUAL_PAGES if page.stem != "index"],
        ),
        ("reference/configuration.md", [f"`{setting.key}`" for setting in SETTINGS]),
        ("reference/status.md", [f"`{verdict.name.lower()}`" for verdict in Verdict]),
    ],
)
def test_page_is_complete(page_name, expected_texts):
    page_text = (DOCS_DIRECTORY / page_name).read_text()
    assert [text for text in expected_texts if text not in page_text] == []


def test_reference_lists_every_command():
    text = (DOCS_DIRECTORY / "reference" / "cli.md").read_text()
    assert [words for words in list_commands() if not re.search(rf"`{' '.join(words)}[ `]", text)] == []
