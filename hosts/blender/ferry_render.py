"""A render engine for Blender. It exports the frame as USD, and has `ferry` render that on a farm. See docs/hosts.md."""

import concurrent.futures
import contextlib
import functools
import json
import math
import os
import pathlib
import queue
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import bpy
import numpy

bl_info = {"name": "Ferry", "description": "Render on a Ferry farm", "blender": (4, 5, 0), "category": "Render"}

ENGINE = "FERRY"
POLL_SECONDS = 0.1
PREVIEW_SECONDS = 2
WANTS_PREVIEWS = not bpy.app.background
# Blender's own panels for these engines also suit Ferry, if they are of these tabs.
LIKE_ENGINES = {"BLENDER_RENDER", "BLENDER_EEVEE_NEXT"}
OWN_TAB = "render"
DEFAULT_COLOR = (0.8, 0.8, 0.8)  # Blender's, for a surface with no material.
RAYS = ("camera", "diffuse", "glossy", "transmission", "volume_scatter", "shadow")
EXPORTED_WORLD_NODES = {"OUTPUT_WORLD", "BACKGROUND", "TEX_ENVIRONMENT", "MAPPING", "TEX_COORD", "REROUTE"}
# The exporter only looks for those nodes. It takes a world to be this chain, which may lack its Mapping.
WORLD_CHAIN = {("TEX_COORD", "MAPPING"), ("MAPPING", "TEX_ENVIRONMENT"), ("TEX_COORD", "TEX_ENVIRONMENT"), ("TEX_ENVIRONMENT", "BACKGROUND"), ("BACKGROUND", "OUTPUT_WORLD")}
# What Blender 4.5 writes as MaterialX with its meaning kept. journal/blender-add-on.md says how that was found.
EXPORTED_NODES = {
    *("BSDF_DIFFUSE", "BSDF_GLASS", "BSDF_GLOSSY", "BSDF_METALLIC", "BSDF_PRINCIPLED", "BSDF_REFRACTION", "BSDF_SHEEN", "BSDF_TRANSLUCENT"),
    *("BSDF_TRANSPARENT", "EMISSION", "SUBSURFACE_SCATTERING", "ADD_SHADER", "MIX_SHADER"),
    *("RGB", "VALUE", "TEX_IMAGE", "TEX_COORD", "UVMAP", "NEW_GEOMETRY", "NORMAL", "NORMAL_MAP"),
    *("BLACKBODY", "BRIGHTCONTRAST", "COMBINE_COLOR", "GAMMA", "HUE_SAT", "INVERT", "MIX", "RGBTOBW", "SEPARATE_COLOR"),
    *("CLAMP", "COMBXYZ", "MAPPING", "MAP_RANGE", "MATH", "SEPXYZ", "VECTOR_ROTATE", "VECT_MATH"),
}
# Of these nodes, it writes only some outputs, or loses some choices of their settings.
EXPORTED_OUTPUTS = {"TEX_COORD": {"UV", "Object", "Normal"}, "NEW_GEOMETRY": {"Position", "Normal"}}
LOST_CHOICES = {
    "MATH": {"operation": {"COMPARE", "SMOOTH_MAX", "ARCTANGENT"}},
    "VECT_MATH": {"operation": {"REFLECT", "REFRACT", "POWER", "SIGN"}},
    "VECTOR_ROTATE": {"rotation_type": {"AXIS_ANGLE", "X_AXIS", "Y_AXIS", "EULER_XYZ"}},
    "MAP_RANGE": {"interpolation_type": {"SMOOTHERSTEP"}},
    "COMBINE_COLOR": {"mode": {"HSL"}},
    "SEPARATE_COLOR": {"mode": {"HSL"}},
    "TEX_IMAGE": {"projection": {"BOX", "SPHERE", "TUBE"}, "interpolation": {"Cubic", "Smart"}},
    "TEX_ENVIRONMENT": {"projection": {"MIRROR_BALL"}, "interpolation": {"Closest", "Cubic", "Smart"}},
    "NORMAL_MAP": {"space": {"OBJECT", "WORLD", "BLENDER_OBJECT", "BLENDER_WORLD"}},
    "BSDF_SHEEN": {"distribution": {"ASHIKHMIN"}},
    "SUBSURFACE_SCATTERING": {"falloff": {"BURLEY", "RANDOM_WALK_SKIN"}},
}
# Every rough surface becomes Blender's fullest GGX.
EXPORTED_DISTRIBUTIONS = {"BSDF_REFRACTION": "GGX"} | dict.fromkeys(("BSDF_GLASS", "BSDF_GLOSSY", "BSDF_METALLIC", "BSDF_PRINCIPLED"), "MULTI_GGX")
EXPORTED_COLOR_SPACES = {"sRGB", "Non-Color", "Linear Rec.709"}
LINEAR_FORMATS = {"OPEN_EXR", "OPEN_EXR_MULTILAYER", "HDR"}
PLAIN_TEXTURE_MAPPING = {"translation": (0, 0, 0), "rotation": (0, 0, 0), "scale": (1, 1, 1), "mapping_x": ("X",), "mapping_y": ("Y",), "mapping_z": ("Z",)}
# The exporter writes these whether or not a view layer includes them.
LAYER_FILTERS = {"use_sky": "environment", "use_solid": "surfaces", "use_strand": "curves", "use_volumes": "volumes"}

