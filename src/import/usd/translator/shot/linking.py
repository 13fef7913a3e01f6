"""Turns the collections of lights into a shot's lists of objects."""

import bisect
import collections
import copy
import re
from collections.abc import Iterator
from typing import NamedTuple

from pxr import Sdf, Usd

from composition.targets import load_targets

MOST_NAMES = 8192  # In one list.
MOST_LISTS = 4096  # Of one kind.
FOG = "fog"  # Its name as an object.
MOST_NESTED_PRIMS = 2_000_000  # That one link's pattern is tried on.

# What the prototypes that one prim places draw. It is by each one's key and the path of its root, which may be relative to that prim.
Nest = dict[tuple[str, str], dict[str, "Nest"]]


class Object(NamedTuple):
    """What a shot can name."""

    path: str  # Of the prim that draws it.
    visibility: dict  # Its values of other renderers' primvars.
    nest: Nest
    libraries: frozenset = frozenset()  # The paths of its prototypes that lie outside their point instancers.


def _swapped(path, one, other):
    return path.ReplacePrefix(one, other) if path.HasPrefix(one) else path.ReplacePrefix(other, one)


def _subjects_of(expression: Sdf.PathExpression) -> set[Sdf.Path] | None:
    """The prims that an expression is about, with all that is under them. None stands for the whole stage."""
    text, prefixes = expression.GetText(), set()
    expression.Walk(lambda *_: None, lambda _: None, lambda pattern: prefixes.add(pattern.GetPrefix().GetPrimPath()))
    is_plain = "~" not in text or re.fullmatch(r"~[^\s~]+|~\([^~()]*\)", text)
    return prefixes if is_plain and all(path.IsPrimPath() and path.IsAbsolutePath() for path in prefixes) else None


def _searched_by(expression: Sdf.PathExpression) -> set[Sdf.Path]:
    """The prims under which an expression picks out others, by their names or by a predicate."""
    patterns: list[tuple[Sdf.Path, str]] = []
    expression.Walk(lambda *_: None, lambda _: None, lambda pattern: patterns.append((pattern.GetPrefix(), pattern.GetText())))
    return {prefix for prefix, text in patterns if text.removeprefix(str(prefix)).strip("/")}


class Link:
    """One collection of a light or of a render pass. It outlives the payload that its prim is in."""

    def __init__(self, stage, light, name):
        self.light = light.GetPath()
        self.name = name
        collection = Usd.CollectionAPI(light, name)
        load_targets(stage, collection.GetCollectionPath())
        self._query = collection.ComputeMembershipQuery()
        self.rules = self._query.GetAsPathExpansionRuleMap()
        self.is_expression = not self._query.UsesPathExpansionRuleMap()
        self.includes_everything = not self.is_expression and self.rules == {Sdf.Path("/"): "expandPrims"}
        # Links with equal keys have the same members.
        if self.is_expression:
            expression = collection.ResolveCompleteMembershipExpression()
            self.key, self.subjects, self.searched = expression.GetText(), _subjects_of(expression), _searched_by(expression)
        else:
            self.key, self.subjects, self.searched = frozenset(self.rules.items()), self.rules.keys() - {Sdf.Path("/")}, set()
        # A stage knows nothing of a shot's fog. It casts every shadow, and is lit by what lights all but some things.
        root_rule = self.rules.get(Sdf.Path("/"), "")
        self.starts_from_all = bool(re.match(r"~|//( |$)", self.key)) if self.is_expression else root_rule.startswith("expand")
        self.has_fog = name == "shadowLink" or self.starts_from_all
        self._swaps = ()

    def signature(self, roots: list[Sdf.Path]) -> str:
        """It is the same in all instances that link alike. `roots` are those of the prototypes that the light is in, from the outermost."""
        texts = [self.key] if self.is_expression else [f"{path} {rule}" for path, rule in self.rules.items()]
        for depth, root in enumerate(reversed(roots)):
            texts = [re.sub(rf"(?<![\w/]){re.escape(str(root))}(?![\w*?[])", f"<{depth}>", text) for text in texts]
        return f"{self.name} {sorted(texts)}"

    def for_instance(self, first, instance):
        """The same link in another instance of the prototype that was read under `first`."""
        names_it = str(first) in str(self.key) or self._swaps
        if first == instance or not names_it:
            return self
        link = copy.copy(self)
        link._swaps = ((first, instance), *self._swaps)
        link.key = (self.key, first, instance)
        link.rules = {_swapped(path, first, instance): rule for path, rule in self.rules.items()}
        link.searched = {_swapped(path, first, instance) for path in self.searched}
        if self.subjects is not None:
            link.subjects = {first, instance, *(_swapped(path, first, instance) for path in self.subjects)}
        return link

    def includes(self, stage, path):
        for pair in self._swaps:
            path = _swapped(path, *pair)
        if self.is_expression:  # It can ask about the prim itself.
            stage.unload_if_short_of_memory(path)
            stage.find(path)
        return self._query.IsPathIncluded(path)


def _names_between(by_path: list[tuple[str, str]], first: str, end: str) -> list[str]:
    start, stop = (bisect.bisect_left(by_path, (text,)) for text in (first, end))
    return [name for _, name in by_path[start:stop]]


