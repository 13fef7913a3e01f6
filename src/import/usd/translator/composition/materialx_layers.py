"""References to .mtlx files, which the `usd-core` wheel has no plug-in to open."""

import math
import os
import re
from collections.abc import Iterable
from xml.etree import ElementTree

import numpy
from pxr import Ar, Sdf, Tf, UsdGeom

from composition.changes import require_unchanged
from composition.materialx_xml import parse_document
from shading.definitions import FIRST_STANDARD_SURFACE, INPUTS_OF_SURFACES
from stream import StageError

TYPES = {
    "boolean": Sdf.ValueTypeNames.Bool,
    "integer": Sdf.ValueTypeNames.Int,
    "float": Sdf.ValueTypeNames.Float,
    "vector2": Sdf.ValueTypeNames.Float2,
    "vector3": Sdf.ValueTypeNames.Float3,
    "vector4": Sdf.ValueTypeNames.Float4,
    "color3": Sdf.ValueTypeNames.Color3f,
    "color4": Sdf.ValueTypeNames.Color4f,
    "matrix33": Sdf.ValueTypeNames.Matrix3d,
    "matrix44": Sdf.ValueTypeNames.Matrix4d,
    "filename": Sdf.ValueTypeNames.Asset,
    "string": Sdf.ValueTypeNames.String,
}
TOKEN = Sdf.ValueTypeNames.Token
INCLUDE = "xi:include"
NOT_NODES = {"input", "output", "token", "nodedef", "look", "collection", "geominfo", "backdrop", "typedef"}
DEEPEST_INCLUDE = 16
LIBRARY = re.compile(r"(^|/)libraries/|_(defs|ng)\.mtlx$")  # MaterialX finds its own files on a search path.
NUMBER = re.compile(r"[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?")
METERS = {
    "nanometer": 1e-9, "micron": 1e-6, "millimeter": 1e-3, "centimeter": 0.01, "inch": 0.0254, "foot": 0.3048,
    "yard": 0.9144, "meter": 1, "kilometer": 1000, "mile": 1609.344,
}  # fmt: skip
DEGREES = {"degree": 1, "radian": math.degrees(1)}


class MaterialXLayers:
    """Each file becomes a layer in memory, and the layers that name the file are changed, in memory too,
    to name that layer. USD then composes it like any other, overrides included."""

    def __init__(self):
        self._layers = {}
        self._files: dict[str, str] = {}  # By the identifiers of their layers, which differ in each process.

    def file_of(self, layer: Sdf.Layer) -> str:
        """It is empty for a layer that stands for none."""
        return self._files.get(layer.identifier, "")

    def stand_in_for_files(self, stage):
        meters_per_unit = UsdGeom.GetStageMetersPerUnit(stage) if UsdGeom.StageHasAuthoredMetersPerUnit(stage) else 1
        users = {}
        for error in stage.GetCompositionErrors():
            prim = stage.GetPrimAtPath(error.rootSite.path)
            for layer in [spec.layer for spec in prim.GetPrimStack()] if prim else ():
                users[layer.identifier] = layer
        with Sdf.ChangeBlock():
            for user in users.values():
                for name in user.GetCompositionAssetDependencies():
                    if name.lower().endswith(".mtlx"):
                        self._replace(user, name, meters_per_unit)

    def _replace(self, user, name, meters_per_unit):
        path = Ar.GetResolver().Resolve(user.ComputeAbsolutePath(name)).GetPathString()
        if not path:
            return
        if path not in self._layers:
            self._layers[path] = convert(path, meters_per_unit)
            self._files[self._layers[path].identifier] = path
        user.UpdateCompositionAssetDependency(name, self._layers[path].identifier)


def convert(path, meters_per_unit):
    """The layer has each material at /MaterialX/Materials/NAME, as USD's own plug-in would."""
    layer = Sdf.Layer.CreateAnonymous(os.path.basename(Ar.SplitPackageRelativePathInner(path)[1] or path) + ".usda")
    root = Sdf.PrimSpec(layer, "MaterialX", Sdf.SpecifierDef)
    layer.defaultPrim = root.name
    materials = Sdf.PrimSpec(root, "Materials", Sdf.SpecifierDef)
    try:
        elements = {element.get("name"): element for element in read_elements(path) if element.get("name")}
        units = units_of(elements.values(), meters_per_unit)
        has_definitions = any(element.tag == "nodedef" for element in elements.values())
        for element in elements.values():
            if element.tag == "surfacematerial":
                MaterialWriter(elements, units, materials, element, path if has_definitions else "")
    except (ValueError, RecursionError) as error:
        raise StageError(f"{path}: {error}") from error
    return layer


