"""Names that do not depend on where any file is, since the scene's id is made from them."""

import collections
from collections.abc import Hashable, Iterable

from findings import Claim, Notebook


class Names:
    """A thing is named by the label with which it is first used. A later thing with that label is numbered."""

    def __init__(self, notebook: Notebook) -> None:
        self._notebook = notebook
        self._by_thing: dict[Hashable, Claim] = {}
        self._uses: collections.Counter[str] = collections.Counter()

    def of(self, thing: Hashable, label: str) -> str:
        _, first_label, number = self._claim(thing, label)
        return first_label if number == 1 else f"{first_label} @{number}"

    def is_first(self, thing: Hashable, label: str) -> bool:
        return self._claim(thing, label)[2] == 1

    def is_taken(self, label: str) -> bool:
        return label in self._uses

    def adopt(self, claims: Iterable[Claim]) -> bool:
        """Makes the claims that another process made, and returns whether they get the same names here."""
        return all(self._claim(*claim[:2]) == claim for claim in claims)

    def _claim(self, thing: Hashable, label: str) -> Claim:
        if thing not in self._by_thing:
            self._uses[label] += 1
            self._by_thing[thing] = thing, label, self._uses[label]
        self._notebook.levels[-1].claims[thing] = self._by_thing[thing]
        return self._by_thing[thing]
