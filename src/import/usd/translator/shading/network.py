"""Follows the connections of a material's shaders."""

import os
import re

from pxr import Sdf, Usd, UsdShade

from composition.blender import blender_export_of
from composition.targets import load_targets
from shading import values
from shading.color_spaces import space_of, to_rec709
from shading.nodes import LANES
from stream import blaming

# What follows a node's category in the name of its definition, as in ND_multiply_color3FA.
TYPE_SUFFIX = re.compile(
    r"_(float[234]?|color[34]|vector[234]?|integer|int|boolean|normal|point|string|filename|multioutput"
    r"|surfaceshader|displacementshader)(FA|I|B|CF|VF|VV)?(?=_|$)"
)
RELAYS = {"constant": "value", "dot": "in"}  # The nodes that only pass on an input.
# Those that can give the text of a primvar, with the inputs for its name and for its default.
TEXT_READERS = {
    "geompropvalueuniform": ("geomprop", "default"),
    "geompropvalue": ("geomprop", "default"),
    "UsdPrimvarReader": ("varname", "fallback"),
    "arnold:user_data": ("attribute", "default"),
}
DIRECTIONS = ("normal", "tangent", "normalCamera")  # How the names of such inputs end.
# The kind under which a shader that Ferry does not know is refused: the first whose pattern is in its id or its file.
KINDS_OF_REFUSAL = {
    "osl": r"(^|:)osl\b|\.os[lo]\b",
    "ptex": r"ptex",
    "hair": r"hair|(^|_)fur\b",
    "subsurface": r"subsurface|sss",
    "volumes": r"volume|_vdf$",
    "shading-networks": r"^(\w*ND_|Usd)",
    "renderer-nodes": "",
}


class Unreadable(Exception):
    """Ferry does not know a shader, or cannot make it a part of its material."""

    def __init__(self, shader: "Shader") -> None:
        self.shader = shader


class UndeclaredOutput:
    """Stands for the attribute of an output that only its node's definition declares."""

    def __init__(self, prim: Usd.Prim, path: Sdf.Path) -> None:
        self.GetPrim, self.GetPath, self.GetPrimPath = lambda: prim, lambda: path, prim.GetPath
        self.GetName, self.GetBaseName = lambda: path.name, lambda: path.name.rpartition(":")[2]


def source_of(context, port):
    """The attribute that gives an input or an output its value, through any node graphs, or None."""
    if not port:
        return None
    attribute = port.GetAttr()
    if not attribute.HasAuthoredConnections():
        return attribute if attribute.HasAuthoredValue() and not is_output(attribute) else None
    load_targets(context.stage, attribute.GetPath())
    source = next(iter(UsdShade.Utils.GetValueProducingAttributes(port)), None)
    if (source and is_output(source)) or not (lost := _lost_output(attribute)):
        return source
    node = context.stage.usd.GetPrimAtPath(lost.GetPrimPath())
    if node and node.IsA(UsdShade.Shader):
        return UndeclaredOutput(node, lost)
    text = f"its {attribute.GetName()} is connected to an output that does not exist, which is left out"
    context.unsupported(attribute.GetPrim(), "materials", text)
    return source


def _lost_output(attribute: Usd.Attribute) -> Sdf.Path | None:
    """The output at the end of an attribute's connections, if the stage has none there. USD passes over it."""
    seen = set()
    while (path := next(iter(attribute.GetConnections()), None)) and path not in seen:
        seen.add(path)
        if not (attribute := attribute.GetStage().GetAttributeAtPath(path)):
            return path if path.name.startswith("outputs:") else None
    return None


def is_output(attribute):
    return attribute.GetName().startswith("outputs:")


class Network:
    """The nodes of one material on one surface. `find_primvar(name)` gives a value, or None, and `nodes`
    is a table like that of nodes.py."""

    def __init__(self, context, find_primvar, nodes):
        self._nodes = nodes
        self.context = context
        self.find_primvar = find_primvar
        self._outputs = {}

    def evaluate(self, output, is_for_a_direction=False):
        """The value of a shader's output, or None if it cannot be had."""
        key = output.GetPath(), is_for_a_direction
        if key not in self._outputs:
            self._outputs[key] = None  # A node that feeds itself gets its input's default.
            with blaming(output.GetPrimPath()):
                shader = Shader(self, output.GetPrim(), is_for_a_direction)
                self._outputs[key] = self._evaluate(shader, output.GetBaseName())
        return self._outputs[key]

    def _evaluate(self, shader, output):
        if shader.category in self._nodes:
            return self._nodes[shader.category](shader, output)
        shader.unsupported(shader.kind_of_refusal, f"{shader.description} is bypassed")
        if shader.category == "heighttonormal":  # Its input is no normal.
            return None
        passed_on = (shader.input(name) for name in ("in", "in1", "bg", "input", "input1", "normal"))
        return next((value for value in passed_on if value is not None), None)


