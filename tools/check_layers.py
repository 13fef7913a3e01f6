"""Includes point only downward, through the layers of docs/architecture.md."""

import graphlib
import re

# From the bottom up. Layers in one row may depend on each other, but never in a circle.
ROWS = [
    ["base"],
    ["geometry"],
    ["scene", "shading"],
    ["render"],
    ["import", "bake", "harbor"],
    ["protocol", "store", "net", "page", "runtime"],
    ["coordinator", "worker", "client"],
    ["live", "simulator"],
    ["cli"],
]
HEIGHTS = {layer: height for height, row in enumerate(ROWS) for layer in row}
# In these layers the sub-folders, and the layer's own folder, make no circle either. The others are
# small, and have one file at the top that calls into sub-folders which use the top's interfaces.
ORDERED_WITHIN = {"base", "protocol", "worker", "coordinator", "cli"}
INCLUDE = re.compile(r'\s*#\s*include\s*(["<])([^">]+)')


def includes(source):
    """Yields the line number and the header of each include that is not a library's."""
    for number, line in enumerate(source.read_text().splitlines(), 1):
        if match := INCLUDE.match(line):
            bracket, header = match.groups()
            layer = header.split("/")[0]
            # The system has a <net/if.h> too.
            if bracket == '"' or (layer in HEIGHTS and layer != "net"):
                yield number, header


def circles(sideways):
    """`sideways` maps each (user, used) pair of folders to a place that makes it so."""
    graph = graphlib.TopologicalSorter()
    for user, used in sideways:
        graph.add(used, user)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        circle = error.args[1]
        for step in zip(circle, circle[1:]):
            yield f"{sideways[step]}: folders include each other: {' -> '.join(circle)}"


def misplaced_tests(root):
    """A test that is named after a header of its layer must be in the folder that mirrors it."""
    for test in sorted(root.glob("tests/**/*_test.cpp")):
        name = test.relative_to(root / "tests")
        header = test.name.replace("_test.cpp", ".h")
        found = [path.relative_to(root / "src") for path in root.glob(f"src/{name.parts[0]}/**/{header}")]
        if name.parts[0] in ORDERED_WITHIN and found and name.with_name(header) not in found:
            yield f"tests/{name}: belongs in tests/{found[0].parent}/"


def check_layers(root):
    """Yields a message for each fault under root/src."""
    sideways = {}
    for source in sorted(root.glob("src/**/*")):
        if source.suffix not in (".h", ".cpp"):
            continue
        name = source.relative_to(root)
        user = name.parts[1]
        if user not in HEIGHTS:
            yield f"{name}: is in no layer that tools/check_layers.py lists"
            continue
        for number, header in includes(source):
            used = header.split("/")[0]
            if used not in HEIGHTS or ".." in header:
                yield f'{name}:{number}: "{header}" must be named from its layer down'
            elif HEIGHTS[used] > HEIGHTS[user]:
                yield f"{name}:{number}: {user} includes {header}, from a higher layer"
            elif HEIGHTS[used] == HEIGHTS[user] and used != user:
                sideways.setdefault((user, used), f"{name}:{number}")
            elif used == user and user in ORDERED_WITHIN:
                step = ("/".join(name.parts[1:-1]), header.rpartition("/")[0])
                if step[0] != step[1]:
                    sideways.setdefault(step, f"{name}:{number}")
    yield from circles(sideways)
    yield from misplaced_tests(root)
