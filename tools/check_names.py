"""Finds two types of one name in one namespace.

No compiler sees both, and the linker may give one of them the other's inline functions.
"""

import pathlib
import re
from collections.abc import Iterable, Iterator

# clang-format starts these in the first column, unless they are inside a class or a function.
NAMESPACE = re.compile(r"namespace ([\w:]*) ?\{$")
END_OF_NAMESPACE = re.compile(r"\}  // namespace")
DEFINITION = re.compile(r"(?:class|struct|union|enum class|enum) (?:\[\[\w+\]\] |alignas\(\w+\) )?([\w:]+)(?: final)?(?: :.*| \{.*)?$")


def shared_types(source: pathlib.Path) -> Iterator[tuple[str, int]]:
    """Yields the full name and the line of each type that is not in an unnamed namespace."""
    namespaces: list[str] = []
    for number, line in enumerate(source.read_text().splitlines(), 1):
        if opened := NAMESPACE.match(line):
            namespaces.append(opened[1])
        elif END_OF_NAMESPACE.match(line):
            namespaces.pop()
        elif (defined := DEFINITION.match(line)) and ("{" in line or not line.endswith(";")) and all(namespaces):
            yield "::".join([*namespaces, defined[1]]), number


def repeated_names(root: pathlib.Path, sources: Iterable[pathlib.Path]) -> Iterator[str]:
    places: dict[str, str] = {}
    for source in sources:
        for name, line in shared_types(root / source):
            place = f"{source}:{line}"
            if places.setdefault(name, place) != place:
                yield f"{place}: {name} is also defined at {places[name]}; rename one of them"
