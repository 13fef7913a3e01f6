"""The nodes of a MaterialX document and the sources of their ports, for a file's materials and for definitions alike."""

import dataclasses
import functools
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from composition.materialx_documents import Element, child_named, libraries, materialx, standard_library
from composition.materialx_unread import described, unread_of
from composition.materialx_values import Constant, conversion
from shading.definitions import INPUTS_OF_SURFACES

GEOMETRY = ("position", "normal", "tangent", "bitangent", "viewdirection", "texcoord", "geomcolor")
# Ferry reads these, though MaterialX 1.39 does not define them.
MORE_INPUTS = INPUTS_OF_SURFACES | {"normalmap": ["space"], "atan2": ["in1", "in2"]}
IN_RADIANS = ("rotateUV", "rotateFrame")  # Maya's, whose definitions Ferry may not have.


class Wire(NamedTuple):
    node: "Node"
    output: str = "out"


@dataclasses.dataclass
class Port:
    """Its source is a node, a value, or the port of a graph or of a definition."""

    kind: str
    source: "Wire | Constant | Relay | None" = None
    unread: list[str] = dataclasses.field(default_factory=list)

    def trace(self) -> "Iterator[Port]":
        """Itself, and then each port that it has its value from."""
        port, seen = self, set()
        yield port
        while isinstance(port.source, Relay):
            element = port.source.element
            if element.getNamePath() in seen:
                yield Port(self.kind, unread=[f"{described(element)}, which feeds itself,"])
                return
            seen.add(element.getNamePath())
            yield (port := read_port(element))


class Relay(NamedTuple):
    element: Element
    scope: Element  # The graph, or the document, whose input or output it is.


@dataclasses.dataclass
class Node:
    """Its `element` is None if it is only implied by a port, and then its inputs are `given`."""

    scope: Element
    name: str
    category: str
    kind: str
    element: Element | None = None
    given: dict[str, Port] = dataclasses.field(default_factory=dict)

    @staticmethod
    def of(element: Element) -> "Node":
        return Node(element.getParent(), element.getName(), element.getCategory(), element.getType(), element)

    @functools.cached_property
    def definition(self) -> Element | None:
        return self.element and definition_of(self.element)

    @property
    def identifier(self) -> str:
        """Ferry knows a node by how this starts. A studio may give a definition any name, so that does not count."""
        if self.definition and is_standard(self.definition):
            return str(self.definition.getName())
        return (self.element and self.element.getNodeDefString()) or identifier_of(self.category, self.kind)

    @functools.cached_property
    def _elements(self) -> dict[str, Element]:
        if not self.element:
            return {}
        if not self.definition or is_standard(self.definition):
            return by_name(self.element.getInputs())
        ports = [*self.element.getInputs(), *self.element.getTokens()]
        # Ferry knows the standard defaults, and not those of a studio's version of a standard node.
        if standard_library().getMatchingNodeDefs(self.category):
            defaults = (port for port in self.definition.getActiveInputs() if not is_standard(port.getParent()))
            ports = [*(port for port in defaults if port.hasValueString()), *ports]
        return by_name(ports)

    @property
    def input_names(self) -> list[str]:
        return [*self.given, *self._elements]

    def input(self, name: str, token: Callable[[str], str | None] | None = None) -> Port | None:
        """Within a definition, `token` gives those that the outer node sets."""
        return read_port(self._elements[name], token) if name in self._elements else self.given.get(name)

    def unread(self) -> Iterator[str]:
        """Of the node, and of all that lies between it and the nodes that feed it."""
        for port in filter(None, map(self.input, self.input_names)):
            yield from (text for step in port.trace() for text in step.unread)
        if not self.element:
            return
        yield from unread_of(self.element)
        yield from unread_of(self.scope)
        if self.category.startswith("geompropvalue"):
            yield from map(described, self._values_for_geometry())
        if not self.definition:
            return
        yield from unread_of(self.definition)
        asked, found = self.element.getVersionString(), self.definition.getVersionString()
        if asked and asked.partition(".")[0] != (found.partition(".")[0] or "1"):
            yield f'the attribute version="{asked}" of {described(self.element)}'
        for port in self.element.getInputs():
            is_known = self.definition.getActiveInput(port.getName()) or port.getName() in MORE_INPUTS.get(self.category, ())
            if not is_known and read_port(port).source and (port.getName(), port.getValueString()) != ("disable", "false"):
                yield described(port)

    def _values_for_geometry(self) -> Iterable[Element]:
        """Those that the document gives the property which the node reads."""
        port = self.input("geomprop")
        name = port and list(port.trace())[-1].source
        infos = self.scope.getDocument().getGeomInfos()
        return filter(None, (info.getChild(name.text) for info in infos)) if isinstance(name, Constant) else ()


def by_name(elements: Iterable[Element]) -> dict[str, Element]:
    return {element.getName(): element for element in elements}


def identifier_of(category: str, kind: str) -> str:
    return f"ND_{category}_{kind}"


