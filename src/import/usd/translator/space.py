"""What records are written into: the world, or a prototype."""

import dataclasses
from collections.abc import Callable
from typing import Any

from composition.traversal import Scope
from stream import digest


@dataclasses.dataclass
class Space:
    """The world, whose key is None, or a prototype."""

    key: str | None
    has_geometry: bool = False
    lights: list[Any] = dataclasses.field(default_factory=list)  # Each is a light and the keys of its transform.
    primvars: frozenset[str] = frozenset()  # The names of those on which its materials depend.
    instance: Any = None  # The path of the native instance under which it was read.
    root: Any = None  # The path of the prim that it was read from.
    # What has a visibility of its own within a prototype is an object of its own in each instance. Each such
    # part is a Space, under what follows the instance's path in its name.
    parts: dict[str, "Space"] = dataclasses.field(default_factory=dict)
    visibility: dict[str, Any] = dataclasses.field(default_factory=dict)  # Of a part.
    has_numbers: bool = False  # Whether some instances within it have a table of primvars. An instance has just one.
    drawn: dict[str, Any] = dataclasses.field(default_factory=dict)  # A Nest for each prim that it draws, by its path from the root on.
    is_asset: bool = False  # Whether it is one of the stage's own prototypes, and not made for one prim.
    libraries: set[str] = dataclasses.field(default_factory=set)  # As an Object's.
    # What has a `motion:blurScale` other than its instance's needs other keys. Each is a Space, by that scale.
    blurs: dict[float, "Space"] = dataclasses.field(default_factory=dict)

    def blurred_by(self, scale: float) -> "Space":
        if scale not in self.blurs:
            shared: dict[str, Any] = {"instance": self.instance, "root": self.root, "drawn": self.drawn}
            self.blurs[scale] = Space(derived_key(self.key, lambda key: digest(key, "blur", scale)), is_asset=True, **shared)
        return self.blurs[scale]

    def pieces(self, scope: Scope) -> list[tuple[Scope, "Space"]]:
        """What an instance in that scope places, each with the scope that gives its keys."""
        return [(scope, self), *((scope.but(blur_scale=scale), piece) for scale, piece in self.blurs.items())]


def derived_key(key: str | None, derive: Callable[[str | None], str]) -> str:
    """The key of a space that is made from another. It keeps what follows a "+" apart: see ../records.h."""
    name, plus, drift = key.partition("+") if key else (key, "", "")
    return derive(name) + plus + drift
