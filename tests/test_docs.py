import re
from pathlib import Path

from ridgemesh.cli.main import SUBCOMMAND_NAMES

README = Path(__file__).parents[1] / "README.md"
PAGES = sorted(README.parent.glob("docs/*.md"))


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_links_name_existing_files_and_headings():
    for page in README, *PAGES:
        for name, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
            target = page.parent / name if name else page
            assert target.exists(), f"{page.name} links to {name}"
            assert not anchor or anchor in list_anchors(target), f"{page.name} links to {name}#{anchor}"


def test_readme_lists_every_page_and_command():
    text = README.read_text()
    assert [page.name for page in PAGES if f"](docs/{page.name}) |" not in text] == []
    assert [name for name in SUBCOMMAND_NAMES if not re.search(rf"`(ridgemesh )?{name}\b", text)] == []
