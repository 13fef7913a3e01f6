"""How far a prim's path takes the patterns of a collection's expression."""

import fnmatch
import re
from collections.abc import Callable, Hashable
from typing import NamedTuple

from pxr import Sdf, Usd

from stream import StageError, digest

ANY_LEVELS = "//"
UNDERSTOOD = re.compile(r"/(?:[\w*?/]|\[[\w-]+\]|\{[^{}]*\})*")
STEP = re.compile(r"(//)|([^/{]+|(?=\{))(?:\{([^{}]*)\})?")
CRASHING = re.compile(r"//\{[^{}]*\}(/(?!/|$)[^/.{]*(\{[^{}]*\})?)+")  # What follows a pattern's plain path.

# All that each of USD's predicates asks of a prim. Below an instance, that is the same in every copy.
QUESTIONS: dict[str, Callable[[Usd.Prim], object]] = {
    "abstract": Usd.Prim.IsAbstract,
    "defined": Usd.Prim.IsDefined,
    "group": Usd.Prim.IsGroup,
    "hasAPI": Usd.Prim.GetAppliedSchemas,
    "isa": lambda prim: prim.GetPrimTypeInfo().GetSchemaTypeName(),
    "kind": Usd.Prim.GetKind,
    "model": Usd.Prim.IsModel,
    "specifier": lambda prim: str(prim.GetSpecifier()),
    "variant": lambda prim: prim.GetVariantSets().GetAllVariantSelections(),
}


class Step(NamedTuple):
    names: str  # A glob, or ANY_LEVELS.
    predicates: list[str]

    def answers_of(self, prim: Usd.Prim) -> list[object] | None:
        return [QUESTIONS[name](prim) for name in self.predicates] if fnmatch.fnmatchcase(prim.GetName(), self.names) else None


Pattern = list[Step]


def patterns_of(expression: Sdf.PathExpression) -> list[Pattern] | None:
    """It is None if `progress` cannot follow one."""
    texts: list[str] = []
    expression.Walk(lambda *_: None, lambda _: texts.append(""), lambda pattern: texts.append(pattern.GetText()))
    if not all(map(UNDERSTOOD.fullmatch, texts)):
        return None
    patterns = [[Step(levels or names or "*", _predicates_in(test)) for levels, names, test in STEP.findall(text)] for text in texts]
    return patterns if all(name in QUESTIONS for pattern in patterns for step in pattern for name in step.predicates) else None


def require_no_crash(stage: Usd.Stage, target: Sdf.Path) -> None:
    """USD's library reads out of bounds as it matches some patterns. `target` may be the path of a collection."""
    if not (Usd.CollectionAPI.IsCollectionAPIPath(target) and (collection := Usd.CollectionAPI.GetCollection(stage, target))):
        return
    patterns: list[tuple[str, str]] = []
    expression = collection.ResolveCompleteMembershipExpression()
    expression.Walk(lambda *_: None, lambda _: None, lambda pattern: patterns.append((str(pattern.GetPrefix()), pattern.GetText())))
    for prefix, text in patterns:
        if CRASHING.fullmatch(text.removeprefix(prefix.rstrip("/"))) and not collection.ComputeMembershipQuery().UsesPathExpansionRuleMap():
            raise StageError(f"{target}: USD's library crashes on the pattern {text}; give its predicate a name, as in {text.replace('//{', '//*{')}")


def progress(pattern: Pattern, root: Usd.Prim) -> Hashable:
    """The pattern treats alike what is under two instances of one prototype that agree in this."""
    if not any(step.predicates for step in pattern):
        return _steps_matched([step.names for step in pattern], root.GetPath())
    # Only USD can evaluate a predicate, so this has all that it could learn of each prim on the way.
    return digest([[step.answers_of(root.GetPrimAtPath(path)) for step in pattern] for path in root.GetPath().GetPrefixes()])


def _steps_matched(pattern: list[str], path: Sdf.Path) -> frozenset[int]:
    """The numbers of steps that the path can match."""

    def with_empty_matches(counts: set[int]) -> set[int]:
        return counts | {count + 1 for count in counts if pattern[count : count + 1] == [ANY_LEVELS]}

    counts = with_empty_matches({0})
    for prefix in path.GetPrefixes():
        steps = [(count, pattern[count]) for count in counts if count < len(pattern)]
        staying = {count for count, step in steps if step == ANY_LEVELS}
        counts = with_empty_matches(staying | {count + 1 for count, step in steps if fnmatch.fnmatchcase(prefix.name, step)})
    return frozenset(counts)


def _predicates_in(test: str) -> list[str]:
    names: list[str] = []
    if test:
        Sdf.PredicateExpression(test).Walk(lambda *_: None, lambda call: names.append(call.funcName))
    return names
