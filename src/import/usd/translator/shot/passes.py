"""Render passes. Each is one shot of the scene, so all share one reading of the stage. See journal/render-passes.md."""

import re
from typing import Any, NamedTuple

from pxr import Sdf, Usd, UsdRender

from composition.prim_types import RENDER_SCOPE
from composition.stage import Stage
from composition.targets import load_targets
from context import Context
from controls.idle import SETTINGS
from controls.unread import refuse_own_controls
from shot.linking import Link, ObjectLists
from shot.settings import RenderSettings
from stream import StageError, blaming

Keys = dict[str, Any]

SHOT_LIGHTS = "lights"  # The name of the shapes of a shot's area lights, as an object.
AREA_LIGHTS = ("sphere", "disk", "rectangle", "mesh")
MOST_NAMES_IN_A_MESSAGE = 20


class Rule(NamedTuple):
    """What one collection of a pass does."""

    collection: str
    acts_on_members: bool  # If not, it acts on all else.
    key: str  # Of a shot's `objects`.
    value: bool


RULES = (
    Rule("prune", True, "visible", False),
    Rule("renderVisibility", False, "visible", False),
    Rule("cameraVisibility", False, "visible_to_camera", False),
    Rule("matte", True, "holdout", True),
)


class _Pruning(Link):
    """A prim that is pruned takes all that is under it along."""

    def includes(self, stage: Stage, path: Sdf.Path) -> bool:
        return any(Link.includes(self, stage, above) for above in path.GetPrefixes())


class Pass:
    """One with no prim stands for the stage as it is."""

    def __init__(self, context: Context, prim: Usd.Prim | None, settings: RenderSettings) -> None:
        self._context = context
        self.name = prim.GetName() if prim else ""
        self.settings = settings
        links = {rule: (_Pruning if rule.collection == "prune" else Link)(context.stage, prim, rule.collection) for rule in RULES} if prim else {}
        for link in links.values():
            if not link.is_expression and str(context.get(prim, f"collection:{link.name}:membershipExpression", "")):
                context.warn(prim, f"USD ignores the expression of its {link.name}, which has rules too; clear those, and set includeRoot to false")
        self._links = {rule: link for rule, link in links.items() if rule.acts_on_members or not link.includes_everything}

    def narrow(self, lights: list[Keys], shapes: list[Keys], objects: ObjectLists | None) -> tuple[Keys, list[Keys]]:
        """Returns its keys of the shot, and the shapes of its mesh lights. The stage's own `objects` must come after these,
        so that a pass shows nothing that the stage hides."""
        if not (self._links and objects):
            return {"lights": lights, "objects": []}, shapes
        fates = list(map(self._fate_of, lights))
        seen = [fate for light, fate in zip(lights, fates, strict=True) if _is_a_seen_shape(light) and fate <= {"holdout"}]
        # The shapes of all lights are one object. If only some are matted, the camera looks through those.
        are_held_out = all(seen) if seen else self._acts_on_the_rest("holdout")
        kept: list[Keys] = []
        idle, places = [], {}
        for place, (light, fate) in enumerate(zip(lights, fates, strict=True)):
            if "visible" in fate:
                idle.append({key: light[key] for key in ("name", "id", "group") if key in light})
                continue
            places[place] = len(kept)
            is_unseen = "visible_to_camera" in fate or ("holdout" in fate and not (are_held_out and _is_a_seen_shape(light)))
            kept.append(light | {"visible_to_camera": False} if is_unseen else light)
        items = self._items_for(objects)
        if any(item["name"] == "*" for item in items) or are_held_out:
            items.append({"name": SHOT_LIGHTS, "visible": True, "visible_to_camera": True, "holdout": are_held_out})
        return {"lights": kept, "idle_lights": idle, "objects": items}, [shape | {"light": places[shape["light"]]} for shape in shapes if shape["light"] in places]

    def _fate_of(self, light: Keys) -> set[str]:
        """The keys of the rules that act on it. A mesh light that names its object goes with that."""
        if "object" in light:
            return set()
        path = Sdf.Path(re.sub(r"#[^/#].*|#", "", light.get("id") or light["name"]))
        return {rule.key for rule, link in self._links.items() if link.includes(self._context.stage, path) == rule.acts_on_members}

    def _acts_on_the_rest(self, key: str) -> bool:
        """The rest are the objects that no collection names, and a shot's fog."""
        return any(rule.key == key and link.starts_from_all == rule.acts_on_members for rule, link in self._links.items())

    def _items_for(self, objects: ObjectLists) -> list[Keys]:
        exceptions = {rule: dict.fromkeys(objects.exceptions_to(link)) for rule, link in self._links.items()}
        rest = {rule.key: rule.value for rule in self._links if self._acts_on_the_rest(rule.key)}
        items = [{"name": "*", **rest}] if rest else []
        for name in dict.fromkeys(name for names in exceptions.values() for name in names):
            own = {rule.key: rule.value for rule, link in self._links.items() if (link.starts_from_all != (name in exceptions[rule])) == rule.acts_on_members}
            if changes := {key: not value for key, value in rest.items() if key not in own} | {key: own[key] for key in own if key not in rest}:
                items.append({"name": name, **changes})
        return items


