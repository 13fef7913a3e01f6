"""What Ferry reads of each element of a .mtlx file. Whatever else one has is refused, if a material that is drawn uses it."""

import re
from collections.abc import Iterator

from composition.materialx_documents import HAS_NAMESAKE, Element

EVERYWHERE = {"type", "colorspace", "fileprefix", "namespace"}
OF_PORTS = {"value", "nodename", "nodegraph", "output", "interfacename", "channels", "unit", "unittype"}
# By category. Any other is that of a node.
ATTRIBUTES = {
    "materialx": {"version"},
    "nodegraph": {"nodedef", "version", "target"},
    "nodedef": {"node", "inherit", "version", "isdefaultversion", "target"},
    "geompropdef": {"geomprop", "space", "index"},
    "input": OF_PORTS | {"defaultgeomprop"},
    "output": OF_PORTS,
    "token": {"value", "interfacename"},
}
OF_NODES = {"nodedef", "version", "defaultgeomprop"}  # The last means nothing on a node, where an editor leaves it.
HARMLESS = re.compile(
    r"doc|helptext|hint|ui\w+|[xy]pos|width|height|minimized|expose|nodegroup|enum|enumvalues|(Autodesk|adsk)\W.*|ldx_\w+"  # For editors.
    r"|author|copyright|license|notes?|comments?|description|label|topo"  # Notes.
    r"|uniform|implname|impltype|internalgeomprops|bitdepth|bsdf|GLSLFX_usage"  # For generators of code, and for baking.
    r"|default|defaultinput"  # For a program that cannot run the node.
    r"|cms|cmsconfig|require"  # A colour space or a node that Ferry lacks is refused where it is used.
    r"|geomprefix|xml.*|xsi:.*"
)
SCOPES = ("materialx", "nodegraph")  # What they hold counts only where a port names it.
PORTS = ("input", "output", "token")
HARMLESS_CHILDREN = ("uifolder", "comment")


def unread_of(element: Element) -> Iterator[str]:
    """Each as a phrase that names it."""
    category, document = element.getCategory(), element.getDocument()
    for name in element.getAttributeNames():
        if name in EVERYWHERE or name in ATTRIBUTES.get(category, OF_NODES) or HARMLESS.fullmatch(name):
            continue
        text = element.getAttribute(name)
        # Houdini copies the attributes of a definition to its nodes.
        is_of_definition = name in ("node", "isdefaultversion") or (name == "inherit" and document.getNodeDef(text))
        if name == HAS_NAMESAKE:
            yield f"a second element of the name of {described(element)}"
        elif text and not is_of_definition and not _is_default(document, name, text):
            yield f'the attribute {name}="{text}" of {described(element)}'
    for child in element.getChildren() if category not in SCOPES else ():
        if child.getCategory() not in (HARMLESS_CHILDREN if category in PORTS else HARMLESS_CHILDREN + PORTS):
            yield described(child)


def described(element: Element) -> str:
    return f'the <{element.getCategory()}> "{element.getNamePath()}"' if element.getParent() else "<materialx>"


def _is_default(document: Element, name: str, text: str) -> bool:
    return any((each.getAttribute("attrname"), each.getAttribute("value")) == (name, text) for each in document.getAttributeDefs())
