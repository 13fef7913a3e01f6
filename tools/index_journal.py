"""Writes the indexes of journal/ and journal/bugs/ from the head of each file. `./run journal` runs this.

A design entry's head has the line "**Topic:** T. **Question:** Q **Answer:** A **Key number:** N".
A bug's head has "**Status:** S. **Kind:** K.". Each index replaces what lies between the two marks in its README.
"""

import argparse
import pathlib
import re
import sys
from collections.abc import Iterator

JOURNAL = pathlib.Path(__file__).resolve().parents[1] / "journal"
BEGIN, END = "<!-- ./run journal writes what follows. -->\n", "<!-- The end of what it writes. -->\n"

TOPICS = (
    "Rays between workers",
    "Balance",
    "Sharing the farm",
    "The control plane and faults",
    "Storage and memory",
    "Finding hits",
    "Shading and lights",
    "Importing and baking",
    "Clients and operations",
    "Testing",
    "Measurements",
)
SUMMARY = re.compile(r"^\*\*Topic:\*\* (.+?)\. \*\*Question:\*\* (.+) \*\*Answer:\*\* (.+) \*\*Key number:\*\* (.+)$", re.MULTILINE)
IS_OVERTAKEN = re.compile(r"^\*\*Since (this was written|then)", re.MULTILINE)

STATUS_AND_KIND = re.compile(r"\*\*Status:\*\* (.+?)\s\*\*Kind:\*\* ([^.]+)")
OPEN, NOT_BUGS = "Open", "Looked into, and not bugs"
# A fixed bug goes under the first heading whose pattern is in its kind.
FIXED_KINDS = {
    "Fixed: lost data": r"lost (data|edit|job|work)|data loss|job is lost",
    "Fixed: wrong answers": r"wrong (answer|result|picture)",
    "Fixed: security": r"security|leak",
    "Fixed: crashes": r"crash|undefined behaviour",
    "Fixed: hangs": r"hang",
    "Fixed: other broken promises": r"",
}


def entries_in(folder: pathlib.Path) -> Iterator[tuple[pathlib.Path, str]]:
    return ((path, path.read_text()) for path in sorted(folder.glob("*.md")) if path.name != "README.md")


def index_of_designs() -> str:
    rows: dict[str, list[str]] = {topic: [] for topic in TOPICS}
    for path, text in entries_in(JOURNAL):
        summary = SUMMARY.search(text)
        if not summary or summary[1] not in rows:
            sys.exit(f"{path}: its head needs the line that {__file__} describes, with one of the topics there")
        link = f"[{path.stem}]({path.name})" + (" †" if IS_OVERTAKEN.search(text) else "")
        rows[summary[1]].append(f"| {' | '.join([link, *summary.groups()[1:]])} |\n")
    head = "| Entry | Question | Answer | Key number |\n|---|---|---|---|\n"
    return "".join(f"\n## {topic}\n\n{head}{''.join(lines)}" for topic, lines in rows.items())


def heading_of_bug(status: str, kind: str) -> str:
    if status.startswith("open"):
        return OPEN
    if status.startswith("not a bug"):
        return NOT_BUGS
    return next(heading for heading, pattern in FIXED_KINDS.items() if re.search(pattern, kind))


def index_of_bugs() -> str:
    items: dict[str, list[str]] = {heading: [] for heading in (OPEN, *FIXED_KINDS, NOT_BUGS)}
    for path, text in entries_in(JOURNAL / "bugs"):
        head = STATUS_AND_KIND.search(text)
        if not head:
            sys.exit(f"{path}: its head needs a status and a kind")
        title = text.partition("\n")[0].removeprefix("# ")
        items[heading_of_bug(*head.groups())].append(f"- [{title}]({path.name})\n")
    return "".join(f"\n## {heading}\n\n{''.join(lines)}" for heading, lines in items.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="change nothing, and fail if an index is stale")
    only_checks = parser.parse_args().check
    for page, index in ((JOURNAL / "README.md", index_of_designs()), (JOURNAL / "bugs/README.md", index_of_bugs())):
        text = page.read_text()
        fresh = f"{text.partition(BEGIN)[0]}{BEGIN}{index}\n{END}{text.partition(END)[2]}"
        if only_checks and fresh != text:
            sys.exit(f"{page} is stale: run `./run journal`")
        if fresh != text:
            page.write_text(fresh)


if __name__ == "__main__":
    main()
