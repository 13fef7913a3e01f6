"""Maps surface shaders onto Ferry's material, whose parameters docs/material.md describes.

Each function of SURFACES takes a `network.Shader`, and gives a dictionary of values (values.py).
"""

from shading import arnold, maya, renderers_hair, values
from shading.closures import closure_surface
from shading.definitions import PREVIEW, PREVIEW_DEFAULTS
from shading.gltf import gltf_surface
from shading.layered import OpenPbr, StandardSurface
from shading.mixed_surfaces import mixed_surfaces
from shading.network import Link, Shader, Unreadable
from shading.parameters import Surface, colored
from shading.values import apply, is_constant, is_node, multiply, subtract

PRESENCE = ("presence", 1)  # An opacityMode, as USD and as MaterialX write it.


def plain_surface(color, opacity):
    """What a prim with no material gets."""
    return {"base_color": color, "specular_weight": values.ONE, "alpha": opacity}


def preview_surface(shader):
    def read(name):
        return shader.input(name, PREVIEW_DEFAULTS[name])

    shader.pass_over(*PREVIEW_DEFAULTS)  # Those that are not read belong to a layer or a workflow that is not in use.
    if shader.is_from_blender:
        shader.warn("Blender writes glass and sheen only if its exporter's MaterialX Network is on")
    surface = {name: read(name) for name in ("roughness", "ior")}
    surface["normal"] = shader.direction("normal", PREVIEW_DEFAULTS["normal"], is_in_the_world=False)
    surface |= {"specular_weight": values.ONE, "emission": read("emissiveColor")}
    if not is_constant(read("clearcoat"), 0):
        surface |= {"coat_weight": read("clearcoat"), "coat_roughness": read("clearcoatRoughness")}
        surface |= {"coat_ior": read("ior"), "coat_darkening": values.ZERO}
    # Some exporters write a placeholder that is no unit vector.
    if not shader.is_connected("normal") and read("normal")[:2].any() and abs(values.dot(read("normal"), read("normal"))[0] - 1) < 0.01:
        shader.unsupported("materials", "a constant normal that leans is drawn upright")
    metalness = transmission = values.ZERO
    if shader.setting("useSpecularWorkflow", 0):
        surface |= {"schlick_specular": values.ONE, "specular_color": read("specularColor")}
    else:
        metalness = read("metallic")

    opacity = read("opacity")
    if (threshold := shader.constant("opacityThreshold", 0)[0]) > 0:
        surface["alpha"] = apply("at_least", opacity, threshold)
    elif is_node(opacity) or shader.setting("opacityMode") in PRESENCE or shader.is_from_blender:
        surface["alpha"] = opacity
    elif not is_constant(opacity, 1):
        # Only the share that is no metal can be glass.
        metalness = multiply(metalness, opacity)
        transmission = values.divide(subtract(1, opacity), subtract(1, metalness))
    return surface | colored(read("diffuseColor"), read("diffuseColor"), values.ONE, metalness, transmission)


def open_pbr_surface(shader: Shader) -> Surface:
    return OpenPbr(shader).parameters()


def standard_surface(shader: Shader) -> Surface:
    return StandardSurface(shader).parameters()


def unlit_surface(shader):
    """Its transmission is a pane that reflects nothing."""
    through = shader.input("transmission", 0)
    emission = multiply(shader.input("emission", 1), shader.input("emission_color", 1))
    surface = {"base_color": values.ZERO, "emission": emission, "alpha": shader.input("opacity", 1)}
    if is_constant(through, 0):
        shader.pass_over("transmission_color")
        return surface
    pane = {"transmission_weight": values.ONE, "thin_walled": values.ONE, "ior": values.ONE, "roughness": values.ZERO}
    return surface | pane | {"base_color": multiply(through, shader.input("transmission_color", 1))}


def surface_within(shader):
    """The shader itself if Ferry knows it, or else the surface that its definition ends in, or None."""
    found = shader.unwrapped(lambda node: node.category in SURFACES)
    return found if found and found.category in SURFACES else None


def read_surface(shader):
    if not (known := surface_within(shader)):
        raise Unreadable(shader)
    with shader.network.visiting():
        return SURFACES[known.category](known)


def front_of(material):
    """Of a material that a graph ends in, as Lama's does."""
    front, back = map(material.node_before, ("surfaceshader", "backsurfaceshader"))
    if not front:
        raise Unreadable(material)
    if back and (back.category != "surface" or back.is_connected("bsdf") or back.is_connected("edf")):
        material.unsupported("materials", "a material's second surface, for the back, is left out")
    return read_surface(front)


def mix_of_surfaces(shader, back="bg", front="fg", default=0):
    def read(name):
        node = shader.node_before(name)
        return read_surface(node) if node else {"base_color": values.ZERO}

    weight = values.clamp(shader.input("mix", default))
    if is_constant(weight, 0) or is_constant(weight, 1):
        shader.pass_over(back, front)
        return read(front if weight[0] else back)
    return mixed_surfaces(shader, read(back), read(front), weight)


def displacement_of(shader):
    """The height that a material's displacement shader gives, or None."""
    if shader.category == PREVIEW:
        shader.pass_over(*PREVIEW_DEFAULTS)  # Another shader may give the surface.
        return shader.input("displacement", 0)
    shader = shader.unwrapped(lambda node: node.category in (*SURFACES, "displacement")) or shader
    if shader.category == "mix" and "displacementshader" in shader.types:
        with shader.network.visiting():
            heights = [node and displacement_of(node) for node in map(shader.node_before, ("bg", "fg"))]
        return values.mix(*(0 if height is None else height for height in heights), shader.input("mix", 0))
    if shader.category in SURFACES:
        return None
    # Arnold's exporters end a height with a range. Anything else may be a vector.
    if shader.category == "arnold:range" and values.is_one_number(height := shader.network.evaluate(Link(shader, "out"))):
        return height
    if shader.category != "displacement":
        shader.unsupported(shader.kind_of_refusal, f"{shader.description} is left out of the displacement")
        return None
    if is_constant(scale := shader.input("scale", 1), 0):
        shader.pass_over("displacement")
        return None
    height = multiply(shader.input("displacement", 0), scale)
    if shader.width("displacement", 1) == 1 or is_constant(height, 0):
        return height
    shader.unsupported("geometry", "displacement by a vector is left out")
    return None


SURFACES = {
    PREVIEW: preview_surface,
    "surface": closure_surface,
    "mix": mix_of_surfaces,
    "arnold:mix_shader": lambda shader: mix_of_surfaces(shader, "shader1", "shader2", 0.5),
    "surfacematerial": front_of,
    "surface_unlit": unlit_surface,
    "gltf_pbr": gltf_surface,
    **dict.fromkeys(("open_pbr_surface", "arnold:openpbr_surface"), open_pbr_surface),
    **dict.fromkeys(("standard_surface", "arnold:standard_surface"), standard_surface),
    **arnold.SURFACES,
    **maya.SURFACES,
    **renderers_hair.SURFACES,
}
