"""How far a prim's path takes the patterns of a collection's expression."""

import fnmatch
import re

from pxr import Sdf

OF_NAMES_ALONE = re.compile(r"/[\w*?/]*")
ANY_LEVELS = "//"

Pattern = list[str]  # Its steps.


def patterns_of(expression: Sdf.PathExpression) -> list[Pattern] | None:
    """It is None if one asks about more than names."""
    texts: list[str] = []
    expression.Walk(lambda *_: None, lambda _: texts.append(""), lambda pattern: texts.append(pattern.GetText()))
    if not all(map(OF_NAMES_ALONE.fullmatch, texts)):
        return None
    return [re.findall("//|[^/]+", text) for text in texts]


def progress(pattern: Pattern, path: Sdf.Path) -> frozenset[int]:
    """The numbers of steps that the path can match. The pattern treats alike what is under two prims that agree in it."""

    def with_empty_matches(counts: set[int]) -> set[int]:
        return counts | {count + 1 for count in counts if pattern[count : count + 1] == [ANY_LEVELS]}

    counts = with_empty_matches({0})
    for prefix in path.GetPrefixes():
        steps = [(count, pattern[count]) for count in counts if count < len(pattern)]
        staying = {count for count, step in steps if step == ANY_LEVELS}
        counts = with_empty_matches(staying | {count + 1 for count, step in steps if fnmatch.fnmatchcase(prefix.name, step)})
    return frozenset(counts)