# Only the main thread may export, and a window renders on another.
_errands: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()


class Stopped(Exception):
    """The artist has stopped the render."""


class FerryPreferences(bpy.types.AddonPreferences):  # type: ignore[misc]
    bl_idname = __name__

    __annotations__ = {
        "program": bpy.props.StringProperty(name="Program", subtype="FILE_PATH", description="The path of ferry, if not FERRY or on the PATH"),
        "farm": bpy.props.StringProperty(name="Farm", subtype="FILE_PATH", description="The farm's file, if not FERRY_FARM"),
    }

    def draw(self, _: Any) -> None:
        self.layout.prop(self, "program")
        self.layout.prop(self, "farm")


class FerrySettings(bpy.types.PropertyGroup):  # type: ignore[misc]
    """A .blend file may be a stranger's, so none of these can name a program, a farm or a file."""

    __annotations__ = {
        "samples": bpy.props.IntProperty(name="Samples", default=64, min=1, max=65536),
        "bounces": bpy.props.IntProperty(name="Bounces", default=8, min=0, max=255),
        "allow": bpy.props.StringProperty(name="Allow", description="Kinds to go on without, with commas between, as a refusal names them"),
    }


class FERRY_PT_settings(bpy.types.Panel):  # type: ignore[misc]
    bl_label = "Ferry"
    bl_space_type, bl_region_type, bl_context = "PROPERTIES", "WINDOW", OWN_TAB

    @classmethod
    def poll(cls, context: Any) -> bool:
        return bool(context.engine == ENGINE)

    def draw(self, context: Any) -> None:
        self.layout.use_property_split = True
        for name in FerrySettings.__annotations__:
            self.layout.prop(context.scene.ferry, name)
        self.layout.prop(context.scene.render, "film_transparent")


