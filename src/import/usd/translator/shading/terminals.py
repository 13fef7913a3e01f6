"""Chooses which of a material's shaders Ferry draws."""

from pxr import UsdShade

from composition.materialx_refusals import check_material
from shading import arnold, arnold_patterns, gltf, hair, maya, nodes, shadow_matte, values
from shading.definitions import PREVIEW
from shading.library import colors, geometry, hex_tiles, maths, matrices, optics, patterns
from shading.network import Network, Shader, Unreadable, source_of
from shading.parameters import Surface
from shading.surfaces import displacement_of, read_surface, surface_within
from shading.unread_inputs import refuse_unread_inputs

# In order of preference. Those of other renderers come next, and the universal one last.
RENDER_CONTEXTS = ("kma", "mtlx", "arnold")
VIEWPORT_CONTEXT = "glslfx"
OLD_TERMINALS = {"bxdf": "surface"}  # RenderMan's.
NODES = {
    category: read
    for module in (nodes, maths, matrices, colors, geometry, patterns, hex_tiles, optics, gltf, maya, arnold, arnold_patterns, hair)
    for category, read in module.NODES.items()
}


def read_material(material: UsdShade.Material, network: Network) -> Surface | None:
    """None if it has no surface that Ferry can read. A preview stands in for a real surface only by leave."""
    unread: list[Unreadable] = []
    surface, chosen = None, ""
    shaders = shaders_of(material, network, "surface")
    for context in sorted(shaders, key=lambda context: shaders[context].category == PREVIEW):
        try:
            # Only a whole material can catch shadows, so no mix may have that shader.
            read = shadow_matte.shadow_matte_surface if shaders[context].category == shadow_matte.CATEGORY else read_surface
            surface, chosen = read(shaders[context]), context
        except Unreadable as problem:
            unread.append(problem)
            network.abandon_readings()
            continue
        if shaders[context].category != PREVIEW:
            unread = []
        break
    for shader in (problem.shader for problem in unread):
        stand_in = "displayColor" if surface is None else "the material's UsdPreviewSurface"
        shader.unsupported(shader.kind_of_refusal, f"{shader.description} is drawn as {stand_in}")
    if not shaders and any(output.GetAttr().GetConnections() for output in material.GetSurfaceOutputs()):
        text = "a surface that is connected to no shader's output is drawn as displayColor"
        network.context.unsupported(material.GetPrim(), "materials", text)
    # Another renderer's shader may give its other terminals too, which then go with it.
    passed_over = [shader.prim for shader in shaders.values() if not surface_within(shader)]

    def others(terminal: str) -> dict[str, Shader]:
        found = shaders_of(material, network, terminal)
        return {context: shader for context, shader in found.items() if shader.prim not in passed_over}

    for terminal, kind, text in (
        ("volume", "volumes", "volume"),
        ("backsurface", "materials", "second surface, for the back,"),
    ):
        if others(terminal):
            network.context.unsupported(material.GetPrim(), kind, f"a material's {text} is left out")
    if surface is None:
        return None
    shaders = others("displacement")
    for context in [name for name in (chosen, *RENDER_CONTEXTS[:2], "", *shaders) if name in shaders][:1]:
        height = displacement_of(shaders[context])
        if height is not None and not values.is_constant(height, 0):
            surface["displacement"] = height
    refuse_unread_inputs(network)
    return surface


def shaders_of(material: UsdShade.Material, network: Network, terminal: str) -> dict[str, Shader]:
    """By render context, in order of preference."""
    if material.GetPath() not in network.checked:
        network.checked.add(material.GetPath())
        check_material(network.context, material.GetPrim())
    shaders: dict[str, Shader] = {}
    # A surfacematerial node at the surface's output may have the other terminals too.
    for name in dict.fromkeys((terminal, "surface")):
        for context, output in terminal_outputs(material, name).items():
            source = source_of(network.context if name == terminal else network.context.lenient(), output)
            shader = Shader(network, source.GetPrim()) if source else None
            if shader and shader.category.startswith("surfacematerial"):
                shader.pass_over("surfaceshader", "backsurfaceshader", "displacementshader")
                shader = shader.node_before(f"{terminal}shader")
            elif name != terminal:
                continue
            if shader:
                shaders.setdefault(context, shader)
    return shaders


def terminal_outputs(material: UsdShade.Material, terminal: str) -> dict[str, UsdShade.Output]:
    """By render context, in order of preference."""
    outputs = {}
    for output in material.GetOutputs():
        context, _, name = output.GetBaseName().rpartition(":")
        if OLD_TERMINALS.get(name, name) == terminal and context != VIEWPORT_CONTEXT:
            outputs[context] = output
    order = [*RENDER_CONTEXTS, *sorted(outputs.keys() - {*RENDER_CONTEXTS, ""}), ""]
    return {context: outputs[context] for context in order if context in outputs}
