"""The whole translation: the scene's records first, and then its shot."""

import json
import pathlib

from pxr import Usd, Work

from composition.stage import Stage
from composition.traversal import Traversal
from context import Context
from controls.unread import refuse_what_waited
from prototypes import SceneWriter
from sharing.crew import read_world
from sharing.keys import UnitKeys
from sharing.memos import Memos
from sharing.scribe import Scribe
from shot.camera import Framing
from shot.early_shutter import EarlyShutter
from shot.lasting_names import give_lasting_names
from shot.lights import place_lights
from shot.namesakes import Namesakes
from shot.roster import Roster
from shot.settings import RenderSettings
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
    with blaming("its render settings"):
        settings = RenderSettings(context)
    context.renders_in_acescg = settings.shot_keys.get("color_space") == "acescg"
    framing = Framing(context, request.camera, settings.purposes)
    context.shutter = EarlyShutter(context, settings)
    context.before_naming = Namesakes(context, settings)

    traversal = Traversal(context, settings.purposes)
    writer = SceneWriter(context, traversal, settings.binding_purposes)
    keys = UnitKeys(context, [sorted(settings.purposes), settings.binding_purposes, context.renders_in_acescg])
    world = World(context, traversal, writer, framing, Roster(context, settings), keys, _memos_for(context, keys))
    read_world(world)
    if request.fetches:
        stream.write("shot")
        return

    with blaming("its render settings"):
        settings = settings.or_those_at(next(iter(world.settings_met), None))
    settings.warn_of_others(world.settings_met)
    framing.choose(settings)
    lights, files, light_shapes = place_lights(context, writer.world.lights, writer.objects)
    settings.warn_of_empty_groups(lights)
    shot = (
        settings.shot_keys | framing.shot_keys() | {"lights": lights, "materials": list(context.findings.overrides.values())}
    )
    shot["objects"] = object_settings(context, {name: one.visibility for name, one in writer.objects.items()})
    with blaming("its render settings"):
        settings.check_controls()
    stage.report_complaints("/")
    stage.check_files()
    if stage.is_animated or not writer.world.lights:
        world.roster.add_hidden()
        give_lasting_names(context, settings, lights, world.roster.unseen_holders)
    has_lighting = context.findings.has_lighting or bool(writer.world.lights)
    stage.variants.check_all_were_found()
    if framing.reconsider(world.roster.cameras):
        shot |= framing.shot_keys()
    context.shutter.confirm(framing.shutter())
    refuse_what_waited(context, is_defocused=bool(shot["camera"].get("lens_radius")))
    if stage.is_animated:
        shot |= framing.shutter_keys()
    has_lighting |= context.findings.has_lamp and stage.is_animated and framing.has_camera
    stream.write(
        "shot",
        shot=json.dumps(shot),
        files=files,
        light_shapes=light_shapes,
        light_paths=settings.light_paths,
        has_camera=framing.has_camera,
        is_dark_on_purpose=has_lighting or "default" not in settings.purposes,
        is_animated=stage.is_animated,
        **({"units": world.memos.units, "units_read": world.memos.units - world.memos.replayed} if world.memos else {}),
    )