class FerryEngine(bpy.types.RenderEngine):  # type: ignore[misc]
    bl_idname, bl_label = ENGINE, "Ferry"
    bl_use_shading_nodes_custom = False
    bl_use_eevee_viewport = True
    bl_use_postprocess = True

    def render(self, depsgraph: Any) -> None:
        self._is_opaque = not depsgraph.scene.render.film_transparent
        try:
            with tempfile.TemporaryDirectory(prefix="ferry-") as folder:
                job = self._submit(depsgraph, pathlib.Path(folder))
                self._follow(job, pathlib.Path(folder))
        except Stopped:
            pass
        except (OSError, RuntimeError) as error:
            self.error_set(str(error))
            self.report({"ERROR"}, str(error))

    def _submit(self, depsgraph: Any, folder: pathlib.Path) -> str:
        scene = depsgraph.scene
        kinds = scene.ferry.allow.replace(",", " ").split()
        for kind, omission in _omissions_of(depsgraph):
            if kind not in kinds and "all" not in kinds:
                raise RuntimeError(f"Blender does not export {omission}. To render without it, allow {kind}")
            self.report({"WARNING"}, f"Ferry does not show {omission}")
        (folder / "shot.json").write_text(json.dumps(self._shot_of(depsgraph)))
        self.update_stats("", "Exporting")
        stage = folder / f"{bpy.path.clean_name(bpy.path.display_name_from_filepath(bpy.data.filepath) or 'untitled')}.usdc"
        self._on_main_thread(functools.partial(_export, scene, depsgraph.view_layer, stage))
        self.update_stats("", "Sending to the farm")
        allowed = [f"--allow={','.join(kinds)}"] if kinds else []
        done = self._run("submit", stage, "--shot", folder / "shot.json", *allowed, "--detach")
        for line in done.stderr.splitlines():
            if line.startswith("warning: "):
                self.report({"WARNING"}, line.removeprefix("warning: "))
        return done.stdout.strip()

    def _shot_of(self, depsgraph: Any) -> dict[str, Any]:
        scene = depsgraph.scene_eval
        settings = scene.render
        width, height = self.resolution_x, self.resolution_y
        shot = {"resolution": [width, height], "spp": scene.ferry.samples, "bounces": scene.ferry.bounces, "transparent_sky": settings.film_transparent}
        shot["camera"] = _camera_of(scene) | {"pixel_aspect": settings.pixel_aspect_x / settings.pixel_aspect_y}
        if cycles := getattr(scene, "cycles", None):
            shot["camera"]["exposure"] = cycles.film_exposure
        if not _has_sky(scene.world) and all(thing.type != "LIGHT" for thing in _things_in(depsgraph)):
            shot["lights"] = []  # Ferry would otherwise light it by itself.
        if settings.use_border:
            shares = numpy.array([settings.border_min_x, settings.border_min_y, settings.border_max_x, settings.border_max_y], numpy.float32)
            left, bottom, right, top = map(int, shares * numpy.array([width, height] * 2, numpy.float32))  # As Blender rounds them.
            shot["crop"] = [left, height - top, right, height - bottom]
        return shot

    def _follow(self, job: str, folder: pathlib.Path) -> None:
        preview_at = time.monotonic() + PREVIEW_SECONDS

        def show_progress() -> None:
            nonlocal preview_at
            if not WANTS_PREVIEWS or time.monotonic() < preview_at:
                return
            try:
                status = json.loads(self._run("status", job, "--json").stdout)
                self.update_progress(status["progress"])
                self.update_stats("", f"Job {job} is {status['state']}. {status['reason']}")
                self._run("preview", job, "-o", folder / "preview.exr")
                self._show(folder / "preview.exr")
            except RuntimeError:
                pass  # There may be no preview yet, and the wait tells of any real trouble.
            preview_at = time.monotonic() + PREVIEW_SECONDS

        self.update_stats("", f"Job {job}")
        try:
            self._run("wait", job, "-o", folder / "frame.exr", meanwhile=show_progress)
        except Stopped:
            threading.Thread(target=subprocess.run, args=(_command("cancel", job),)).start()
            raise
        self._show(folder / "frame.exr")

    def _show(self, file: pathlib.Path) -> None:
        import OpenImageIO

        image = OpenImageIO.ImageInput.open(str(file))
        channels = [image.spec().channelindex(name) for name in "RGBA"]
        pixels = image.read_image(OpenImageIO.FLOAT)[::-1, :, channels]
        if self._is_opaque:
            pixels[..., 3] = 1
        image.close()
        result = self.begin_result(0, 0, pixels.shape[1], pixels.shape[0])
        result.layers[0].passes["Combined"].rect.foreach_set(numpy.ascontiguousarray(pixels).ravel())
        self.end_result(result)

    def _run(self, *words: object, meanwhile: Callable[[], None] = lambda: None) -> subprocess.CompletedProcess[str]:
        """Raises RuntimeError with what `ferry` said if it fails."""
        with subprocess.Popen(_command(*words), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, errors="replace") as process:
            try:
                while True:
                    try:
                        output, said = process.communicate(timeout=POLL_SECONDS)
                        break
                    except subprocess.TimeoutExpired:
                        self._stop_if_asked()
                        meanwhile()
            finally:
                process.terminate()
        if process.returncode != 0:
            raise RuntimeError(said[max(said.find("ferry: "), 0) :].strip() or f"ferry {words[0]} has failed")
        return subprocess.CompletedProcess(process.args, 0, output, said)

    def _stop_if_asked(self) -> None:
        if self.test_break():
            raise Stopped

    def _on_main_thread(self, work: Callable[[], None]) -> None:
        if threading.current_thread() is threading.main_thread():
            return work()
        done: concurrent.futures.Future[None] = concurrent.futures.Future()

        def errand() -> None:
            if done.set_running_or_notify_cancel():
                try:
                    work()
                    done.set_result(None)
                except Exception as error:  # noqa: BLE001
                    done.set_exception(error)

        _errands.put(errand)
        while not concurrent.futures.wait([done], POLL_SECONDS).done:
            if self.test_break() and done.cancel():
                raise Stopped
        return done.result()


