"""References to .mtlx files, which the `usd-core` wheel has no plug-in to open."""

from pxr import Sdf

from composition.materialx_layout import convert


class MaterialXLayers:
    """Each file becomes a layer in memory, which arcs.py puts in the place of the file.
    USD then composes it like any other, overrides included."""

    def __init__(self):
        self._layers = {}
        self._files: dict[str, str] = {}  # By the identifiers of their layers, which differ in each process.

    def file_of(self, layer: Sdf.Layer) -> str:
        """It is empty for a layer that stands for none."""
        return self._files.get(layer.identifier, "")

    def layer_for(self, path: str, meters_per_unit: float) -> Sdf.Layer:
        if path not in self._layers:
            self._layers[path] = convert(path, meters_per_unit)
            self._files[self._layers[path].identifier] = path
        return self._layers[path]


def is_materialx(name: str) -> bool:
    return name.lower().endswith(".mtlx")