def units_of(elements: Iterable[ElementTree.Element], meters_per_unit: float) -> dict[str, float]:
    """Each unit's size, in the stage's unit of length or in degrees. A document may define more."""
    units = DEGREES | {name: size / (meters_per_unit or 1) for name, size in METERS.items()}
    for definition in (element for element in elements if element.tag == "unitdef"):
        base = units["meter"] if definition.get("unittype") == "distance" else 1
        units |= {unit.get("name"): float(unit.get("scale", 1)) * base for unit in definition.iterfind("unit")}
    return units


def read_elements(path, depth=0):
    """The children of a document and of those that it includes. Each input gains the colour space that it
    inherits, and each file's name its prefix and its folder."""
    asset = Ar.GetResolver().OpenAsset(Ar.ResolvedPath(path))
    if not asset and depth > 0 and LIBRARY.search(path):
        return
    if not asset or depth > DEEPEST_INCLUDE:
        raise ValueError(f"cannot include {path}")
    document = parse_document(bytes(asset.Read(asset.GetSize(), 0)))
    require_unchanged(path)

    def beside(name):
        package, inner = Ar.SplitPackageRelativePathInner(path)
        joined = os.path.normpath(os.path.join(os.path.dirname(inner or path), name))
        return Ar.JoinPackageRelativePath(package, joined) if inner else joined

    def inherit(element, space, prefix):
        space, prefix = element.get("colorspace", space), element.get("fileprefix", prefix)
        element.set("colorspace", space)
        if element.get("type") == "filename" and element.get("value"):
            element.set("value", beside(prefix + element.get("value")))
        for child in element:
            inherit(child, space, prefix)

    inherit(document, "", "")
    for element in document:
        yield from (
            read_elements(beside(element.get("href", "")), depth + 1) if element.tag == INCLUDE else [element]
        )


def parse_value(kind, text, unit):
    """None if it is no value of that type, which MaterialX takes for one that is not given."""
    if kind in ("string", "filename"):
        return text
    if kind == "boolean":
        return {"true": True, "false": False}.get(text.strip())
    words = [NUMBER.match(word) for word in text.replace(",", " ").split()]
    if not all(words) or not words:
        return None
    numbers = [float(word[0]) * unit for word in words]
    if kind in ("integer", "float"):
        return int(numbers[0]) if kind == "integer" else numbers[0]
    vector = TYPES[kind].type.pythonClass
    return vector(*numbers) if len(numbers) == numpy.prod(vector.dimension) else None


def name_of(element: ElementTree.Element) -> str:
    """As a prim or a property may have it."""
    return valid_name(element.get("name", ""))


def valid_name(name: str) -> str:
    """MaterialX allows a namespace and a leading digit, and USD does not."""
    return name if Sdf.Path.IsValidIdentifier(name) else Tf.MakeValidIdentifier(re.sub(r"^(?=\d)", "_", name))


def identifier_of(element: ElementTree.Element) -> str:
    if element.tag == "standard_surface" and element.get("version") == "1.0.0":
        return FIRST_STANDARD_SURFACE
    return element.get("nodedef") or f"ND_{element.tag}_{element.get('type')}"