def run_errands() -> float:
    while not _errands.empty():
        _errands.get()()
    return POLL_SECONDS


def _command(*words: object) -> list[str]:
    chosen = bpy.context.preferences.addons[__name__].preferences
    farm = ["--farm", bpy.path.abspath(chosen.farm)] if chosen.farm else []
    return [bpy.path.abspath(chosen.program) or os.environ.get("FERRY", "ferry"), *map(str, words), *farm]


def _export(scene: Any, view_layer: Any, stage: pathlib.Path) -> None:
    has_unsaved_images = any(image.users and (image.source == "GENERATED" or image.is_dirty) for image in bpy.data.images)
    with bpy.context.temp_override(scene=scene, view_layer=view_layer), _muted_nodes_bypassed():
        scene.frame_set(scene.frame_current, subframe=scene.frame_subframe)  # The exporter plays no animation itself.
        outcome = bpy.ops.wm.usd_export(
            filepath=str(stage),
            generate_materialx_network=True,
            export_hair=True,
            use_instancing=True,
            export_subdivision="TESSELLATE",
            export_cameras=False,
            export_textures_mode="NEW" if has_unsaved_images else "PRESERVE",
            relative_paths=False,
        )
    if outcome != {"FINISHED"} or not stage.exists():
        raise RuntimeError("Blender could not export the scene as USD")
    _correct_export(stage)


@contextlib.contextmanager
def _muted_nodes_bypassed() -> Iterator[None]:
    """The exporter takes no notice of what is muted, so meanwhile links go around each such node, and each such link is cut."""

    def restore(tree: Any, output: Any, reader: Any, is_muted: bool) -> None:
        tree.links.new(output, reader).is_muted = is_muted

    owners = (*bpy.data.materials, *bpy.data.worlds)
    trees = [owner.node_tree for owner in owners if owner.node_tree] + [group for group in bpy.data.node_groups if group.type == "SHADER"]
    links = (link for tree in trees for link in tree.links if link.is_valid and (link.from_node.mute or link.is_muted))
    detours = [(link.id_data, link.from_socket, link.to_socket, link.is_muted, _source_of(link.to_socket), _gives_zero(link)) for link in links]
    with contextlib.ExitStack() as undo:
        for tree, muted, reader, is_muted, source, gives_zero in detours:
            if gives_zero:
                zero = tree.nodes.new("ShaderNodeValue")
                undo.callback(tree.nodes.remove, zero)
                source = zero.outputs[0]
                source.default_value = 0
            undo.callback(restore, tree, muted, reader, is_muted)
            if source:
                tree.links.new(source, reader)
            else:
                tree.links.remove(reader.links[0])
        yield


def _correct_export(file: pathlib.Path) -> None:
    """All that has no material inherits the default colour. Cycles ignores a lamp's influences, so they go. So does the instance that
    stands for a curve's surface, which refers to its own parent."""
    from pxr import Sdf

    layer = Sdf.Layer.FindOrOpen(str(file))
    for root in layer.rootPrims:
        Sdf.AttributeSpec(root, "primvars:displayColor", Sdf.ValueTypeNames.Color3fArray).default = [DEFAULT_COLOR]
    waiting = list(layer.rootPrims)
    while waiting:
        prim = waiting.pop()
        if any(not arc.assetPath and prim.path.HasPrefix(arc.primPath) for arc in prim.referenceList.prependedItems):
            del prim.nameParent.nameChildren[prim.name]
            continue
        waiting += prim.nameChildren
        if prim.typeName.endswith("Light"):
            for influence in filter(None, map(prim.attributes.get, ("inputs:diffuse", "inputs:specular"))):
                prim.RemoveProperty(influence)
    layer.Save()


