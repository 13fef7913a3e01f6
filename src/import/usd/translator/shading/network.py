"""Follows the connections of a material's shaders."""

import contextlib
import dataclasses
import os
import re
from typing import NamedTuple

from pxr import Gf, Sdf, Usd, UsdShade

from composition.assets import with_slashes
from composition.blender import blender_export_of
from composition.materialx_documents import note_document
from composition.materialx_layout import DEFINITION, UNREAD, heeded_source
from composition.materialx_nodes import Relay, Wire, is_standard, read_port
from composition.materialx_refusals import refuse_unread
from composition.materialx_values import Constant, meters_per_unit_of
from composition.targets import load_targets
from shading import values
from shading.color_spaces import space_of, to_rec709
from shading.directions import any_length, to_tangent, within_tangent_space
from shading.node_graphs import attribute_for, find_definition, relay_of
from shading.nodes import LANES
from shading.programs.lowering import folded
from shading.programs.steps import TooLargeError
from stream import blaming

# What follows a node's category in the name of its definition, as in ND_multiply_color3FA.
TYPE_SUFFIX = re.compile(
    r"_(float[234]?|color[34]|vector[234]?|integer|int|boolean|normal|point|string|filename|multioutput"
    r"|matrix33|matrix44|material|surfaceshader|displacementshader)(FA|I|B|CF|VF|VV|M3|M4)?(?=_|$)"
)
RELAYS = {"constant": "value", "dot": "in"}  # The nodes that only pass on an input.
# Those that can give the text of a primvar, with the inputs for its name and for its default.
TEXT_READERS = {
    "geompropvalueuniform": ("geomprop", "default"),
    "geompropvalue": ("geomprop", "default"),
    "UsdPrimvarReader": ("varname", "fallback"),
    "arnold:user_data_string": ("attribute", "default"),
}
MOST_NODES = 10000  # Of one material, counting those within the graphs that define others.
DEEPEST = 256  # Of nodes that feed one another.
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
    if source and is_output(source):
        return source
    if not (lost := _lost_output(attribute)):
        return source and heeded_source(attribute, source)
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


class Link(NamedTuple):
    """An output of a node."""

    node: "Shader"
    output: str


@dataclasses.dataclass
class Reading:
    """Which inputs of a shader have been asked for, or are known to have no effect. See unread_inputs.py."""

    shader: "Shader"
    heeded: set[str] = dataclasses.field(default_factory=set)
    is_passed_over: bool = False  # None of its other inputs matters.


class Network:
    """The nodes of one material on one prim. `find_primvar(name)` gives a value, or None, and `nodes`
    is a table like that of nodes.py. The material of a volume `has_hits` on no surface."""

    def __init__(self, context, find_primvar, nodes, has_hits=True):
        self._nodes = nodes
        self.context = context
        self.find_primvar = find_primvar
        self._has_hits = has_hits
        self._outputs = {}
        self._depth = self._visits = self._chances = 0
        self.checked = set()  # The keys of the nodes whose unread parts have been refused.
        self.readings: dict[Sdf.Path, Reading] = {}  # Of the shaders that are prims.

    @contextlib.contextmanager
    def visiting(self):
        """For each node that is read, so that no network passes the limits."""
        self._visits += 1
        if self._visits > MOST_NODES:
            raise TooLargeError(f"has more than {MOST_NODES} nodes")
        if self._depth == DEEPEST:
            raise TooLargeError(f"has a chain of more than {DEEPEST} nodes")
        self._depth += 1
        try:
            yield
        finally:
            self._depth -= 1

    def abandon_readings(self) -> None:
        """The shaders that have been read so far are not drawn, so their inputs do not matter."""
        for reading in self.readings.values():
            reading.is_passed_over = True

    def chance(self, probability):
        """One at that share of the hits, and zero at the rest. Each call is independent of the others."""
        random = values.step("random", [], self._chances, needs_hit=True)
        self._chances += 1
        return values.subtract(1, values.apply("at_least", random, probability))

    def evaluate(self, link):
        """Its value, or None if that cannot be had."""
        key = link.node.key, link.output, link.node.is_for_a_direction
        if key not in self._outputs:
            self._outputs[key] = None  # A node that feeds itself gets its input's default.
            with blaming(link.node.prim.GetPath()), self.visiting():
                value = self._evaluate(*link)
            is_fixed = values.is_node(value) and not value.varies
            self._outputs[key] = folded(value, self.context.stream.ask) if is_fixed else value
        return self._outputs[key]

    def _evaluate(self, shader, output):
        shader.check()
        shader.pass_over()  # So that it has a reading, even if nothing is asked of it.
        is_matrix = any(kind.startswith("matrix") for kind in shader.types)
        if read := (is_matrix and self._nodes.get(f"{shader.category} of matrices")) or self._nodes.get(shader.category):
            value = read(shader, output)
            if self._has_hits or not values.is_node(value) or not (value.needs_hit or value.mappings):
                return value
        elif body := shader.body(output):
            return body.input("in")
        shader.unsupported(shader.kind_of_refusal, f"{shader.description} is bypassed")
        shader.pass_over_the_rest()
        passed_on = (shader.input(name) for name in ("in", "in1", "bg", "input", "input1", "normal"))
        return next((value for value in passed_on if value is not None), None)