class MaterialWriter:
    """Writes one material, with a copy under it of every node and node graph that it uses."""

    def __init__(self, elements, units, parent, element, defining_file):
        self._defining_file = defining_file
        self._elements = elements
        self._units = units
        self._has_exposed_inputs = False
        self._material = Sdf.PrimSpec(parent, name_of(element), Sdf.SpecifierDef, "Material")
        for port in element.iterfind("input"):
            if port.get("name") in ("surfaceshader", "backsurfaceshader", "displacementshader"):
                name = "outputs:mtlx:" + port.get("name").removesuffix("shader")
                self._write_port(self._material, name, port, self._material, elements)

    def _write_port(self, owner, name, port, graph, siblings):
        """`graph` is the prim that holds the nodes that the port can name, and `siblings` their elements."""
        attribute = Sdf.AttributeSpec(owner, name, TYPES.get(port.get("type"), TOKEN))
        if port.get("channels"):  # Before MaterialX 1.39, a connection could pick channels.
            swizzle = ElementTree.Element(
                "swizzle", name=f"channels_of_{owner.name}_{port.get('name')}", type="color3"
            )
            ElementTree.SubElement(swizzle, "input", port.attrib, name="in", channels="")
            ElementTree.SubElement(
                swizzle, "input", name="channels", type="string", value=port.get("channels")
            )
            connect(attribute, output_of(self._write_node(swizzle, graph, siblings), "out"))
        elif port.get("nodename", "") in siblings:
            source = self._write_node(siblings[port.get("nodename")], graph, siblings)
            connect(attribute, output_of(source, valid_name(port.get("output", "out"))))
        elif port.get("nodegraph", "") in self._elements:
            element = self._elements[port.get("nodegraph")]
            outputs = [output.get("name") for output in element.iterfind("output")] or ["out"]
            connect(attribute, output_of(self._write_graph(element), valid_name(port.get("output", outputs[0]))))
        elif lost := port.get("nodename") or port.get("nodegraph"):
            # It is refused only if a material that is drawn needs it.
            stand_in = ElementTree.Element("missing", name=f"missing_{lost}", nodedef=f'ND_missing ("{lost}" is not in its file)')
            connect(attribute, output_of(self._write_node(stand_in, graph, siblings), "out"))
        elif port.tag == "input" and (top := self._elements.get(port.get("output", ""))) is not None:
            owner.RemoveProperty(attribute)
            return self._write_port(owner, name, top, self._material, self._elements)
        elif port.get("interfacename"):
            connect(attribute, graph.path.AppendProperty("inputs:" + valid_name(port.get("interfacename"))))
        elif port.get("value") is not None and port.get("type") in TYPES:
            # Only Maya's nodes take their angles in radians.
            is_for_maya = port.get("name") in ("rotateUV", "rotateFrame") and port.get("unit") in DEGREES
            unit = self._units.get(port.get("unit"), 1) / (DEGREES["radian"] if is_for_maya else 1)
            if (value := parse_value(port.get("type"), port.get("value"), unit)) is not None:
                attribute.default = value
            if port.get("colorspace"):
                attribute.colorSpace = port.get("colorspace")
        return attribute

    def _write_graph(self, element):
        if written := self._material.nameChildren.get(name_of(element)):
            return written
        graph = Sdf.PrimSpec(self._material, name_of(element), Sdf.SpecifierDef, "NodeGraph")
        nodes = {child.get("name"): child for child in element if child.tag not in NOT_NODES}
        for port in element.iterfind("input"):
            self._write_port(graph, "inputs:" + name_of(port), port, self._material, self._elements)
        for port in element.iterfind("output"):
            self._write_port(graph, "outputs:" + name_of(port), port, graph, nodes)
        return graph

    def _write_node(self, element, graph, siblings):
        if written := graph.nameChildren.get(name_of(element)):
            return written
        shader = Sdf.PrimSpec(graph, name_of(element), Sdf.SpecifierDef, "Shader")
        identifier = Sdf.AttributeSpec(shader, "info:id", TOKEN, Sdf.VariabilityUniform)
        identifier.default = identifier_of(element)
        if self._defining_file:
            Sdf.AttributeSpec(shader, "info:mtlx:sourceAsset", TYPES["filename"]).default = self._defining_file
        ports = {name_of(port): port for port in element.iterfind("input")}
        # A surface's inputs belong to its material, which is where other layers override them.
        is_exposed = element.tag in INPUTS_OF_SURFACES and graph == self._material and not self._has_exposed_inputs
        self._has_exposed_inputs = self._has_exposed_inputs or is_exposed
        holder = self._material if is_exposed else shader
        for name, port in ports.items():
            self._write_port(holder, "inputs:" + name, port, graph, siblings)
        for name in INPUTS_OF_SURFACES[element.tag] if is_exposed else ():
            exposed = self._material.path.AppendProperty("inputs:" + name)
            connect(Sdf.AttributeSpec(shader, "inputs:" + name, TOKEN), exposed)
        return shader


def output_of(prim, name):
    if "outputs:" + name not in prim.attributes:
        Sdf.AttributeSpec(prim, "outputs:" + name, TOKEN)
    return prim.path.AppendProperty("outputs:" + name)


def connect(attribute, path):
    attribute.connectionPathList.explicitItems = [path]
