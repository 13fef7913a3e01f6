"""Digests of what one of the stage's own layers says about some prims."""

import contextlib
import hashlib
import itertools
from collections.abc import Iterable, Sized

from pxr import Sdf, Usd

from composition.overlays import COPIES
from composition.stamps import stamp_of
from stream import digest

Place = tuple[Sdf.Path, bool]  # A prim, and whether all that is under it counts.
# Of a layer's metadata, these change no prim. The stage's list of layers says what the first two lead to.
OF_NO_ACCOUNT = {"subLayers", "subLayerOffsets", "comment", "customLayerData", "primOrder"}
LARGE = 256 << 10  # In bytes. A smaller layer is looked at again faster than all its memos are stored again.
LONG = 64  # In the items of an array, such as the points of a mesh.


def metadata_of(layer: Sdf.Layer, without: Iterable[str] = ()) -> list[str]:
    root = layer.pseudoRoot
    return [f"{key} {root.GetInfo(key)!r}" for key in sorted(set(root.ListInfoKeys()) - OF_NO_ACCOUNT - set(without))]


class Opinions:
    def __init__(self, stage: Usd.Stage, layer: Sdf.Layer, files: set[str]) -> None:
        """`files` are those that the layer was read from."""
        self._layer = layer
        self._as_saved: Sdf.Layer | None = None
        self._at: dict[Place, str] = {}
        self._roots = {prim.name for prim in layer.rootPrims}
        offset = stage.GetEditTargetForLocalLayer(layer).GetMapFunction().timeOffset
        # Paths of assets start from its file, and the names of images depend on whether it is the root.
        name = sorted(files) if layer.anonymous else (layer.identifier, layer.realPath)
        self._manner = digest(name, layer == stage.GetRootLayer(), offset.offset, offset.scale, metadata_of(layer))
        stamps = list(map(stamp_of, sorted(files)))
        self.version = digest(self._manner, stamps)
        self.is_large = sum(stamp[0] for stamp in stamps if stamp) > LARGE

    def has_any_of(self, roots: set[str]) -> bool:
        return not self._roots.isdisjoint(roots)

    def about(self, own: list[Place], shared: list[Place]) -> str:
        """It is empty if the layer says nothing. What it says at the `shared` places is looked at only once."""
        for place in shared:
            if place not in self._at:
                self._at[place] = self._digest_of([place])
        said = list(filter(None, [self._digest_of(own), *map(self._at.__getitem__, shared)]))
        return digest(self._manner, said) if said else ""

    def _digest_of(self, places: list[Place]) -> str:
        if not (places := [place for place in places if _says_anything(self._layer.GetPrimAtPath(place[0]), place[1])]):
            return ""
        # The assistants read geometry again in less time than one process takes to compare it.
        if self.is_large and any(_has_geometry(self._layer.GetPrimAtPath(path), is_whole) for path, is_whole in places):
            return self.version
        if self._layer.dirty and not self._layer.anonymous:  # The translator has mended its arcs in memory.
            self._as_saved = self._as_saved or Sdf.Layer.OpenAsAnonymous(COPIES.get(self._layer.realPath, self._layer.identifier))
        copy = Sdf.Layer.CreateAnonymous()
        with Sdf.ChangeBlock():
            for path, is_whole in places:
                _copy_prim(self._as_saved or self._layer, path, is_whole, copy)
        with contextlib.suppress(UnicodeError):
            return hashlib.sha256(copy.ExportToString().encode()).hexdigest()  # The text is exact for every type of value.
        return self.version


def _says_anything(spec: Sdf.PrimSpec | None, is_whole: bool) -> bool:
    """An empty `over` only leads to an edit further down."""
    if not spec or is_whole:
        return bool(spec)
    return bool(spec.specifier != Sdf.SpecifierOver or spec.properties or spec.variantSets or set(spec.ListInfoKeys()) - {"specifier"})


def _has_geometry(spec: Sdf.PrimSpec, is_whole: bool) -> bool:
    """Whether it has a long array. The prim that places a payload or an instance has none, and a material seldom has."""
    for one in spec.attributes:
        if one.typeName.isArray:
            values = [one.default, *(spec.layer.QueryTimeSample(one.path, time) for time in one.ListTimeSamples()[:1])]
            if any(len(value) > LONG for value in values if isinstance(value, Sized)):
                return True
    variants = (variant.primSpec for choices in spec.variantSets for variant in choices.variantList)
    return any(_has_geometry(inner, True) for inner in itertools.chain(variants, spec.nameChildren if is_whole else ()))


def _copy_prim(layer: Sdf.Layer, path: Sdf.Path, is_whole: bool, copy: Sdf.Layer) -> None:
    """With its variants. Its children come too if it `is_whole`."""
    Sdf.CreatePrimInLayer(copy, path)
    if is_whole or not layer.GetPrimAtPath(path).nameChildren:
        Sdf.CopySpec(layer, path, copy, path)
    else:
        Sdf.CopySpec(layer, path, copy, path, lambda *_: True, lambda field, _, parent, *__: (field, parent) != ("primChildren", path))