def type_of(definition: Element) -> str:
    """Before MaterialX 1.37, a definition had a type in place of its one output."""
    return str(definition.getAttribute("type") or definition.getType())


def is_standard(definition: Element) -> bool:
    return bool(standard_library().getChild(definition.getName()))


def definition_of(node: Element) -> Element | None:
    """The nearest, if none has the node's version or just its inputs."""
    document, version = node.getDocument(), node.getVersionString()
    if (found := node.getNodeDef()) or not document.hasDataLibrary():
        return found or node.getNodeDef("", True)
    for library in libraries():
        named = node.getNodeDefString()
        if named and (found := library.getNodeDef(named)):
            return found
        matching = (each for holder in (document, library) for each in holder.getMatchingNodeDefs(node.getCategory()))
        if not named and (alike := [each for each in matching if node.getType() in (type_of(each), "")]):
            return max(alike, key=lambda each: (each.isVersionCompatible(version), _likeness(node, each), each.getDefaultVersion()))
    return None


def _likeness(node: Element, definition: Element) -> int:
    kinds = {port.getName(): port.getType() for port in definition.getActiveInputs()}
    return sum(kinds.get(port.getName()) == port.getType() for port in node.getInputs())


def graph_of(definition: Element) -> Element | None:
    """The graph that implements a definition, or one that it inherits from. One for no particular target is preferred."""
    for ancestor in definition.traverseInheritance():
        names = dict.fromkeys([ancestor.getQualifiedName(ancestor.getName()), ancestor.getName()])
        implementations = (each for name in names for each in ancestor.getDocument().getMatchingImplementations(name))
        for found in sorted(implementations, key=lambda each: each.hasTarget()):
            graph = found if found.getCategory() == "nodegraph" else child_named(found.getDocument(), found.getAttribute("nodegraph"), found)
            if graph:
                return graph
    return None


def _declaration_of(scope: Element) -> Element | None:
    return scope.getNodeDef() if scope.getCategory() == "nodegraph" else None


def interface_of(scope: Element, name: str) -> Element | None:
    """An input or a token of a graph, or of the definition that it implements."""
    declaration = _declaration_of(scope)
    found = (declaration and declaration.getActiveValueElement(name)) or scope.getChild(name)
    return found if found and found.getCategory() in ("input", "token") else None


def read_port(element: Element, token: Callable[[str], str | None] | None = None) -> Port:
    """The one reader of inputs, outputs and tokens."""
    return _PortReader(element, token).read()


