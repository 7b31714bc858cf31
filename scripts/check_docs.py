#!/usr/bin/env python3
"""Checks the links of all Markdown files, the list of known issues, and the journal's index."""

import argparse
import re
import sys
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

from run_scenarios import load_cases

ROOT = Path(__file__).resolve().parents[1]
JOURNAL_INDEX = ROOT / "journal" / "README.md"
JOURNAL_INTRODUCTION = """# Journal

Each entry records a problem, the options that were tried, and their numbers, as they stood at the time.
Paths and names in older entries may have changed since. `scripts/check_docs.py --update` writes this index.
"""
LINK_PATTERN = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]+))?\)")
EXPECTED_PANIC_PATTERN = re.compile(r"#\[should_panic.*?\bfn (\w+)", re.DOTALL)


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)$", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links() -> Iterator[str]:
    for pattern in ("*.md", "docs/**/*.md", "internals/*.md", "fixtures/*.md", "journal/**/*.md"):
        for page in ROOT.glob(pattern):
            for path, anchor in LINK_PATTERN.findall(page.read_text()):
                target = page.parent / path if path else page
                if not target.exists() or (anchor and anchor not in list_anchors(target)):
                    yield f"{page.relative_to(ROOT)}: the link target {path}#{anchor} does not exist"


def find_issue_list_errors() -> Iterator[str]:
    """Compares the expected failures with the last column of the tables of known issues."""
    expected_failures = {case.command for case in load_cases() if case.is_open}
    for source in ROOT.glob("crates/**/*.rs"):
        expected_failures.update(EXPECTED_PANIC_PATTERN.findall(source.read_text()))
    text = (ROOT / "docs/known-issues.md").read_text()
    text += (ROOT / "docs/fault-model.md").read_text().partition("## Outside the model")[2]
    cells = re.findall(r"\|([^|\n]*)\|$", text, re.MULTILINE)
    listed = set(re.findall(r"`([^`]+)`", " ".join(cells)))
    for name in sorted(expected_failures - listed):
        yield f"docs/known-issues.md: the expected failure `{name}` is not listed"
    for name in sorted(listed - expected_failures):
        yield f"docs/known-issues.md or docs/fault-model.md: `{name}` is not an expected failure"


def format_journal_index() -> str:
    journal = JOURNAL_INDEX.parent
    entries = [entry.relative_to(journal) for entry in journal.glob("*/**/*.md")]
    entries.sort(key=lambda entry: (len(entry.parts), entry))
    lines = [JOURNAL_INTRODUCTION]
    for directory, group in groupby(entries, key=lambda entry: entry.parent):
        lines.append(f"\n## {': '.join(directory.parts).replace('-', ' ').capitalize()}\n\n")
        for entry in group:
            title = (journal / entry).read_text().partition("\n")[0].removeprefix("# ")
            lines.append(f"- [{title}]({entry})\n")
    return "".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--update", action="store_true", help="rewrite journal/README.md first")
    if parser.parse_args().update:
        JOURNAL_INDEX.write_text(format_journal_index())
    errors = [*find_broken_links(), *find_issue_list_errors()]
    if JOURNAL_INDEX.read_text() != format_journal_index():
        errors.append("journal/README.md is out of date: run scripts/check_docs.py --update")
    sys.exit("\n".join(errors) or 0)


if __name__ == "__main__":
    main()
