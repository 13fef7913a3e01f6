#!/usr/bin/env python3
"""Records what MaterialX's own GLSL gives for each of its nodes, for tests/system/usd/test_usd_node_reference.py.

MaterialX generates each shader, and Mesa's software driver (libegl-mesa0) runs it. After `./run wheels glsl`:

    build/wheels/glsl/bin/python tools/record_materialx.py > tests/system/usd/materialx_reference.jsonl

Each line has a definition, an output and its type, the inputs with their types, and the result.
"""

import json
import random
import re
import sys
from typing import Any

import MaterialX as mx
import moderngl
import numpy
from MaterialX import PyMaterialXGenGlsl, PyMaterialXGenShader

SIZES = {"float": 1, "vector2": 2, "vector3": 3, "color3": 3, "vector4": 4, "color4": 4, "matrix33": 9, "matrix44": 16}
SIGNED = {"absval", "sign", "floor", "ceil", "round", "fract", "modulo", "atan2", "sin", "cos", "safepower"}
FRAME = {"normal": [0.6, 0, 0.8], "tangent": [0.8, 0, -0.6], "bitangent": [0, 1, 0]}
MOST_OF_INTEGERS = {"octaves": 4, "which": 4, "type": 3, "upaxis": 2, "interpolation": 2, "num_intervals": 9, "seed": 99}
MATRIX_PROBE = [0.3, -0.5, 0.7, 0.2]  # A matrix is recorded as what it makes of this.
TEXELS = (numpy.arange(4 * 4 * 4).reshape(4, 4, 4) * 37 % 64 + 64) / 128  # Rows from the bottom.

Inputs = dict[str, tuple[str, Any]]


def inputs_for(nodedef: Any, draw: int) -> Inputs:
    """The draw zero leaves every default, but for those that would read the geometry."""
    rng = random.Random(f"{nodedef.getName()} {draw}")
    inputs: Inputs = {}
    for port in nodedef.getActiveInputs():
        name, kind = port.getName(), port.getType()
        is_geometry = port.hasDefaultGeomPropString() or name in ("st", "viewdir", "texcoord")
        is_geometry = is_geometry or (nodedef.getNodeString(), name) == ("UsdTransform2d", "in")
        if kind == "filename":
            inputs[name] = kind, "texels.exr"
        elif name in FRAME:
            inputs[name] = kind, FRAME[name]
        elif (not draw and not is_geometry) or re.fullmatch(r"in([6-9]|10)", name):
            continue
        elif kind in ("integer", "boolean") and name != "frameoffset":
            inputs[name] = kind, [(draw * 7 + len(name)) % (MOST_OF_INTEGERS.get(name, 1) + 1)]
        elif kind in SIZES:
            is_signed = is_geometry or nodedef.getNodeString() in SIGNED
            usual = [float(word) for word in port.getValueString().split(",") if word] or [0] * SIZES[kind]
            is_angle = "rotat" in (nodedef.getNodeString() if name == "amount" else name) and usual == [0]
            scale = 200 if is_angle else 1
            numbers = [rng.uniform(-2, 2) if is_signed else (one or 0.4) * rng.uniform(0.3, 1.5) * scale for one in usual]
            if name.startswith("viewdir"):
                numbers = (numpy.array(numbers) / numpy.linalg.norm(numbers)).tolist()
            inputs[name] = kind, [round(number, 2) for number in numbers]
    return inputs


def shader_for(library: Any, nodedef: Any, output: Any, inputs: Inputs) -> Any:
    document = mx.createDocument()
    document.setDataLibrary(library)
    graph = document.addNodeGraph()
    node = graph.addNodeInstance(nodedef)
    for name, (kind, value) in inputs.items():
        port = node.addInput(name, kind)
        if nodedef.getActiveInput(name).hasDefaultGeomPropString():  # Only a connection overrules that.
            port.setConnectedNode(graph.addNode("constant", f"its_{name}", kind))
            port = port.getConnectedNode().addInput("value", kind)
        port.setValueString(
            value if kind == "filename" else str(bool(value[0])).lower() if kind == "boolean" else str(value)[1:-1]
        )
    kind = output.getType()
    if kind.startswith("matrix"):
        last = graph.addNode("transformmatrix", "last", f"vector{kind[-1]}")
        last.addInput("in", last.getType()).setValueString(str(MATRIX_PROBE[: int(kind[-1])])[1:-1])
        port = last.addInput("mat", kind)
    else:
        last = graph.addNode("dot" if kind in SIZES else "convert", "last", kind if kind in SIZES else "float")
        port = last.addInput("in", kind)
    port.setNodeName(node.getName())
    if len(nodedef.getActiveOutputs()) > 1:
        port.setOutputString(output.getName())
    end = graph.addOutput("result", last.getType())
    end.setConnectedNode(last)
    generator = PyMaterialXGenGlsl.GlslShaderGenerator.create()
    context = PyMaterialXGenShader.GenContext(generator)
    context.registerSourceCodeSearchPath(mx.getDefaultDataSearchPath())
    return generator.generate("reference", end, context)


def result_of(gl: Any, shader: Any) -> list[float] | None:
    """None if it depends on the geometry or the time, or is not finite."""
    source = shader.getSourceCode("pixel")
    if re.search(r"VertexData|uniform \w+ u_(?!env|refraction)", source):
        return None
    corners = "#version 400\nvoid main() { gl_Position = vec4(gl_VertexID % 2 * 8 - 2, gl_VertexID / 2 * 8 - 2, 0, 1); }"
    gl.vertex_array(gl.program(vertex_shader=corners, fragment_shader=source), []).render(vertices=3)
    pixel = numpy.frombuffer(gl.fbo.read(components=4, dtype="f4"), numpy.float32)
    return [round(number, 5) for number in pixel.tolist()] if numpy.isfinite(pixel).all() else None


def main() -> None:
    library = mx.createDocument()
    mx.loadLibraries(mx.getDefaultDataLibraryFolders(), mx.getDefaultDataSearchPath(), library)
    gl = moderngl.create_context(standalone=True, backend="egl")
    gl.framebuffer([gl.renderbuffer((1, 1), 4, dtype="f4")]).use()
    gl.texture((4, 4), 4, TEXELS.astype(numpy.float32).tobytes(), dtype="f4").use()
    categories = set()
    for nodedef in library.getNodeDefs():
        if nodedef.getNodeGroup() == "translation":  # Large graphs of the other nodes.
            continue
        is_first = nodedef.getNodeString() not in categories
        categories.add(nodedef.getNodeString())
        for output in nodedef.getActiveOutputs():
            if (kind := output.getType()) not in (*SIZES, "integer", "boolean"):
                continue
            has_choices = any(port.getName() == "style" for port in nodedef.getActiveInputs())
            for draw in range(4) if is_first else (1, 2) if has_choices else [1]:
                inputs = inputs_for(nodedef, draw)
                try:
                    result = result_of(gl, shader_for(library, nodedef, output, inputs))
                except (LookupError, moderngl.Error):  # It names no primvar, or needs lights.
                    result = None
                if result:
                    count = int(kind[-1]) if kind[-1].isdigit() else 1
                    print(json.dumps([nodedef.getName(), output.getName(), kind, inputs, result[:count]], separators=(",", ":")))
                elif draw == 1:
                    print(f"not recorded: {nodedef.getName()}", file=sys.stderr)


if __name__ == "__main__":
    main()
