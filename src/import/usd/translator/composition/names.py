"""Names that do not depend on where any file is, since the scene's id is made from them."""

import collections
from collections.abc import Hashable

from findings import Claim, Name, Notebook


class Names:
    """A thing is named by the label with which it is first used. A later thing with that label is numbered."""

    def __init__(self, notebook: Notebook) -> None:
        self._notebook = notebook
        self._by_thing: dict[Hashable, Name] = {}
        self._uses: collections.Counter[str] = collections.Counter()

    def of(self, thing: Hashable, label: str) -> str:
        first_label, number = self._claim(thing, label)
        return first_label if number == 1 else f"{first_label} @{number}"

    def is_first(self, thing: Hashable, label: str) -> bool:
        return self._claim(thing, label)[1] == 1

    def is_taken(self, label: str) -> bool:
        return label in self._uses

    def adopt(self, claims: dict[Claim, Name]) -> bool:
        """Makes the claims that another process or push made, and returns whether they get the same names here."""
        return all(self._claim(*claim) == name for claim, name in claims.items())

    def _claim(self, thing: Hashable, label: str) -> Name:
        if thing not in self._by_thing:
            self._uses[label] += 1
            self._by_thing[thing] = label, self._uses[label]
        self._notebook.levels[-1].claims[thing, label] = self._by_thing[thing]
        return self._by_thing[thing]
