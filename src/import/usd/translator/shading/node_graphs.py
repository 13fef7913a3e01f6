"""Finds the graph that defines a node: in the file that the node names, on the search path, or among MaterialX's own."""

import dataclasses
import functools
import importlib.util
import os
import pathlib
from collections.abc import Iterable, Iterator
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from pxr import Sdf, Usd

from composition.materialx_layers import TYPES, parse_value, read_elements, valid_name
from stream import StageError, blaming

# Each is a list of folders, as for USD's own plug-in.
SEARCH_PATHS = ("PXR_MTLX_PLUGIN_SEARCH_PATHS", "PXR_MTLX_STDLIB_SEARCH_PATHS")


@dataclasses.dataclass
class Definition:
    nodedef: Element
    graph: Element

    @functools.cached_property
    def inputs(self) -> dict[str, Element]:
        return by_name(self.nodedef.iterfind("input"))

    @functools.cached_property
    def nodes(self) -> dict[str, Element]:
        return by_name(child for child in self.graph if child.tag not in ("input", "output"))

    def output(self, name: str) -> Element | None:
        outputs = by_name(self.graph.iterfind("output"))
        return next(iter(outputs.values())) if len(outputs) == 1 else outputs.get(name)

    def fit(self, identifier: str, input_types: dict[str, str]) -> tuple[int, bool, bool]:
        """How well it goes with a node. A .mtlx file need not say which of a category's definitions it means."""
        types = {name: str(TYPES.get(port.get("type", ""), "token")) for name, port in self.inputs.items()}
        alike = sum(types.get(name) == kind for name, kind in input_types.items())
        return alike, self.nodedef.get("name") == identifier, self.nodedef.get("isdefaultversion") == "true"


Library = dict[str, list[Definition]]  # By the ids that a node may have.


def by_name(elements: Iterable[Element]) -> dict[str, Element]:
    return {element.get("name", ""): element for element in elements}


def identifier_of(category: str, kind: str | None) -> str:
    return f"ND_{category}_{kind}"


def find_definition(identifier: str, input_types: dict[str, str], file: str) -> Definition | None:
    for library in _libraries(file):
        if found := library.get(identifier):
            return max(found, key=lambda definition: definition.fit(identifier, input_types))
    return None


def _libraries(file: str) -> Iterator[Library]:
    if file:
        yield _library_of_file(file)
    yield _standard_library()
    yield _studio_library()


@functools.cache
def _library_of_file(path: str) -> Library:
    return _indexed(_elements_of(path))


@functools.cache
def _studio_library() -> Library:
    folders = [folder for name in SEARCH_PATHS for folder in os.environ.get(name, "").split(os.pathsep) if folder]
    paths = (path for folder in folders for path in sorted(pathlib.Path(folder).absolute().rglob("*.mtlx")))
    return _indexed([element for path in paths for element in _elements_of(str(path))])


@functools.cache
def _standard_library() -> Library:
    if not (package := importlib.util.find_spec("MaterialX")) or not package.origin:
        raise StageError("the optional part 'usd' is from an earlier Ferry, and lacks MaterialX. Install it again")
    paths = sorted(pathlib.Path(package.origin).with_name("libraries").rglob("*.mtlx"))
    documents = (ElementTree.parse(path).getroot() for path in paths if not path.stem.endswith("_impl"))
    return _indexed([element for document in documents for element in document])


def _elements_of(path: str) -> list[Element]:
    with blaming(path):
        return list(read_elements(path))


def _indexed(elements: list[Element]) -> Library:
    named = by_name(elements)
    library: Library = {}
    for element in elements:
        graph = named.get(element.get("nodegraph", "")) if element.tag == "implementation" else element
        nodedef = named.get(element.get("nodedef", ""))
        if graph is None or graph.tag != "nodegraph" or nodedef is None or nodedef.tag != "nodedef":
            continue
        whole = Element("nodedef", nodedef.attrib)
        whole.extend(by_name(port for part in _ancestry(nodedef, named) for port in part).values())
        kinds = [output.get("type") for output in whole.iterfind("output")] or [whole.get("type")]
        unnamed = identifier_of(whole.get("node", ""), kinds[0] if len(kinds) == 1 else "multioutput")
        for identifier in {whole.get("name", ""), unnamed}:
            library.setdefault(identifier, []).append(Definition(whole, graph))
    return library


def _ancestry(nodedef: Element, named: dict[str, Element]) -> list[Element]:
    """From the definition that inherits from no other, down to this one."""
    chain = [nodedef]
    while (parent := named.get(chain[0].get("inherit", " "))) is not None and parent not in chain:
        chain.insert(0, parent)
    return chain


@functools.cache
def _stage_of_values() -> Usd.Stage:
    return Usd.Stage.CreateInMemory()


@functools.cache
def attribute_for(owner: str, kind: str, text: str, color_space: str) -> Usd.Attribute | None:
    """A value in a definition, as an attribute, so that files and colours are read as those of a stage are."""
    if kind not in TYPES or (value := parse_value(kind, text, 1)) is None:
        return None
    prim = _stage_of_values().OverridePrim(Sdf.Path.absoluteRootPath.AppendChild(valid_name(owner)))
    attribute = prim.CreateAttribute(f"value{attribute_for.cache_info().currsize}", TYPES[kind])
    attribute.Set(value)
    if color_space:
        attribute.SetColorSpace(color_space)
    return attribute
