"""The file of recorded counts. Each line has a guard's name, its value and its margin."""

import dataclasses
import pathlib

from trial import Counts


@dataclasses.dataclass
class Guard:
    name: str
    value: float
    margin: float  # The share by which the count may rise or, if it is negative, fall.

    def margins_used(self, count: float) -> float:
        return (count / self.value - 1) / self.margin

    def holds(self, count: float) -> bool:
        """A count of zero means that nothing was measured."""
        return count > 0 and self.margins_used(count) <= 1

    def verdict(self, count: float) -> str:
        if not self.holds(count):
            return "FAILED" if count > 0 else "FAILED: not counted"
        return "better: record it" if self.margins_used(count) < -1 else ""


def parse(line: str) -> Guard | None:
    if not line.strip() or line.startswith("#"):
        return None
    name, value, margin = line.split()
    return Guard(name, float(value), float(margin.removesuffix("%")) / 100)


def read_guards(file: pathlib.Path) -> list[Guard]:
    return [guard for line in file.read_text().splitlines() if (guard := parse(line))]


def write_guards(file: pathlib.Path, counts: Counts) -> None:
    """Changes only the values of the guards that were counted."""
    lines = []
    for line in file.read_text().splitlines():
        if (guard := parse(line)) and guard.name in counts:
            line = f"{guard.name:<46}{counts[guard.name]:10.5g}{guard.margin:+7.0%}"
        lines.append(line + "\n")
    file.write_text("".join(lines))