def _camera_of(scene: Any) -> dict[str, Any]:
    """As a shot has it. The exporter would leave out a camera that is orthographic or hidden."""
    lens, to_world = scene.camera.data, scene.camera.matrix_world
    if lens.type not in ("PERSP", "ORTHO"):
        raise RuntimeError(f"Ferry has only perspective and orthographic cameras, and {scene.camera.name} is neither")
    _, up, back = (to_world.col[axis].xyz.normalized() for axis in range(3))
    top_right, _, bottom_left, _ = lens.view_frame(scene=scene)
    height, middle = top_right.y - bottom_left.y, (top_right + bottom_left) / 2
    keys = {
        "position": list(to_world.translation),
        "look_at": [place - step for place, step in zip(to_world.translation, back, strict=True)],
        "up": list(up),
        "mirrored": to_world.is_negative,
        "fov_axis": "vertical",
        "shift": [middle.x / height, middle.y / height],
        "near_clip": lens.clip_start,
        "far_clip": lens.clip_end,
    }
    if lens.type == "ORTHO":
        return keys | {"orthographic_height": height}
    keys["fov"] = math.degrees(2 * math.atan(height / 2 / -middle.z))
    if lens.dof.use_dof:
        target = lens.dof.focus_object
        bone = target and target.pose and target.pose.bones.get(lens.dof.focus_subtarget)
        place = target and (target.matrix_world @ bone.matrix if bone else target.matrix_world).translation
        distance = abs(back.dot(to_world.translation - place)) if target else lens.dof.focus_distance
        keys |= {"focus_distance": max(distance, 1e-5), "lens_radius": lens.lens / 1000 / (2 * lens.dof.aperture_fstop)}
    return keys


def _omissions_of(depsgraph: Any) -> Iterator[tuple[str, str]]:
    """What would be missing from the picture without a word, each with the kind that allows that."""
    scene, layer = depsgraph.scene, depsgraph.view_layer
    cycles, lens = getattr(scene, "cycles", None), scene.camera.data
    blur = lens.dof.use_dof and lens.type
    settings = (
        (scene.render.use_motion_blur, "motion", "motion blur"),
        (layer.material_override, "materials", "the view layer's material override"),
        (layer.world_override, "lights", "the view layer's world override"),
        *((not getattr(layer, key), "visibility", f"the view layer's leaving out of {what}") for key, what in LAYER_FILTERS.items()),
        (scene.render.film_transparent and cycles and cycles.film_transparent_glass, "visibility", "the film's transparent glass"),
        (cycles and cycles.sample_clamp_direct > 0, "lights", "Cycles' clamp on direct light"),
        (blur == "PERSP" and (lens.dof.aperture_blades >= 3 or lens.dof.aperture_ratio != 1), "camera", f"the blades or the ratio of the aperture of {scene.camera.name}"),
        (blur == "ORTHO", "camera", f"the depth of field of {scene.camera.name}, which is orthographic"),
    )
    yield from ((kind, what) for is_set, kind, what in settings if is_set)
    curves = (one.parent for one in depsgraph.object_instances if one.parent and one.parent.type == "CURVE" and one.object.original == one.parent.original)
    yield from (("geometry", f"the surface of the curve {name}, unless it is converted to a mesh") for name in dict.fromkeys(curve.name for curve in curves))
    for thing in _things_in(depsgraph):
        if thing.light_linking.receiver_collection or thing.light_linking.blocker_collection:
            yield "lights", f"the links of {thing.name}"
        if thing.type == "LIGHT":
            yield from (("lights", f"the {what} of {thing.name}") for what in _omissions_of_lamp(thing))
        elif _is_set_apart(thing, layer):
            yield "visibility", f"the ray visibility, holdout or shadow catching of {thing.name}"
    for material, uv_maps in _materials_in(depsgraph).items():
        yield from ((kind, f"the {what} the material {material.name}") for kind, what in dict.fromkeys(_omissions_of_material(material, uv_maps)))
    yield from (("lights", what) for what in _omissions_of_world(scene.world))


