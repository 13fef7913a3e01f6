"""The whole translation: the scene's records first, and then its shots."""

import copy
import json
import pathlib

from pxr import Usd, Work

from composition.earlier_assets import resolve_earlier_assets
from composition.hidden import loading_each_payload
from composition.stage import Stage
from composition.traversal import Traversal
from context import Context
from controls.unread import refuse_what_waited
from prototypes import SceneWriter
from sharing.crew import read_world
from sharing.keys import UnitKeys
from sharing.memos import Memos
from sharing.scribe import Scribe
from shot.baked_layers import layers_to_bake, report_empty_layers
from shot.camera import Framing
from shot.early_shutter import EarlyShutter
from shot.lasting_names import give_lasting_names
from shot.lights import place_lights
from shot.linking import ObjectLists
from shot.namesakes import Namesakes
from shot.passes import Pass, chosen_passes, refuse_together
from shot.roster import Roster
from shot.visibility import object_settings
from stream import blaming
from world import World


def _memos_for(context: Context, keys: UnitKeys) -> Memos | None:
    """It also gives the stream its scribe."""
    if not (scratch := context.request.scratch):
        return None
    wanted = set(pathlib.Path(scratch, "wanted").read_text().split()) if context.request.fetches else None
    context.stream.scribe = Scribe(context, keys, wanted)
    return Memos(context, keys, context.stream.scribe, wanted)


def _prepare_library() -> None:
    Work.SetConcurrencyLimit(1)  # A process that has threads cannot safely fork.
    # These test a prim before each call on it, which takes longer than most calls do. The library tests it again.
    del Usd.Object.__getattribute__, Usd.SchemaBase.__getattribute__


def translate(request, stream):
    _prepare_library()
    stage = Stage(request, stream)
    context = Context(stage, stream, request)
    passes = chosen_passes(context)
    settings = passes[0].settings
    context.renders_in_acescg = settings.shot_keys.get("color_space") == "acescg"
    context.layers = layers_to_bake([*request.layers, *(source for one in passes for source in one.settings.layers_to_bake)])
    framing = Framing(context, request.camera, settings.purposes)
    context.shutter = EarlyShutter(context, settings)
    context.before_naming = Namesakes(context, settings)

    traversal = Traversal(context, settings.purposes)
    writer = SceneWriter(context, traversal, settings.binding_purposes)
    keys = UnitKeys(context, [sorted(settings.purposes), settings.binding_purposes, context.renders_in_acescg, *context.layers])
    world = World(context, traversal, writer, framing, Roster(context, settings), keys, _memos_for(context, keys))
    read_world(world)
    if request.fetches:
        stream.write("shot")
        return
    _write_shots(world, passes)


def _write_shots(world: World, passes: list[Pass]) -> None:
    """One for each pass, once the world has been read."""
    context, stage, writer = world.context, world.context.stage, world.writer
    with blaming("its render settings"):
        final = {early: early.or_those_at(next(iter(world.settings_met), None)) for early in dict.fromkeys(one.settings for one in passes)}
    framings = {settings: copy.copy(world.framing) for settings in final.values()}
    for one in passes:
        one.settings = final[one.settings]
    for settings, framing in framings.items():
        settings.warn_of_others(world.settings_met)
        framing.choose(settings)
    lights, files, light_shapes = place_lights(context, writer.world.lights, writer.objects)
    shots = {}
    for settings, framing in framings.items():
        settings.warn_of_empty_groups(lights)
        shots[settings] = settings.shot_keys | framing.shot_keys()
    report_empty_layers(context)
    materials = list(context.findings.overrides.values())
    objects = object_settings(context, {name: one.visibility for name, one in writer.objects.items()})
    with blaming("its render settings"):
        for settings in framings:
            settings.check_controls()
    stage.report_complaints("/")
    stage.check_files()
    if stage.is_animated or not writer.world.lights:
        world.roster.add_hidden()
        give_lasting_names(context, passes[0].settings, lights, world.roster.unseen_holders)
    stage.variants.check_all_were_found(loading_each_payload(stage))
    for settings, framing in framings.items():
        if framing.reconsider(world.roster.cameras):
            shots[settings] |= framing.shot_keys()
    shutter = framings[passes[0].settings].shutter()
    context.shutter.confirm(shutter)
    for other in passes[1:]:
        if (stage.is_animated or context.findings.uses_shutter) and framings[other.settings].shutter() != shutter:
            refuse_together(passes[0], other, "shutter")
    is_defocused = any(shot["camera"].get("lens_radius") for shot in shots.values())
    refuse_what_waited(context, is_defocused, {light["name"] for light in lights})
    lists = ObjectLists(context, writer.objects) if context.request.passes else None

    def fields_of(one: Pass) -> dict[str, object]:
        settings, framing = one.settings, framings[one.settings]
        with blaming(f"the pass {one.name}"):
            own, shapes = one.narrow(lights, light_shapes, lists)
        shot = shots[settings] | own | {"materials": materials, "objects": own["objects"] + objects}
        has_lighting = context.findings.has_lighting or bool(writer.world.lights)
        has_lighting |= context.findings.has_lamp and stage.is_animated and framing.has_camera
        return {
            "shot": json.dumps(shot | (framing.shutter_keys() if stage.is_animated else {})),
            "light_shapes": shapes,
            "light_paths": settings.light_paths,
            "products": settings.product_names(),
            "renames_a_deep_product": settings.renames_a_deep_product(),
            "has_camera": framing.has_camera,
            "is_dark_on_purpose": has_lighting or "default" not in settings.purposes,
        }

    first, *later = map(fields_of, passes)
    if context.request.has_earlier_questions:
        resolve_earlier_assets()
    stage.check_files()  # Hidden prims and expressions may have loaded payloads.
    counts = {"units": world.memos.units, "units_read": world.memos.units - world.memos.replayed} if world.memos else {}
    context.stream.write("shot", **first, later_passes=later, files=files, layers=context.layers, is_animated=stage.is_animated, **counts)