class ObjectLists:
    """The lists of one kind, among `objects`, which are by name. They have whole names, because a shot may not have
    a pattern that could match more objects than a scene lists."""

    def __init__(self, context, objects):
        self._context = context
        self._objects = objects
        self._places = {name: place for place, name in enumerate(objects)}
        self._by_path = sorted((f"{one.path}/", name) for name, one in objects.items())
        self._by_library = sorted((f"{path}/", name) for name, one in objects.items() for path in one.libraries)
        self._by_key = {}
        self._distinct = set()
        self._tries = 0  # Of the link in hand, on nested prims.

    def patterns_for(self, link):
        """It is None if the link stands for every object."""
        if link.key not in self._by_key:
            self._by_key[link.key] = self._list(link)
        return self._by_key[link.key]

    def exceptions_to(self, link: Link) -> list[str]:
        """The objects that it leaves out if it starts from all, and otherwise those that it has."""
        usual, self._tries = link.starts_from_all, 0
        inner_rules = collections.defaultdict(list)
        for path in filter(Sdf.Path.IsPrimPath, link.subjects or () if link.is_expression else link.rules):
            for above in path.GetPrefixes():
                inner_rules[above].append(path)
        candidates = ((name, self._objects[name]) for name in self._candidates(link))
        unusual = [name for name, one in candidates if self._includes(link, one, inner_rules) != usual]
        if self._tries > MOST_NESTED_PRIMS:
            self._refuse(link, f"its {link.name} has a pattern that is tried on only {MOST_NESTED_PRIMS} prims within nested instances")
        return unusual

    def _list(self, link):
        usual, unusual = link.starts_from_all, self.exceptions_to(link)
        member_count = len(self._objects) - len(unusual) if usual else len(unusual)
        if member_count == len(self._objects) and link.has_fog:
            return None
        lists_members = 2 * member_count <= len(self._objects)
        names = unusual if lists_members != usual else sorted(self._objects.keys() - unusual, key=self._places.get)
        names += [FOG] * (link.has_fog == lists_members)
        patterns = tuple(names if lists_members else (f"!{name}" for name in names))
        if len(patterns) > MOST_NAMES:
            return self._refuse(link, f"its {link.name} needs over {MOST_NAMES} names, and is ignored")
        if patterns not in self._distinct and len(self._distinct) == MOST_LISTS:
            return self._refuse(link, f"its {link.name} comes after {MOST_LISTS} different ones, and is ignored")
        self._distinct.add(patterns)
        return list(patterns)

    def _candidates(self, link: Link) -> list[str]:
        """In order, the objects that a rule of the link is about: those at it, under it and above it."""
        if link.subjects is None:
            return list(self._objects)
        found = set()
        for path in link.subjects:
            # In these ranges, "0" is the character after the slash.
            for first, end in [(f"{path}/", f"{path}0"), *((f"{above}/", f"{above}/\0") for above in path.GetPrefixes())]:
                found.update(_names_between(self._by_path, first, end), _names_between(self._by_library, first, end))
        return sorted(found, key=self._places.get)

    def _includes(self, link: Link, one: Object, rules_at_or_under: dict[Sdf.Path, list[Sdf.Path]]) -> bool:
        """An instance goes by the prims that it draws, unless the link's rules say nothing of those."""
        stage, own = self._context.stage, Sdf.Path(one.path)
        whole = link.includes(stage, own)
        drawn = {tail: nest for (_, root), prims in one.nest.items() if root == "." for tail, nest in prims.items()}
        prims = {Sdf.Path(f"{one.path}{tail}"): nest for tail, nest in drawn.items()} or {own: one.nest}
        verdicts = set()
        for verdict in (verdict for path, nest in prims.items() for verdict in self._verdicts(link, path, nest)):
            verdicts.add(verdict)
            if len(verdicts) > 1:
                break
        inner_rules = [path for path in rules_at_or_under.get(own, ()) if path != own]
        in_libraries = [path for root in self._libraries_for(link, one) for path in rules_at_or_under.get(root, ())]
        if verdicts == {link.starts_from_all} and not (inner_rules or in_libraries or link.is_expression):
            return whole
        for path in in_libraries + [path for path in inner_rules if any(path != prim and path.HasPrefix(prim) for prim in prims)]:
            verdicts.add(link.includes(stage, path) if link.is_expression else link.rules[path] != "exclude")
        if len(verdicts) > 1:
            self._refuse(link, f"its {link.name} has only a part of an instance or a mesh, and is given the whole")
        return any(verdicts)

    def _verdicts(self, link: Link, path: Sdf.Path, nest: Nest) -> Iterator[bool]:
        """On a prim, or on each that it places if a pattern passes it over but looks within."""
        own = link.includes(self._context.stage, path)
        roots = [(Sdf.Path(root).MakeAbsolutePath(path), drawn) for (_, root), drawn in nest.items() if link.searched]
        roots = [(root, drawn) for root, drawn in roots if any(root.HasPrefix(one) or one.HasPrefix(root) for one in link.searched)]
        if own != link.starts_from_all or self._tries > MOST_NESTED_PRIMS:
            roots = []
        if not roots or len(roots) < len(nest):
            yield own
        for root, drawn in roots:
            self._tries += len(drawn)
            for tail, inner in drawn.items():
                yield from self._verdicts(link, Sdf.Path(f"{root}{tail}"), inner)

    def _libraries_for(self, link: Link, one: Object) -> list[Sdf.Path]:
        """If a prototype is also drawn where it lies, a light outside it that names it means that one."""
        roots = map(Sdf.Path, sorted(one.libraries))
        return [root for root in roots if link.light.HasPrefix(root) or not _names_between(self._by_path, f"{root}/", f"{root}0")]

    def _refuse(self, link: Link, text: str) -> None:
        self._context.stream.unsupported(link.light, "visibility", text)
