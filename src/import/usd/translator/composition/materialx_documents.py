"""A .mtlx file as a document of MaterialX's own library, and the libraries that define its nodes."""

import functools
import os
import pathlib
import re
from collections.abc import Iterator
from typing import Any
from xml.etree import ElementTree

from pxr import Ar

from composition.changes import check_read, note_missing
from composition.materialx_xml import parse_document
from composition.searches import note_search
from findings import Findings, Search
from stream import StageError, blaming
from studio.python import CHOICE

Element = Any  # One of MaterialX's. It is of use only while its document is held.

INCLUDE = "xi:include"
DEEPEST_INCLUDE = 16
LIBRARY = re.compile(r"(^|/)libraries/|_(defs|ng)\.mtlx$")  # MaterialX finds its own files on a search path.
# Each is a list of folders, as for USD's own plug-in.
SEARCH_PATHS = ("PXR_MTLX_PLUGIN_SEARCH_PATHS", "PXR_MTLX_STDLIB_SEARCH_PATHS")
HAS_NAMESAKE = "has namesake"  # The attribute of an element that hides a different one of the same name.

_includes: dict[str, set[str]] = {}  # By the file that includes them.
_searches: dict[str, set[Search]] = {}  # By the document that each was for.


def materialx() -> Any:
    """The module, which a stage that needs no definition does without."""
    try:
        import MaterialX
    except ImportError as error:
        if CHOICE:
            raise StageError(f"it needs the module MaterialX, which {CHOICE} lacks (FERRY_USD_PYTHON)") from error
        raise StageError("the optional part 'usd' is from an earlier Ferry, and lacks MaterialX. Install it again") from error
    return MaterialX


@functools.cache
def standard_library() -> Element:
    mx = materialx()
    library = mx.createDocument()
    for path in sorted(pathlib.Path(mx.__file__).with_name("libraries").rglob("*.mtlx")):
        if not path.stem.endswith("_impl"):
            mx.loadLibrary(str(path), library)
    return library


@functools.cache
def studio_files() -> list[str]:
    folders = filter(None, (folder for name in SEARCH_PATHS for folder in os.environ.get(name, "").split(os.pathsep)))
    return [str(path) for folder in folders for path in sorted(pathlib.Path(folder).absolute().rglob("*.mtlx"))]


@functools.cache
def _studio_library() -> Element:
    library = materialx().createDocument()
    for path in studio_files():
        library.importLibrary(read_document(path))
    library.setDataLibrary(standard_library())
    return library


def libraries() -> Iterator[Element]:
    """In order of preference. A studio's is read only if it is reached."""
    yield standard_library()
    yield _studio_library()


def read_document(path: str) -> Element:
    """With what it includes. Each node and graph has gained what it inherits."""
    with blaming(path):
        document = _read(path, 0)
        # Nodes come before the graphs that may copy them.
        heirs = [element for element in document.traverseTree() if element.hasInheritString()]
        for element in sorted(heirs, key=lambda heir: heir.getCategory() == "nodegraph"):
            _inherit(element, [])
    document.setDataLibrary(standard_library())
    return document


def files_of_document(path: str) -> set[str]:
    """Returns the file of a document that has been read, and the files that it includes. An empty path has none."""
    return {path}.union(*map(files_of_document, _includes.get(path, ()))) if path else set()


def note_way_to(document: str, search: Search) -> None:
    _searches.setdefault(document, set()).add(search)


def note_document(path: str, findings: Findings) -> None:
    """Notes the files of a document that has been read, and the searches that led to them."""
    for file in files_of_document(path):
        findings.files.add(file)
        for search in _searches.get(file, ()):
            note_search(search, findings)


def note_studio_library(findings: Findings) -> None:
    """Once it has been read, any later reading may have used it. Its documents may include files from other folders."""
    for path in studio_files() if _studio_library.cache_info().currsize else ():
        for included in _includes.get(path, ()):
            note_document(included, findings)


def child_named(scope: Element, name: str, user: Element) -> Element | None:
    """As an element means that name, which may be in a namespace. The library's own search would prefer a standard definition."""
    return scope.getChild(user.getQualifiedName(name)) or scope.getChild(name)


def beside(file: str, name: str) -> str:
    package, inner = Ar.SplitPackageRelativePathInner(file)
    joined = os.path.normpath(os.path.join(os.path.dirname(inner or file), name.replace("\\", "/")))
    return str(Ar.JoinPackageRelativePath(package, joined) if inner else joined)


def _read(path: str, depth: int) -> Element:
    document = materialx().createDocument()
    asset = Ar.GetResolver().OpenAsset(Ar.ResolvedPath(path))
    if not asset and depth > 0 and LIBRARY.search(path):
        return document
    if not asset or depth > DEEPEST_INCLUDE:
        note_missing(path, "")
        raise ValueError(f"cannot include {path}")
    text = bytes(asset.Read(asset.GetSize(), 0)) if asset.GetSize() else b""
    check_read(path)
    root = parse_document(text)
    document.setSourceUri(path)
    for include in [child for child in root if child.tag == INCLUDE]:
        root.remove(include)
        places = beside(path, include.get("href", "")), include.get("href", "")
        note_missing(places[1], path)
        found = filter(None, (Ar.GetResolver().Resolve(place).GetPathString() for place in places))
        search = Search(places[1], path, next(found, ""), False)
        included = search.found or places[0]
        document.importLibrary(_read(included, depth + 1))
        _includes.setdefault(path, set()).add(included)
        note_way_to(included, search)
    _copy(root, document)
    return document


def _copy(source: ElementTree.Element, target: Element) -> None:
    """As in MaterialX, the first child of a name counts."""
    for key, value in source.items():
        if key != "name":
            target.setAttribute(key, value)
    firsts: dict[str, ElementTree.Element] = {}
    for number, child in enumerate(source):
        name = child.get("name") or f"unnamed_{number}"
        first = firsts.setdefault(name, child)
        if not target.getChild(name):
            _copy(child, target.addChildOfCategory(child.tag, name))
        elif [(one.tag, one.attrib) for one in first.iter()] != [(one.tag, one.attrib) for one in child.iter()]:
            target.getChild(name).setAttribute(HAS_NAMESAKE, "true")


def _inherit(element: Element, heirs: list[str]) -> None:
    """A node's definition is chosen by the inputs that it has itself, so it gets copies. An `inherit` that
    cannot be followed stays, and is thereby unread."""
    if not element.hasInheritString() or element.getCategory() in ("materialx", "nodedef"):
        return
    base = child_named(element.getParent(), element.getInheritString(), element) or element.getInheritsFrom()
    heirs = [*heirs, element.getNamePath()]
    if not base or base.getCategory() != element.getCategory() or base.getNamePath() in heirs:
        return
    _inherit(base, heirs)
    element.removeAttribute("inherit")
    for name in base.getAttributeNames():
        if not element.hasAttribute(name) and name not in ("colorspace", "fileprefix", "namespace"):
            element.setAttribute(name, base.getAttribute(name))
    for child in base.getChildren():
        if not element.getChild(child.getName()):
            copy = element.addChildOfCategory(child.getCategory(), child.getName())
            copy.copyContentFrom(child)
            copy.setColorSpace(child.getActiveColorSpace())
            copy.setFilePrefix(child.getActiveFilePrefix())
            copy.setSourceUri(child.getActiveSourceUri())
            copy.setNamespace(child.getQualifiedName("").removesuffix(":"))
