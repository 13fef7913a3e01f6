"""The manual agrees with the program and the source, and its links lead somewhere."""

import re
import subprocess
import sys

from harness import FERRY, ROOT, FerryTest

PAGES = sorted((ROOT / "docs").rglob("*.md"))
FRONT_PAGES = [ROOT / name for name in ("README.md", "CHANGELOG.md", "CONTRIBUTING.md")]
INDEXES = [ROOT / folder / "README.md" for folder in ("bench", "spec", "journal", "journal/bugs")]
UNITS = {"kKilobyte": 1 << 10, "kMegabyte": 1 << 20, "kGigabyte": 1 << 30}


def links(page):
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text())


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def constant(name, file):
    """The value of a constant of C++ or Python that is a product or a shift of numbers."""
    text = re.search(rf"\b{name} = ([^;#\n]+)", file.read_text())[1]
    text = re.sub(r"\w+_t\{(\w+)\}", r"\1", text).replace("'", "").removesuffix("f")
    text = re.sub(r"\bk[A-Z]\w+", lambda found: str(UNITS.get(found[0]) or constant(found[0], file)), text)
    return eval(text, {"__builtins__": {}})


class Manual(FerryTest):
    processors = 1

    def test_the_reference_is_what_the_program_makes(self):
        made = FERRY.with_name("reference.md")
        if not made.exists():
            self.skipTest(f"{made} is absent")
        self.assertTrue(made.read_text() == (ROOT / "docs/reference.md").read_text(), "it is stale: ./run reference")

    def test_the_reference_has_every_option_that_the_help_has(self):
        sections = re.findall(r"^## `ferry (.*?)`\n(.*?)(?=^## )", (ROOT / "docs/reference.md").read_text(), re.MULTILINE | re.DOTALL)
        commands = re.findall(r"^  ([a-z]+)  ", self.ferry("--help").stdout, re.MULTILINE)
        self.assertEqual({command.split()[0] for command, _ in sections}, set(commands))
        for command, text in sections:
            options = re.findall(r"^  (?:-\w,)?(--[\w-]+)", self.ferry(*command.split(), "--help").stdout, re.MULTILINE)
            for option in set(options) - {"--help"}:
                self.assertRegex(text, rf"[`,]{option}[`, ]", command)

    def test_each_limit_is_its_constant(self):
        lines = (ROOT / "docs/limits.md").read_text().splitlines()
        rows = [line.split("|")[1:-1] for line in lines if re.match(r"\| [^*]", line)][1:]
        self.assertGreater(len(rows), 40)
        for what, figure, _, source in rows:
            with self.subTest(what):
                name, path = re.fullmatch(r" \[(\w+)\]\((.*)\) ", source).groups()
                number, *unit = figure.replace(",", "").split()
                self.assertEqual(float(number) * (1 << 20 if unit == ["MB"] else 1), constant(name, ROOT / "docs" / path))

    def test_the_readme_lists_every_page(self):
        index = (ROOT / "README.md").read_text().split("## The manual")[1]
        self.assertEqual([page.name for page in PAGES if f"]({page.relative_to(ROOT)})" not in index], [])

    def test_the_journals_indexes_are_fresh(self):
        subprocess.run([sys.executable, "-B", ROOT / "tools/index_journal.py", "--check"], check=True)

    def test_no_link_is_dead(self):
        for page in FRONT_PAGES + PAGES + INDEXES:
            for link in links(page):
                with self.subTest(f"{page.relative_to(ROOT)}: {link}"):
                    path, _, anchor = link.partition("#")
                    target = page.parent / path if path else page
                    self.assertTrue(target.exists())
                    if anchor:
                        self.assertIn(anchor, anchors(target))

    def test_each_file_of_source_that_is_named_exists(self):
        folders = ("src", "tests", "tools", "bench", "cmake", "deploy", "examples", "python")
        files = [str(file) for folder in folders for file in (ROOT / folder).rglob("*")]
        for page in FRONT_PAGES[:2] + PAGES:
            for name in re.findall(r"`((?:\w+/)+[a-z_]+\.(?:h|cpp|py|proto|sh))`", page.read_text()):
                with self.subTest(f"{page.name}: {name}"):
                    self.assertTrue(any(file.endswith("/" + name) for file in files))