def _omissions_of_world(world: Any) -> Iterator[str]:
    links = [link for link in _links_of(world) if not link.to_node.mute]
    yield from (f"the zero that the world's muted node {link.from_node.name} gives" for link in links if _gives_zero(link))
    for output in dict.fromkeys(filter(None, (_source_of(link.to_socket) for link in links))):
        yield from (f"the world's {what}" for what in _omissions_of_sky(output))
    for link in links:
        source, reader = next(_outputs_feeding(link.to_socket), None), link.to_node
        pair = (source.node.type if source else "", reader.type)
        if source and set(pair) <= EXPORTED_WORLD_NODES - {"REROUTE"} and (pair not in WORLD_CHAIN or link.to_socket != reader.inputs[0]):
            yield f"the world's link from {source.node.name} to the {link.to_socket.name} of {reader.name}"
    if links and world.node_tree.get_output_node("CYCLES") != world.node_tree.get_output_node("ALL"):
        yield "the world's output for Cycles alone"
    if (seen := getattr(world, "cycles_visibility", None)) and not all(getattr(seen, ray, True) for ray in (*RAYS, "scatter")):
        yield "the world's ray visibility"


def _materials_in(depsgraph: Any) -> dict[Any, set[str]]:
    """Each has the names of the UV maps that its meshes render with."""
    materials: dict[Any, set[str]] = {}
    for thing in (one.object for one in depsgraph.object_instances if one.object.type != "VOLUME"):
        for material in (slot.material.original for slot in thing.material_slots if slot.material):
            materials.setdefault(material, set()).update(uv.name for uv in getattr(thing.data, "uv_layers", ()) if uv.active_render)
    return materials


def _has_sky(world: Any) -> bool:
    if not (world and world.use_nodes and world.node_tree):
        return bool(world)
    return any(link.to_node.type == "OUTPUT_WORLD" and _source_of(link.to_socket) for link in world.node_tree.links)


def _omissions_of_sky(output: Any) -> Iterator[str]:
    """Of a Mapping the exporter takes only the rotation."""
    node = output.node
    if node.type not in EXPORTED_WORLD_NODES:
        yield f"node {node.name}"
    elif node.type == "TEX_COORD" and output.name != "Generated":
        yield f"output {output.name} of the node {node.name}"
    elif node.type == "MAPPING":
        moves = node.vector_type == "POINT" and any(node.inputs["Location"].default_value)  # A vector has no such input.
        if node.vector_type == "TEXTURE" or moves or tuple(node.inputs["Scale"].default_value) != (1, 1, 1):
            yield f"type, location or scale of the node {node.name}"
        elif not _source_of(node.inputs["Vector"]):
            yield f"fixed vector of the node {node.name}"
    else:
        yield from (f"{setting} of the node {node.name}" for setting in _lost_settings_of(output, set(), []))


def _omissions_of_material(material: Any, uv_maps: set[str]) -> Iterator[tuple[str, str]]:
    end = material.node_tree.get_output_node("CYCLES") if _links_of(material) else None
    if not end:
        return
    if end != material.node_tree.get_output_node("ALL"):
        yield "materials", "output for Cycles alone of"
    for kind, name in (("volumes", "Volume"), ("materials", "Displacement")):
        if any(_outputs_feeding(end.inputs[name])):
            yield kind, f"{name.lower()} of"
    used = list(_outputs_feeding(end.inputs["Surface"]))
    for output in used:
        node = output.node
        if node.type == "HOLDOUT":
            yield "visibility", "holdout in"
        elif node.type not in EXPORTED_NODES:
            yield "materials", f"node {node.name} in"
        elif output.name not in EXPORTED_OUTPUTS.get(node.type, {output.name}):
            yield "materials", f"output {output.name} of the node {node.name} in"
        else:
            yield from (("materials", f"{setting} of the node {node.name} in") for setting in _lost_settings_of(output, uv_maps, used))


def _lost_settings_of(output: Any, uv_maps: set[str], used: list[Any]) -> Iterator[str]:
    """Those that change this output, in a node that is exported. `used` has all the outputs that feed the surface."""
    node = output.node
    yield from (f"choice {getattr(node, key)}" for key, lost in LOST_CHOICES.get(node.type, {}).items() if getattr(node, key) in lost)
    if node.type in EXPORTED_DISTRIBUTIONS:
        yield from (f"choice {choice}" for choice in _lost_choices_of_bsdf(node))
    elif node.type in ("TEX_IMAGE", "TEX_ENVIRONMENT"):
        yield from _lost_settings_of_image(output, used)
    elif node.type == "MIX" and node.data_type == "RGBA" and node.blend_type != "MIX":
        yield f"choice {node.blend_type}"
    elif node.type == "MAP_RANGE" and node.clamp and _may_fall(node):
        yield "clamp of a falling range"
    elif node.type == "NORMAL_MAP" and node.uv_map and uv_maps - {node.uv_map}:
        yield f"UV map {node.uv_map}"
    elif node.type in ("UVMAP", "TEX_COORD") and output.name == "UV" and node.from_instancer:
        yield "choice From Instancer"
    elif node.type == "TEX_COORD" and output.name == "Object" and node.object:
        yield f"object {node.object.name}"