class _PortReader:
    def __init__(self, element: Element, token: Callable[[str], str | None] | None) -> None:
        self._element, self._token = element, token
        self._owner = owner = element.getParent()
        # Where the names that it has are looked up.
        self._scope = owner if element.getCategory() == "output" else owner.getParent() or owner
        self._kind = element.getType() or (self._declared and self._declared.getType()) or ""
        if element.getCategory() == "token":
            self._kind = "string"
        self._unread = list(unread_of(element))

    def read(self) -> Port:
        port = Port(self._kind, self._source(), self._unread)
        if not (channels := self._element.getAttribute("channels")) or not isinstance(port.source, (Wire, Relay)):
            return port
        # Before MaterialX 1.39, a connection could pick channels.
        return Port(self._kind, self._implied("swizzle", "color3", {"in": port, "channels": _fixed("string", channels)}))

    def _source(self) -> Wire | Constant | Relay | None:
        element, scope = self._element, self._scope
        node, graph, output, interface = map(element.getAttribute, ("nodename", "nodegraph", "output", "interfacename"))
        if name := node or graph:
            found = child_named(scope, name, element) or (graph and child_named(element.getDocument(), graph, element))
            if isinstance(found, materialx().NodeGraph):
                return self._output_of(found, output)
            if isinstance(found, materialx().Node):
                return self._in_units(Wire(Node.of(found), output or "out"), found.getInput("file"))
            # As any node that Ferry does not know, it is refused only if its value is needed.
            return self._implied("missing", f'node ("{name}" is not in its file)', {})
        if interface:
            if found := interface_of(scope, interface):
                return Relay(found, scope)
            self._unread.append(f'the attribute interfacename="{interface}" of {described(element)}, which names no input,')
        elif output:
            return self._output_of(element.getDocument(), output)
        has_value = element.getValueString() or (element.hasValueString() and self._kind in ("string", "filename"))
        geometry = element.getAttribute("defaultgeomprop")
        if geometry and isinstance(self._owner, materialx().Node):  # Editors copy it there from the definition.
            is_copy = self._declared and self._declared.getAttribute("defaultgeomprop") == geometry
            geometry = not has_value and not is_copy
        if geometry:
            return self._geometry()
        return self._constant() if has_value else None

    def _output_of(self, graph: Element, name: str) -> Relay | None:
        if found := graph.getOutput(name) if name else next(iter(graph.getOutputs()), None):
            return Relay(found, graph)
        self._unread.append(f"the connection of {described(self._element)} to an output that does not exist")
        return None

    def _implied(self, category: str, kind: str, inputs: dict[str, Port]) -> Wire:
        return Wire(Node(self._scope, f"{category} of {self._element.getNamePath()}", category, kind, given=inputs))

    def _geometry(self) -> Wire | None:
        name = self._element.getAttribute("defaultgeomprop")
        if not (found := self._element.getDocument().getGeomPropDef(name)):
            self._unread.append(f'the attribute defaultgeomprop="{name}" of {described(self._element)}')
            return None
        self._unread += unread_of(found)
        if (category := found.getGeomProp() or name) not in GEOMETRY:
            return self._implied("geompropvalue", self._kind, {"geomprop": _fixed("string", category)})
        inputs = {"space": _fixed("string", found.getSpace()), "index": _fixed("integer", found.getIndex() or "0")}
        if inputs["index"].source is None:
            self._unread.append(f'the attribute index="{found.getIndex()}" of {described(found)}')
        return self._implied(category, self._kind, inputs)

    def _constant(self) -> Constant | None:
        element = self._element
        text = self._file_name() if self._kind == "filename" else element.getValueString()
        constant = Constant(self._kind, text, self._stated("colorspace") or element.getActiveColorSpace(), element.getActiveSourceUri())
        if constant.value() is None:
            self._unread.append(f'the value "{text}" of {described(element)}, as a {self._kind or "value of no type"},')
            return None
        return constant if self._kind == "filename" else self._converted(constant, self._stated("unit"))

    def _file_name(self) -> str:
        resolver = self._element.createStringResolver()
        for info in self._element.getDocument().getGeomInfos():
            for each in info.getTokens() if info.getGeom() in ("/", "*") else ():
                resolver.setFilenameSubstitution(f"<{each.getName()}>", each.getValueString())
        known = resolver.getFilenameSubstitutions()
        passed_on = {f"[{each.getName()}]": each.getInterfaceName() for each in self._owner.getTokens()}
        for mark, text in known.items():
            if name := passed_on.get(mark, mark[1:-1]):
                given = self._token(name) if self._token else None
                resolver.setFilenameSubstitution(mark, known.get(f"[{name}]", text) if given is None else given)
        text = self._element.getValueString()
        return str(text and resolver.resolve(text, "filename"))

    def _in_units(self, wire: Wire, file: Element | None) -> Wire:
        """The unit of a file's name is that of the numbers in the image."""
        if not file or not file.getUnit() or not self._kind.startswith(("float", "vector")):
            return wire
        factor = Port("float", self._converted(Constant("float", "1"), file.getUnit()))
        return self._implied("multiply", self._kind, {"in1": Port(self._kind, wire), "in2": factor})

    def _converted(self, constant: Constant, unit: str) -> Constant:
        if not unit:
            return constant
        if not (found := conversion(self._element.getDocument(), unit, self._wanted_unit())):
            self._unread.append(f'the attribute unit="{unit}" of {described(self._element)}')
            return constant
        return dataclasses.replace(constant, scale=found[0], is_in_meters=found[1])

    def _wanted_unit(self) -> str:
        if self._element.getName() in IN_RADIANS:
            return "radian"
        if unit := next(filter(None, (_PortReader(user, None)._wanted_unit() for user in self._users())), ""):
            return unit
        # A studio's graph compares its lengths with the stage's.
        is_fixed = self._declared and (is_standard(self._declared.getParent()) or self._declared.getUnitType() != "distance")
        return str(self._declared.getUnit()) if self._declared and is_fixed else ""

    @functools.cached_property
    def _declared(self) -> Element | None:
        """The input of a definition that it sets."""
        if self._owner.getCategory() == "nodedef":
            return self._element
        definition = definition_of(self._owner) if isinstance(self._owner, materialx().Node) else None
        return definition and definition.getActiveInput(self._element.getName())

    def _stated(self, attribute: str) -> str:
        """A colour space or a unit may stand with the value, or on the inputs that it is passed on to."""
        if own := self._element.getAttribute(attribute):
            return str(own)
        texts: list[str] = sorted({user.getAttribute(attribute) for user in self._users()} - {""})
        if len(texts) > 1:
            self._unread.append(f'the second {attribute}, "{texts[1]}", that {described(self._element)} is used in')
        return next(iter(texts), "")

    def _users(self) -> list[Element]:
        graph = definition_of(self._owner) if isinstance(self._owner, materialx().Node) else self._owner
        if graph and graph.getCategory() == "nodedef":
            graph = None if is_standard(graph) else graph_of(graph)
        ports = (port for node in graph.getNodes() for port in node.getInputs()) if graph else ()
        return [port for port in ports if port.getInterfaceName() == self._element.getName()]


def _fixed(kind: str, text: str) -> Port:
    constant = Constant(kind, text)
    return Port(kind, None if constant.value() is None else constant)