class Shader:
    def __init__(self, network, prim, is_for_a_direction=False):
        self.network = network
        self.is_for_a_direction = is_for_a_direction  # Whether it feeds a normal or a tangent.
        self.context = network.context
        self.prim = prim
        self._shader = UsdShade.Shader(prim)
        self.identifier = self._shader.GetShaderId() or ""
        self.category = TYPE_SUFFIX.split(self.identifier.removeprefix("ND_"))[0]
        self.types = [kind for kind, _ in TYPE_SUFFIX.findall(self.identifier)]

    @property
    def is_from_blender(self):
        return blender_export_of(self.prim) is not None

    @property
    def description(self) -> str:
        return f"the node {self.identifier or self._source_file() or 'that has no id'}"

    @property
    def kind_of_refusal(self) -> str:
        name = self.identifier or " ".join([*self._shader.GetSourceTypes(), self._source_file()])
        return next(kind for kind, pattern in KINDS_OF_REFUSAL.items() if re.search(pattern, name, re.IGNORECASE))

    def _source_file(self) -> str:
        assets = (self._shader.GetSourceAsset(kind) for kind in [*self._shader.GetSourceTypes(), ""])
        return next((os.path.basename(asset.path) for asset in assets if asset), "")

    def warn(self, text):
        self.context.warn(self.prim, text)

    def unsupported(self, kind: str, text: str) -> None:
        self.context.unsupported(self.prim, kind, text)

    def source(self, name):
        return source_of(self.context, self._shader.GetInput(name))

    def is_connected(self, name):
        source = self.source(name)
        return bool(source) and is_output(source)

    def node_before(self, name):
        """The shader that is connected to an input, or None."""
        return Shader(self.network, self.source(name).GetPrim(), self.is_for_a_direction) if self.is_connected(name) else None

    def width(self, name, default):
        """How many numbers an input's type has."""
        port = self._shader.GetInput(name)
        return getattr(port.GetTypeName().type.pythonClass, "dimension", 1) if port else default

    def source_of_setting(self, name):
        """The attribute that holds an input that cannot vary over a surface, such as a name, or None."""
        source = self.source(name)
        if not source or not is_output(source):
            return source
        node = Shader(self.network, source.GetPrim())
        if node.category in RELAYS:
            return node.source_of_setting(RELAYS[node.category])
        if node.category in TEXT_READERS:
            primvar, default = TEXT_READERS[node.category]
            return self.network.find_primvar.text(str(node.setting(primvar, ""))) or node.source_of_setting(default)
        self.unsupported("shading-networks", f"{name} cannot come from the node {node.identifier}, so it has its default")
        return None

    def setting(self, name, default=None):
        """Such an input, as USD gives it."""
        return self.context.value(self.source_of_setting(name), default)

    def input(self, name, default=None):
        """An input as a value (values.py), with any colour in linear Rec. 709."""
        source = self.source(name)
        if source and is_output(source):
            value = self.network.evaluate(source, self.is_for_a_direction or name.endswith(DIRECTIONS))
            # Arnold alone connects a colour to a number, and takes its mean.
            is_whole = self.identifier.startswith("arnold:") and source.GetBaseName() not in LANES
            if value is not None and is_whole and self.width(name, 1) == 1:
                value = values.dot(value, 1 / 3)
        else:
            value = self._constant(source)
        if value is None and default is not None:
            return values.lanes(default)
        return value

    def constant(self, name, default):
        """An input that Ferry cannot take from an image."""
        value = self.input(name, default)
        if values.is_node(value):
            self.unsupported("shading-networks", f"{name} cannot be a texture, so it has its default")
            return values.lanes(default)
        return values.mean(value)

    def _constant(self, source):
        value = self.context.value(source)
        if value is None:
            return None
        if space := space_of(self.context, source):
            return to_rec709(values.lanes(value), *space)
        return values.lanes(value)