class Shader:
    def __init__(self, network, prim, is_for_a_direction=False):
        self.network = network
        self.is_for_a_direction = is_for_a_direction  # Whether it feeds a normal or a tangent.
        self.context = network.context
        self.prim = prim
        self._shader = UsdShade.Shader(prim)
        self.key = prim.GetPath()
        self._identify(self._shader.GetShaderId() or self._shader.GetSourceAssetSubIdentifier("mtlx") or "")

    def _identify(self, identifier):
        self.identifier = identifier
        self.category, self.types = identifier, []
        if not identifier.startswith("arnold:"):  # Its `rgb_to_float` and `rgb_to_vector` are two nodes.
            self.category = TYPE_SUFFIX.split(identifier.removeprefix("ND_"))[0]
            self.types = [kind for kind, _ in TYPE_SUFFIX.findall(identifier.removeprefix("ND_"))]

    @property
    def defining_file(self):
        """A .mtlx file that may have its definition."""
        asset = self.context.get(self.prim, "info:mtlx:sourceAsset")
        return with_slashes(self.context, asset, self.prim.GetAttribute("info:mtlx:sourceAsset")).resolvedPath if asset else ""

    def body(self, output="out"):
        """If a graph defines the node, a relay whose input is that output of the graph."""
        definition = self.find_definition()
        relay = definition and relay_of(definition, output)
        if not relay:
            return None
        # A graph asks only for the inputs that its result depends on.
        self.pass_over(*(port.getName() for port in definition.getActiveValueElements()))
        return GraphNode(self, definition, relay, self.is_for_a_direction)

    def find_definition(self):
        exact = self.prim.GetCustomDataByKey(DEFINITION)
        return self._look_up_definition(exact) if self.identifier else None

    def _look_up_definition(self, exact: str | None = None):
        definition = find_definition(self.identifier, file := self.defining_file, exact)
        note_document(file, self.context.findings)
        return definition

    def _unread(self):
        return self.prim.GetCustomDataByKey(UNREAD) or ()

    def unwrapped(self, is_known):
        """The node that does this one's work, as far as graphs define those that are not known."""
        node = self
        for _ in range(DEEPEST):
            if node is None or is_known(node) or not (body := node if node.category == "dot" else node.body()):
                return node
            node = body.node_before("in")
        raise TooLargeError(f"has a chain of more than {DEEPEST} nodes")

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

    def source(self, name, is_for_a_direction=False):
        """What gives an input its value: a `Link`, an attribute or None."""
        self.check()
        self._reading().heeded.add(name)
        return self._source(name, is_for_a_direction or self.is_for_a_direction or name.endswith(DIRECTIONS))

    def pass_over(self, *names: str) -> None:
        """Says that these inputs have no effect here, so they need not be read."""
        self._reading().heeded.update(names)

    def pass_over_the_rest(self) -> None:
        """The same for all its inputs."""
        self._reading().is_passed_over = True

    def _reading(self) -> Reading:
        if self.key not in self.network.readings:
            # What is wrong with a node of a .mtlx file has been refused with its name already.
            self.network.readings[self.key] = Reading(self, is_passed_over=bool(self._unread()))
        return self.network.readings[self.key]

    def check(self):
        """Refuses what Ferry did not read of a node of a .mtlx file, once it is of use."""
        if self.key not in self.network.checked:
            self.network.checked.add(self.key)
            refuse_unread(self.context, self.prim, self._unread())

    def _source(self, name, is_for_a_direction):
        source = source_of(self.context, self._shader.GetInput(name))
        if not source or not is_output(source):
            return source
        return Link(Shader(self.network, source.GetPrim(), is_for_a_direction), source.GetBaseName())

    def is_connected(self, name):
        return isinstance(self.source(name), Link)

    def node_before(self, name):
        """The shader that is connected to an input, or None."""
        source = self.source(name)
        return source.node if isinstance(source, Link) else None

    def width(self, name, default):
        """How many numbers an input's type has."""
        port = self._shader.GetInput(name)
        return getattr(port.GetTypeName().type.pythonClass, "dimension", 1) if port else default

    def source_of_setting(self, name):
        """The attribute that holds an input that cannot vary over a surface, such as a name, or None."""
        source = self.source(name)
        if not isinstance(source, Link):
            return source
        node = source.node
        if node.category in RELAYS:
            return node.source_of_setting(RELAYS[node.category])
        if node.category in TEXT_READERS:
            primvar, default = TEXT_READERS[node.category]
            node.pass_over(default)
            return self.network.find_primvar.text(str(node.setting(primvar, ""))) or node.source_of_setting(default)
        self.unsupported("shading-networks", f"{name} cannot come from the node {node.identifier}, so it has its default")
        return None

    def setting(self, name, default=None):
        """Such an input, as USD gives it."""
        return self.context.value(self.source_of_setting(name), default)

    def input(self, name, default=None):
        """An input as a value (values.py), with any colour in linear Rec. 709."""
        source = self.source(name)
        if isinstance(source, Link):
            value = self.network.evaluate(source)
            # Arnold alone connects a colour to a number, and takes its mean.
            is_whole = self.identifier.startswith("arnold:") and source.output not in LANES
            if value is not None and is_whole and self.width(name, 1) == 1:
                value = values.dot(value, 1 / 3)
        else:
            value = self._constant(source)
        if value is None and default is not None:
            return values.lanes(default)
        return value

    def direction(self, name, default, is_in_the_world=True):
        """An input that is a normal or a tangent, in tangent space. A constant one is left as it is."""
        value = self.input(name, default)
        if not values.is_node(value):
            return value
        own = to_tangent(value) if is_in_the_world and value.needs_hit else within_tangent_space(value)
        return any_length(value if own is None else own)

    def constant(self, name, default):
        """An input that cannot vary over a surface."""
        value = self.input(name, default)
        if values.is_node(value):
            self.unsupported("shading-networks", f"{name} cannot be a texture, so it has its default")
            return values.lanes(default)
        return value

    def _constant(self, source):
        value = self.context.value(source)
        if value is None:
            return None
        if isinstance(value, (Gf.Matrix3d, Gf.Matrix4d)):
            return tuple(values.lanes([*row, 0][:4]) for row in value)
        if space := space_of(self.context, source):
            return to_rec709(values.lanes(value), *space)
        return values.lanes(value)


