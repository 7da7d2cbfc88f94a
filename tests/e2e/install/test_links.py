"""Every link in the project's Markdown leads to a file, and to a heading if it names one."""
import re

from harness import SOURCE

FOLDERS = ["bench", "docs", "examples", "games", "journal", "tests"]
PAGES = [*SOURCE.glob("*.md"),
         *(page for name in FOLDERS for page in (SOURCE / name).rglob("*.md")
           if "node_modules" not in page.parts)]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading).lower().replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_link_leads_somewhere():
    links = [(page, link) for page in PAGES for link in re.findall(r"\]\(([^)\s]+)\)", prose(page))
             if "://" not in link]
    assert links
    assert [f"{page.relative_to(SOURCE)}: {link}" for page, link in links
            if not leads_somewhere(page, link)] == []


def test_the_journal_lists_every_entry():
    index = (SOURCE / "journal/README.md").read_text()
    entries = {page.name for page in (SOURCE / "journal").glob("*.md")} - {"README.md"}
    assert {name for name in entries if f"({name})" not in index} == set()