def _lost_choices_of_bsdf(node: Any) -> Iterator[str]:
    def uses(name: str) -> bool:
        return bool(_source_of(node.inputs[name]) or node.inputs[name].default_value > 0)

    is_principled = node.type == "BSDF_PRINCIPLED"
    if node.distribution != EXPORTED_DISTRIBUTIONS[node.type] and uses("Roughness") and (not is_principled or uses("Metallic") or uses("Transmission Weight")):
        yield node.distribution
    if is_principled and node.subsurface_method != "RANDOM_WALK" and uses("Subsurface Weight"):
        yield node.subsurface_method


def _lost_settings_of_image(output: Any, used: list[Any]) -> Iterator[str]:
    node, image = output.node, output.node.image
    if any(tuple(getattr(node.texture_mapping, key)) != plain for key, plain in PLAIN_TEXTURE_MAPPING.items()):
        yield "texture mapping"
    if not image:
        return
    if image.source in ("SEQUENCE", "MOVIE"):
        yield f"frame of the {image.source.lower()}"
    space = image.colorspace_settings
    if output.name == "Alpha":
        if image.alpha_mode == "NONE" and _has_holes(image):
            yield "alpha mode None"
    elif _loses_its_color_space(node):
        yield f"colour space {space.name}"
    elif node.type == "TEX_IMAGE" and node.outputs["Alpha"] not in used and not space.is_data:
        # Cycles then multiplies the colour by the alpha, unless the file has done so.
        is_kept = image.alpha_mode in ("NONE", "CHANNEL_PACKED") or (image.alpha_mode == "PREMUL" and image.is_float)
        if not is_kept and _has_holes(image):
            yield "darkening by the unused alpha"


def _loses_its_color_space(node: Any) -> bool:
    """A file of linear light is never decoded. A sky's colour space is not written, so any other is always decoded."""
    image, space = node.image, node.image.colorspace_settings.name
    if space == "sRGB":
        return bool(image.is_float and image.file_format in LINEAR_FORMATS)
    return space not in EXPORTED_COLOR_SPACES or (node.type == "TEX_ENVIRONMENT" and (not image.is_float or image.file_format == "PNG"))


def _has_holes(image: Any) -> bool:
    if image.depth not in (16, 32, 64, 128) or image.channels != 4:
        return False
    pixels = numpy.empty(len(image.pixels), numpy.float32)
    image.pixels.foreach_get(pixels)
    return bool((pixels[3::4] < 1).any())


def _may_fall(map_range: Any) -> bool:
    """The exporter clamps as if To Min were the lesser."""
    start, end = (socket for socket in map_range.inputs if socket.enabled and socket.name in ("To Min", "To Max"))
    return bool(_source_of(start) or _source_of(end) or numpy.greater(start.default_value, end.default_value).any())


def _source_of(socket: Any) -> Any:
    """The output that an input reads, behind any muted nodes, or None."""
    link = next((link for link in socket.links if link.is_valid and not link.is_muted), None)
    if not link or not link.from_node.mute:
        return link and link.from_socket
    bypass = _bypass_to(link.from_socket)
    return bypass and _source_of(bypass)


def _bypass_to(output: Any) -> Any:
    """The input that a muted node passes to this output, or None."""
    return next((link.from_socket for link in output.node.internal_links if link.to_socket == output), None)


def _gives_zero(link: Any) -> bool:
    """If a muted node passes on an input that has no link, Cycles reads zero, and not the reader's own value."""
    is_bypassed = link.from_node.mute and not link.is_muted and _bypass_to(link.from_socket)
    return bool(is_bypassed and link.to_socket.type != "SHADER" and not _source_of(link.to_socket))