def chosen_passes(context: Context) -> list[Pass]:
    """Those that are asked for. Passes with the same settings share one object of those."""
    request = context.request
    given = _find(context, "--settings", request.settings, UsdRender.Settings).GetPath() if request.settings else None
    prims = [_find(context, "--pass", name, UsdRender.Pass) for name in request.passes]
    known: dict[Sdf.Path | None, RenderSettings] = {}
    passes = []
    for prim in prims or [None]:
        with blaming(prim.GetPath() if prim else "its render settings"):
            own = _source_of(context, prim) if prim else None
            if (path := given or own) not in known:
                known[path] = RenderSettings(context, path)
            passes.append(Pass(context, prim, known[path]))
    first = passes[0].settings.terms_of_reading
    for other in passes:
        for term in (term for term, value in other.settings.terms_of_reading.items() if value != first[term]):
            refuse_together(passes[0], other, term)
    # Reading vectors for one pass changes no pixel of the others.
    has_vectors = any(settings.has_vectors for settings in known.values())
    for settings in known.values():
        settings.has_vectors = has_vectors
    return passes


def refuse_together(one: Pass, other: Pass, term: str) -> None:
    raise StageError(f"the passes {one.name} and {other.name} differ in their {term}, so one reading cannot serve both; give each a command of its own")


def _source_of(context: Context, prim: Usd.Prim) -> Sdf.Path | None:
    """The path of a pass's settings. It also refuses what else the pass asks for."""
    refuse_own_controls(context, prim, SETTINGS)
    if getattr(context.get(prim, "fileName"), "path", ""):
        context.unsupported(prim, "outputs", "its fileName is ignored, and this stage is rendered instead")
        return None
    link = prim.GetRelationship("renderSource")
    load_targets(context.stage, link.GetPath())
    if not (targets := link.GetForwardedTargets()):
        return None
    if len(targets) > 1 or not _is_a(context.stage.find(targets[0], needed_by=Sdf.Path.absoluteRootPath), UsdRender.Settings):
        raise ValueError(f"its renderSource must be one RenderSettings prim, and is {', '.join(map(str, targets))}")
    return targets[0]


def _find(context: Context, option: str, text: str, schema: type) -> Usd.Prim:
    """By its path, or by its name if it is in no payload."""
    stage, kind = context.stage, f"Render{schema.__name__}"
    if text.startswith("/") and Sdf.Path.IsValidPathString(text) and Sdf.Path(text).IsPrimPath():
        prim = stage.find(Sdf.Path(text), needed_by=Sdf.Path.absoluteRootPath)
        if _is_a(prim, schema):
            return prim
    paths: list[Sdf.Path] = []
    for root in filter(None, map(stage.usd.GetPrimAtPath, (RENDER_SCOPE, "/"))):
        paths = [prim.GetPath() for prim in Usd.PrimRange(root) if prim.IsA(schema)]
        if len(named := [path for path in paths if path.name == text]) == 1:
            return stage.find(named[0], needed_by=Sdf.Path.absoluteRootPath)
        if named:
            raise StageError(f"{option} {text}: several have that name, so give one of {', '.join(map(str, named))}")
    listed = ", ".join(map(str, paths[:MOST_NAMES_IN_A_MESSAGE])) or "none outside its payloads"
    raise StageError(f"{option} {text}: the stage has no such {kind}; it has {listed}")


def _is_a(prim: Usd.Prim, schema: type) -> bool:
    return bool(prim and prim.IsActive() and prim.IsA(schema))


def _is_a_seen_shape(light: Keys) -> bool:
    return light["type"] in AREA_LIGHTS and "object" not in light and bool(light.get("visible_to_camera", True))