class GraphNode(Shader):
    """A `node` of the graph that implements the `definition` of an `outer` node."""

    is_from_blender = False

    def __init__(self, outer, definition, node, is_for_a_direction):
        self.network, self.context, self.prim = outer.network, outer.context, outer.prim
        self.is_for_a_direction = is_for_a_direction
        self.key = f"{outer.key} {node.scope.getName()}/{node.name}"
        self._outer, self._definition, self._node = outer, definition, node
        self._identify(node.identifier)

    @property
    def defining_file(self):
        return self._outer.defining_file

    def find_definition(self):
        return self._node.definition or self._look_up_definition()

    def _reading(self) -> Reading:
        """No layer gives this node inputs, so nothing is kept."""
        return Reading(self)

    def _unread(self):
        return [] if is_standard(self._definition) else self._node.unread()

    def width(self, name, default):
        return values.width_of(port.kind or "float") if (port := self._node.input(name)) else default

    def _source(self, name, is_for_a_direction):
        if not (port := self._node.input(name, self._outer.setting)):
            return None
        for step in port.trace():
            if isinstance(source := step.source, Relay) and source.element.getParent().getCategory() == "nodedef":
                if given := self._outer.source(source.element.getName(), is_for_a_direction):
                    return given
                # One graph may serve several definitions, each with its own defaults.
                default = self._definition.getActiveValueElement(source.element.getName())
                source = default and read_port(default, self._outer.setting).source
                break
        if isinstance(source, Wire):
            return Link(GraphNode(self._outer, self._definition, source.node, is_for_a_direction), source.output)
        if isinstance(source, Constant):
            return attribute_for(self._definition.getName(), source, meters_per_unit_of(self.context.stage.usd))
        return None
