"""Layers that are missing, or that are Alembic files, and prims that are missing at the end of a reference. The stage is composed without them."""

import re

from pxr import Sdf, Usd, UsdGeom

from stream import StageError, Stream

# USD's words. It gives a reason only for a file that exists.
UNOPENED = re.compile(r"Could not (?:open asset|load sublayer) @(?P<file>[^@]*)@(?P<rest>.*)")
UNRESOLVED = re.compile(r"Unresolved \w+ prim path")
AN_ERROR = ""  # In place of a kind, for what nothing allows.


class LostLayers:
    def __init__(self, stream: Stream) -> None:
        self._stream = stream
        self._refused: set[tuple[str, str]] = set()
        self._unless_hidden: dict[Sdf.Path, dict[str, str]] = {}  # For each prim, the kind of each text.
        self._needs: dict[Sdf.Path, set[Sdf.Path]] = {}  # Those of them that a prim points at.

    @property
    def may_show(self) -> bool:
        """Whether a prim that may be hidden lacks one."""
        return bool(self._unless_hidden)

    def note(self, prim: Usd.Prim, error: str) -> bool:
        """Returns whether an error of composition at a prim is about such a layer, and not a damaged one."""
        if prim and UNRESOLVED.match(error) and _may_be_hidden(prim):
            self._unless_hidden.setdefault(prim.GetPath(), {})[error] = AN_ERROR
            return True
        if not prim or not (found := UNOPENED.match(error)):
            return False
        is_alembic = found["file"].lower().endswith(".abc")
        if " -- " in found["rest"] and not is_alembic:
            return False
        kind = "alembic" if is_alembic else "missing-files"
        state = "is an Alembic file, which Ferry cannot read" if is_alembic else "is missing"
        text = f"the layer {found['file']} {state}, so what it holds is left out"
        if _may_be_hidden(prim):
            self._unless_hidden.setdefault(prim.GetPath(), {})[text] = kind
        else:
            self.refuse(prim.GetPath(), kind, text)
        return True

    def note_need(self, path: Sdf.Path, needed_by: Sdf.Path) -> None:
        if path in self._unless_hidden:
            self._needs.setdefault(needed_by, set()).add(path)

    def note_shown(self, shown: Sdf.Path) -> None:
        """It shows what it lacks itself, and what it has from the bindings of the prims above it."""
        if not self.may_show:
            return
        needed = (path for above in shown.GetPrefixes() for path in sorted(self._needs.pop(above, ())))
        for path in [shown, *needed]:
            for text, kind in self._unless_hidden.pop(path, {}).items():
                self.refuse(path, kind, text)

    def refuse(self, place: Sdf.Path | str, kind: str, text: str) -> None:
        """Once, however often its payload is loaded."""
        if kind == AN_ERROR:
            raise StageError(f"{place}: {text}")
        self._stream.notebook.levels[-1].is_fickle = True
        if (str(place), text) not in self._refused:
            self._refused.add((str(place), text))
            self._stream.unsupported(place, kind, text)


def _may_be_hidden(prim: Usd.Prim) -> bool:
    """USD reports what a prototype lacks at only one of its instances, so that always counts."""
    if prim.IsInstanceProxy() or prim.IsInstance():
        return False
    for path in prim.GetPath().GetPrefixes():
        attributes = map(prim.GetStage().GetPrimAtPath(path).GetAttribute, ("visibility", "purpose"))
        if any(each and each.Get() in (UsdGeom.Tokens.invisible, "proxy", "guide") for each in attributes):
            return True
    return False