def _outputs_feeding(socket: Any) -> Iterator[Any]:
    """Each output on which an input depends. It looks through groups, reroutes and muted nodes, and gives none of theirs."""
    waiting: list[tuple[Any, tuple[Any, ...]]] = [(socket, ())]  # An input, and the group nodes that it is within.
    seen = set()
    while waiting:
        socket, groups = place = waiting.pop()
        if place in seen or not socket.enabled or not (output := _source_of(socket)):
            continue
        seen.add(place)
        node = output.node
        if node.type == "GROUP" and node.node_tree:
            ends = (end for end in node.node_tree.nodes if end.type == "GROUP_OUTPUT" and end.is_active_output)
            waiting += [(inner, (*groups, node)) for end in ends for inner in end.inputs if inner.identifier == output.identifier]
        elif node.type == "GROUP_INPUT" and groups:
            waiting += [(outer, groups[:-1]) for outer in groups[-1].inputs if outer.identifier == output.identifier]
        else:
            if node.type != "REROUTE":
                yield output
            waiting += [(earlier, groups) for earlier in node.inputs]


def _things_in(depsgraph: Any) -> list[Any]:
    """Each object that is drawn, by itself or in an instance, and each that makes instances."""
    shown = (thing for one in depsgraph.object_instances for thing in (one.object, one.parent) if thing)
    return list(dict.fromkeys(thing.original for thing in shown))


def _links_of(owner: Any) -> list[Any]:
    return list(owner.node_tree.links) if owner and owner.use_nodes and owner.node_tree else []


def _is_set_apart(thing: Any, view_layer: Any) -> bool:
    """A view layer may say so of a whole collection."""
    by_its_layer = thing.holdout_get(view_layer=view_layer) or thing.indirect_only_get(view_layer=view_layer)
    return bool(by_its_layer or thing.is_holdout or thing.is_shadow_catcher or not all(getattr(thing, f"visible_{ray}") for ray in RAYS))


def _omissions_of_lamp(thing: Any) -> Iterator[str]:
    lamp, scales = thing.data, [abs(scale) for scale in thing.matrix_world.to_scale()]
    end = lamp.node_tree.get_output_node("CYCLES") if lamp.use_nodes else None
    settings = {
        "ray visibility": not all(getattr(thing, f"visible_{ray}") for ray in RAYS if ray not in ("camera", "shadow")),
        "spread": getattr(lamp, "spread", math.pi) < math.pi - 1e-3,
        "uneven scale": lamp.type == "SPOT" and not math.isclose(min(scales), max(scales), rel_tol=1e-2),
        "muted or unconnected emission": lamp.use_nodes and not (end and _source_of(end.inputs["Surface"])),
        "lack of shadows": not lamp.use_shadow,
        "portal": lamp.type == "AREA" and getattr(getattr(lamp, "cycles", None), "is_portal", False),
    }
    yield from (what for what, is_set in settings.items() if is_set)
    for node in (link.from_node for link in _links_of(lamp)):
        if node.type != "EMISSION" or (*node.inputs["Color"].default_value[:3], node.inputs["Strength"].default_value) != (1, 1, 1, 1):
            yield f"node {node.name}"


def _panels() -> list[Any]:
    panels = (panel for panel in bpy.types.Panel.__subclasses__() if getattr(panel, "bl_context", OWN_TAB) != OWN_TAB)
    return [panel for panel in panels if not LIKE_ENGINES.isdisjoint(getattr(panel, "COMPAT_ENGINES", ()))]


CLASSES = (FerryPreferences, FerrySettings, FERRY_PT_settings, FerryEngine)


def register() -> None:
    bpy.utils.expose_bundled_modules()
    for kind in CLASSES:
        bpy.utils.register_class(kind)
    bpy.types.Scene.ferry = bpy.props.PointerProperty(type=FerrySettings)
    bpy.app.timers.register(run_errands, persistent=True)
    for panel in _panels():
        panel.COMPAT_ENGINES.add(ENGINE)


def unregister() -> None:
    for panel in _panels():
        panel.COMPAT_ENGINES.discard(ENGINE)
    bpy.app.timers.unregister(run_errands)
    del bpy.types.Scene.ferry
    for kind in reversed(CLASSES):
        bpy.utils.unregister_class(kind)
